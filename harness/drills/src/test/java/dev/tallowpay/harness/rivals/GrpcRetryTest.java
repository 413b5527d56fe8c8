package dev.tallowpay.harness.rivals;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.load.RetryRule;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GrpcRetryTest {
    private final RetryRule rule = new GrpcRetry(2, 4, Duration.ofMillis(100), Duration.ofMillis(300));
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void doublesItsWaitUpToTheLongestAndStopsAtTheLastTry() {
        assertThat(waitMillis(0, 1)).isBetween(80L, 120L);
        assertThat(waitMillis(0, 2)).isBetween(160L, 240L);
        assertThat(waitMillis(0, 3)).isBetween(240L, 360L);
        assertThat(fail(0, 4)).isEqualTo(RetryRule.GIVE_UP);
    }

    @Test
    void throttlesOnlyTheDeviceThatFailedUntilItsSuccessesRepayIt() {
        for (int failure = 0; failure < 4; failure++) {
            assertThat(fail(0, 1)).isPositive();
        }
        assertThat(fail(0, 1)).isEqualTo(RetryRule.GIVE_UP);
        assertThat(fail(1, 1)).isPositive();

        for (int success = 0; success < 11; success++) {
            rule.afterAnswer(0);
        }
        assertThat(fail(0, 1)).isPositive();
    }

    private long waitMillis(int device, int attempts) {
        return Duration.ofNanos(fail(device, attempts)).toMillis();
    }

    private long fail(int device, int attempts) {
        return rule.afterFailure(device, attempts, 503, 0, Long.MAX_VALUE, random);
    }
}
