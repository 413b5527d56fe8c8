package dev.tallowpay.overload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CallDatesTest {
    private static final long NOW = 1_800_000_000_000L;

    /** The offset after one attempt of a caller whose clock is behind the server's by {@code truth}. */
    private static long after(long offset, long truth, long there, long waited, long back) {
        return CallDates.corrected(offset, NOW, NOW + back - truth, MILLISECONDS.toNanos(there + waited + back));
    }

    @Test
    void oneQuickAnswerMendsAClockThatIsWrongOrHasStepped() {
        for (long truth : new long[] {200, -200, 10_000, -10_000, NOW - 1}) {
            assertThat(after(0, truth, 20, 4, 20)).isBetween(truth - 5, truth + 5);
            assertThat(after(3_600_000, truth, 20, 4, 20)).isBetween(truth - 5, truth + 5);
        }
    }

    @Test
    void aRightClockIsLeftAloneWhereverTheTimeWasSpent() {
        assertThat(after(0, 0, 4_000, 0, 0)).isZero();
        assertThat(after(0, 0, 0, 25_000, 0)).isZero();
        assertThat(after(0, 0, 0, 0, 4_000)).isZero();
        assertThat(after(0, 0, 400, 0, 400)).isZero();
    }

    @Test
    void aLongWaitAtTheServerIsNotTakenForTimeOnTheLink() {
        assertThat(after(0, 10_000, 5, 4_000, 5)).isBetween(9_900L, 10_100L);
        assertThat(after(0, -10_000, 5, 4_000, 5)).isBetween(-10_100L, -9_900L);
    }

    @Test
    void noAnswerLeavesAClockWorseThanItWas() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < 100_000; i++) {
            long truth = random.nextLong(-10_000, 10_000) >> random.nextInt(8);
            long offset = after(0, truth, delay(random), delay(random), delay(random));
            assertThat(Math.abs(offset - truth)).isLessThanOrEqualTo(Math.abs(truth));
        }
    }

    private static long delay(SplittableRandom random) {
        return random.nextLong(10_000) >> random.nextInt(14);
    }

    @Test
    void whatIsNoDateIsNeitherLearnedNorSent() {
        assertThat(CallDates.corrected(7, 0, NOW, 0)).isEqualTo(7);
        assertThat(CallDates.corrected(7, Long.MAX_VALUE, NOW, 0)).isEqualTo(7);
        assertThat(CallDates.began(-5_000, 0)).isPositive();
    }

    @Test
    void aKeyIsAUuidOfVersion7WithItsTimeInFront() {
        UUID key = CallDates.key(0x0123456789abL);
        assertThat(key.toString()).startsWith("01234567-89ab-7");
        assertThat(key.variant()).isEqualTo(2);
        assertThat(key).isNotEqualTo(CallDates.key(0x0123456789abL));
    }
}
