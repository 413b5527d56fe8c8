package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowStartTest {
    private static final long SLOW = Duration.ofMillis(200).toNanos();

    private final SlowStart slowStart = new SlowStart(0);

    @Test
    void aPeerThatAnswersSlowlyKeepsToOneCallHoweverManyItAnswers() {
        answer(5_000, SLOW);

        assertThat(allowedAtOnce()).isEqualTo(1);
    }

    @Test
    void promptAnswersEarnMoreAndASlowOneCostsHalf() {
        answer(320, 0);
        assertThat(allowedAtOnce()).isEqualTo(41);

        answer(1, SLOW);
        assertThat(allowedAtOnce()).isEqualTo(21);
    }

    @Test
    void aPeerThatHasPassedIsNotBoundAgainByAHiccup() {
        answer(2_000, 0);
        answer(100, SLOW);

        assertThat(slowStart.allowsAnother(100_000)).isTrue();
    }

    @Test
    void timeAloneEarnsNothing() {
        assertThat(slowStart.isNew(Duration.ofSeconds(10).toNanos())).isTrue();
        assertThat(slowStart.isNew(Duration.ofMinutes(1).toNanos())).isFalse();
        assertThat(allowedAtOnce()).isEqualTo(1);
    }

    private void answer(int times, long excessNanos) {
        IntStream.range(0, times).forEach(_ -> slowStart.answered(excessNanos));
    }

    private long allowedAtOnce() {
        return IntStream.range(0, 1_000).filter(slowStart::allowsAnother).count();
    }
}
