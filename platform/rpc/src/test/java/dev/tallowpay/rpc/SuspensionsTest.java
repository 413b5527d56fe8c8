package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class SuspensionsTest {
    private long nanos;
    private long wallMillis = 1_800_000_000_000L;
    private final Suspensions suspensions = new Suspensions(() -> nanos, () -> Instant.ofEpochMilli(wallMillis));

    @Test
    void aPauseThatBothClocksCountIsNone() {
        pass(60_000, 60_000);

        assertThat(suspensions.anySince(0)).isFalse();
    }

    @Test
    void onlyWhatWasKnownBeforeItIsInDoubt() {
        pass(10, 35_000);
        assertThat(suspensions.anySince(0)).isTrue();

        pass(1, 1);
        assertThat(suspensions.anySince(nanos)).isFalse();
        assertThat(suspensions.anySince(0)).isTrue();
    }

    @Test
    void shortOnesAddUpAndAClockThatWasSetBackHidesNone() {
        pass(10, -3_600_000);
        assertThat(suspensions.anySince(0)).isFalse();
        pass(10, 700);
        assertThat(suspensions.anySince(0)).isFalse();
        pass(10, 700);
        assertThat(suspensions.anySince(0)).isTrue();
    }

    private void pass(long monotonicMillis, long onTheWall) {
        nanos += monotonicMillis * 1_000_000;
        wallMillis += onTheWall;
    }
}
