package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ElapsedClockTest {
    private static final long MILLI = 1_000_000;

    private long monotonic = 5_000 * MILLI;
    private long boot = 9_000 * MILLI;
    private long wallMillis = 1_800_000_000_000L;
    private final Clock clock = new ElapsedClock(() -> monotonic, () -> boot, () -> Instant.ofEpochMilli(wallMillis));

    @Test
    void aDeadlineFromBeforeASuspensionHasPassedHereAndAtAPeerThatWasHeardSince() {
        // The peer is never suspended, so its clock runs with the boot clock.
        var peer = new PeerClock(new Standstills(clock), clock.nanos(), boot, clock.nanos());
        Deadline deadline = Deadline.after(Duration.ofSeconds(2), clock);
        long atThePeer = boot + 2_000 * MILLI;

        suspend(35_000);
        peer.observe(clock.nanos(), boot, boot, clock.nanos());

        assertThat(peer.noLaterThan(deadline.nanos())).isLessThanOrEqualTo(atThePeer);
        assertThat(deadline.expiredAt(clock.nanos())).isTrue();
    }

    @Test
    void aWallClockThatIsSetAddsNothingAndHidesNoSuspension() {
        wallMillis += 3_600_000;
        assertThat(clock.nanos()).isEqualTo(monotonic);

        wallMillis -= 7_200_000;
        suspend(300);
        assertThat(clock.nanos()).isEqualTo(monotonic + 300 * MILLI);
    }

    @Test
    void suspensionsAddUp() {
        for (long i = 1; i <= 3; i++) {
            suspend(50);
            assertThat(clock.nanos()).isEqualTo(monotonic + i * 50 * MILLI);
        }
    }

    @Test
    void theBootClockCountsNanoseconds() throws InterruptedException {
        var real = new BootClock();
        long before = real.nanos();
        Thread.sleep(20);

        assertThat(Duration.ofNanos(real.nanos() - before)).isBetween(Duration.ofMillis(19), Duration.ofHours(1));
    }

    private void suspend(long millis) {
        boot += millis * MILLI;
        wallMillis += millis;
    }
}
