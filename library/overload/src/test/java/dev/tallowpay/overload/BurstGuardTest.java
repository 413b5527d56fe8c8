package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BurstGuardTest {
    private static final long MILLI = 1_000_000;

    private final Timeline time = new Timeline();
    private final BurstGuard guard = new BurstGuard(time);

    @Test
    void eachCallThatAHiccupHeldUpDisplacesOneRetry() {
        steady(5, MILLI);
        time.runUntil(5.1);
        IntStream.range(0, 100).forEach(held -> guard.observe((100 - held) * MILLI));
        assertThat(displaced()).isBetween(80L, 85L);
    }

    @Test
    void retriesThatWereHeldUpPassAndFreshOnesMakeTheRoom() {
        steady(5, MILLI);
        time.runUntil(5.1);
        IntStream.range(0, 1000).forEach(held -> guard.observe(100 * MILLI));

        assertThat(IntStream.range(0, 100).filter(retry -> guard.displacesRetry(100 * MILLI)))
                .isEmpty();
        // 84 ms beyond the slack are half of a second's retries, and of those that were let off.
        assertThat(displaced()).isBetween(545L, 560L);
    }

    @Test
    void aBurstIsForgottenAfterASecond() {
        guard.observe(100 * MILLI);
        time.runUntil(1.1);
        assertThat(displaced()).isZero();
    }

    @Test
    void aSteadyWaitIsNoBurst() {
        steady(5, 60 * MILLI);
        assertThat(displaced()).isZero();
    }

    @Test
    void aQueueThatStandsForAWhileDisplacesNoMoreThanItsLength() {
        steady(5, MILLI);
        for (int millis = 1; millis <= 800; millis++) {
            time.runUntil(5 + millis / 1e3);
            guard.observe(41 * MILLI);
        }
        // 25 ms beyond the slack are 15% of a second's retries.
        assertThat(displaced()).isBetween(140L, 160L);
    }

    private void steady(int seconds, long waitNanos) {
        for (int millis = 1; millis <= seconds * 1000; millis++) {
            time.runUntil(millis / 1e3);
            guard.observe(waitNanos);
        }
    }

    private long displaced() {
        return IntStream.range(0, 1000).filter(retry -> guard.displacesRetry()).count();
    }
}
