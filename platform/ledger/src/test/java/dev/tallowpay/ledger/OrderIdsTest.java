package dev.tallowpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OrderIdsTest {
    /** A replay computes the id again, so a new layout would rename stored orders. */
    @Test
    void theLayoutIsFixed() {
        assertThat(OrderIds.of("shopper:ann", "order-1", "merchant:m1")).isEqualTo("rIx_SLFVJlAMO8HOD_tE.ann");
    }

    @Test
    void anIdNamesItsShopperToItsMerchantOnly() {
        String id = OrderIds.of("shopper:a.b", "k", "merchant:m1");

        assertThat(OrderIds.shopper(id, "merchant:m1")).isEqualTo("shopper:a.b");
        assertThat(OrderIds.shopper(id, "merchant:m2")).isNull();
    }
}
