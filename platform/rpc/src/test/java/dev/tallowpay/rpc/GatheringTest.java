package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class GatheringTest {
    private final Gathering byItself = new Gathering(Duration.ZERO);

    @Test
    void aFewCallersWaitOnlyWhenCpuIsShort() {
        assertThat(byItself.nanos(32, 0)).isZero();
        assertThat(byItself.nanos(1, 1)).isEqualTo(500_000);
    }

    @Test
    void aCrowdWaitsLongerButNeverBeyondWhatIsTakenOffItsQueueing() {
        assertThat(byItself.nanos(80, 0)).isEqualTo(500_000);
        assertThat(byItself.nanos(100_000, 0)).isEqualTo(1_000_000);
        assertThat(byItself.nanos(100_000, 1)).isEqualTo(2_000_000).isEqualTo(byItself.longestNanos());
    }

    @Test
    void aTopologysPauseIsTheLeastAndFromHalfAMillisecondAlsoTheMost() {
        assertThat(new Gathering(Duration.ofNanos(200_000)).nanos(0, 0)).isEqualTo(200_000);

        Gathering fixed = new Gathering(Duration.ofNanos(500_000));
        assertThat(fixed.nanos(100_000, 1)).isEqualTo(500_000).isEqualTo(fixed.longestNanos());
    }
}
