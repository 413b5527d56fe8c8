package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class InferredDelayLimitTest extends LimitBehaviour {
    /** Each caller learns its own baseline, and the one whose baseline is highest gets the most. */
    @Override
    double leastPart() {
        return 0.55;
    }

    @Override
    double greatestPart() {
        return 1.45;
    }

    /** Expected to fail: see journal/inferred-shares.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void onSomeSeedsAColdCallerIsStillSqueezedOut() {
        assertThat(LongStream.rangeClosed(1, 20)
                        .mapToObj(this::sharingABottleneck)
                        .anyMatch(callers -> callers.stream()
                                .anyMatch(caller -> caller.goodPerSecond(540, 600) < 250 * leastPart())))
                .as("this known issue seems cured: run noCallerOfASharedBottleneckIsSqueezedOut on these seeds")
                .isTrue();
    }

    @Override
    ConcurrencyLimit limit(Duration target, Clock clock) {
        return new InferredDelayLimit(target, clock);
    }
}
