package dev.tallowpay.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The long polls of idle sellers cost a sale nothing. See journal/feeds-beside-a-sale.md. */
class FeedsBesideASaleTest {
    private static final int ALL_SELLERS = 5_000;

    @Test
    void noneIsRefusedOnAQuietMachine() {
        assertThat(refused(4, ALL_SELLERS, 0).getSum()).isZero();
    }

    /** Each hiccup may be a cut, so some are refused even without the idle polls. */
    @Test
    void norDoThePollsAddToWhatHiccupsCost() {
        IntSummaryStatistics beside = refused(16, ALL_SELLERS, 500);
        IntSummaryStatistics alone = refused(16, Marketplace.BUSY_SELLERS, 500);

        assertThat(beside.getMax()).isLessThanOrEqualTo(alone.getMax());
        assertThat(beside.getSum()).isLessThanOrEqualTo(alone.getSum());
    }

    private static IntSummaryStatistics refused(int seeds, int sellers, int hiccupMillis) {
        return LongStream.range(0, seeds)
                .parallel()
                .mapToInt(seed -> new Marketplace(seed, sellers, hiccupMillis).refused())
                .summaryStatistics();
    }
}
