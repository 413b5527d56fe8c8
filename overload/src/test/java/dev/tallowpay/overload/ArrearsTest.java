package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

class ArrearsTest {
    private final Timeline time = new Timeline();
    private final Arrears arrears = new Arrears(time);
    private int late;

    @Test
    void growthWithoutASilenceIsNeverLate() {
        run(t -> t < 10 ? 1000 : 4000, () -> arrive(time.nanos()));
        assertThat(late).isZero();
    }

    @Test
    void growthAfterASilenceLosesNoMoreThanTheSilenceLeftMissing() {
        run(t -> t < 12 ? 1000 : 4000, () -> {
            if (!within(10, 10.3)) {
                arrive(time.nanos());
            }
        });
        assertThat(late).isBetween(150, 400);
    }

    @Test
    void ourOwnPauseIsNoSilence() {
        run(t -> 1000, () -> {
            if (within(10, 10.3)) {
                time.after(10.3 - time.seconds(), () -> arrive(10_000_000_000L));
            } else {
                arrive(time.nanos());
            }
        });
        assertThat(late).isZero();
    }

    @Test
    void trafficThatAlwaysComesInBatchesIsNeverLate() {
        run(t -> 1000, () -> time.after(Math.ceil(time.seconds()) - time.seconds(), () -> arrive(time.nanos())));
        assertThat(late).isZero();
    }

    private boolean within(double from, double to) {
        return time.seconds() >= from && time.seconds() < to;
    }

    private void arrive(long arrivedAt) {
        late += arrears.isLate(arrivedAt) ? 1 : 0;
    }

    private void run(DoubleUnaryOperator rate, Runnable arrival) {
        time.arrivals(rate, new SplittableRandom(5), arrival);
        time.runUntil(25);
    }
}
