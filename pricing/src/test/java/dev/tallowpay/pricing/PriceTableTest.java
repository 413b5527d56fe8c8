package dev.tallowpay.pricing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Limits;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PriceTableTest {
    @Property(tries = 50, seed = "1")
    void aPriceIsTheLastOnePutOrAbsent(@ForAll long seed) {
        Random random = new Random(seed);
        int maxBytes = random.nextInt(512, 20_000);
        PriceTable table = new PriceTable(maxBytes);
        long[] model = new long[1000];
        for (int step = 0; step < 10_000; step++) {
            int product = random.nextInt(model.length);
            boolean admit = random.nextBoolean();
            model[product] = random.nextLong(1, Limits.MAX_AMOUNT + 1);
            table.put(name(product), model[product], admit);
            if (admit) {
                assertThat(table.get(name(product))).isEqualTo(model[product]);
            }
            int other = random.nextInt(model.length);
            assertThat(table.get(name(other))).isIn(model[other], PriceTable.ABSENT);
        }
        assertThat(table.size()).isLessThanOrEqualTo(maxBytes / 16);
    }

    @Test
    void aSmallHeapHoldsAMillionPrices() {
        PriceTable table = new PriceTable(PricingSettings.forHeap(128 << 20).tableBytes());
        IntStream.range(0, 1_000_000).forEach(product -> table.put(name(product), product + 1, true));

        assertThat(table.full()).isFalse();
        assertThat(IntStream.range(0, 1_000_000)
                        .filter(product -> table.get(name(product)) == product + 1)
                        .count())
                .isGreaterThan(999_000);
    }

    private static byte[] name(int product) {
        return Product.name("m" + product / 20, "sku" + product).getBytes(UTF_8);
    }
}
