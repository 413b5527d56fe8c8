package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class UsualRateTest {
    private final Timeline time = new Timeline();
    private final UsualRate usual = new UsualRate();

    @Test
    void aRiseInTroubleCountsOnlyOnceCalmHasConfirmedIt() {
        time.arrivals(t -> t < 10 ? 1000 : 2000, new SplittableRandom(1), () -> {
            usual.record(time.nanos(), 1);
            if (time.seconds() > 10 && time.seconds() < 20) {
                usual.trouble();
            }
        });

        time.runUntil(20);
        assertThat(usual.perSecond(time.nanos())).isLessThan(1100);
        time.runUntil(22.5);
        assertThat(usual.perSecond(time.nanos())).isGreaterThan(1900);
    }
}
