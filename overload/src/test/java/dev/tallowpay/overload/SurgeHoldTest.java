package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

class SurgeHoldTest {
    private final Timeline time = new Timeline();
    private final SurgeHold hold = new SurgeHold(time, 0);
    private final int[] passed = new int[30];

    @Test
    void honestGrowthPassesAtOnce() {
        run(t -> t < 10 ? 1000 : 4000, 0);
        assertThat(passed[10]).isGreaterThan(3800);
    }

    @Test
    void afterAGapTrafficIsHeldAtItsOldRateForAsLongAsTheGap() {
        run(t -> t < 10 ? 1000 : 4000, 4);
        assertThat(passed[14]).isBetween(950, 1100);
        assertThat(passed[17]).isBetween(950, 1100);
        assertThat(passed[19]).isGreaterThan(3800);
    }

    private void run(DoubleUnaryOperator rate, double gap) {
        time.arrivals(rate, new SplittableRandom(5), () -> {
            boolean cutOff = time.seconds() >= 9.99 && time.seconds() < 9.99 + gap;
            if (!cutOff && !hold.isSurge()) {
                passed[(int) time.seconds()]++;
            }
        });
        time.runUntil(25);
    }
}
