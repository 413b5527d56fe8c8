package dev.tallowpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.wire.Span;
import org.junit.jupiter.api.Test;

class OrderIdsTest {
    /** A replay computes the id again, so a new layout would rename stored orders. */
    @Test
    void theLayoutIsFixed() {
        assertThat(of("shopper:ann", "order-1", "merchant:m1")).isEqualTo("rIx_SLFVJlAMO8HOD_tE.ann");
    }

    @Test
    void anIdNamesItsShopperToItsMerchantOnly() {
        String id = of("shopper:a.b", "k", "merchant:m1");

        assertThat(OrderIds.shopper(id, "merchant:m1")).isEqualTo("shopper:a.b");
        assertThat(OrderIds.shopper(id, "merchant:m2")).isNull();
    }

    private static String of(String shopper, String key, String merchant) {
        return OrderIds.of(Span.of(shopper), Span.of(key), Span.of(merchant)).text();
    }
}
