package dev.tallowpay.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Names;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CartMerchantsTest {
    private static final int DEVICES = 10_000;

    @Test
    void theHotMerchantGetsItsShareOfEachPopulationsCarts() {
        var streams = List.of(stream("others", 0), stream("fans", 1), stream("some", 0.3));
        var carts = new CartMerchants(
                new Catalog(1_000, 4), new Workload(1, Duration.ofSeconds(1), Market.DEFAULT, streams));

        assertThat(hot(carts, 0)).isLessThan(30);
        assertThat(hot(carts, 1)).isEqualTo(DEVICES);
        assertThat(hot(carts, 2)).isBetween(2_850L, 3_150L);
    }

    private static long hot(CartMerchants carts, int population) {
        return IntStream.range(population * DEVICES, (population + 1) * DEVICES)
                .filter(index -> carts.applyAsInt(Names.shopper(index)) == Names.merchant(0))
                .count();
    }

    private static Stream stream(String name, double hotShare) {
        return new Stream(
                name,
                Population.ours(name, DEVICES),
                new Arrivals.Poisson(Rate.steady(100)),
                Mix.RETAIL,
                new Shape(0.9, 0.9, hotShare, 0, 1, 3, 20),
                KeyMisuse.NONE);
    }
}
