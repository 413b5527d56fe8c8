package dev.tallowpay.rpc;

import dev.tallowpay.overload.Clock;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/**
 * The monotonic clock, plus the time that it has left out since this process began, as it does while the machine is
 * suspended. On this clock a suspension is a pause like any other: deadlines pass, and the peers' offsets stay right.
 *
 * <p>The boot clock says how much was left out. It is dearer to read, so it is asked only when the wall clock has moved
 * against the monotonic one. A wall clock that is merely set adds nothing. Thread-safe.
 */
public final class ElapsedClock implements Clock {
    public static final Clock SHARED = new ElapsedClock(Clock.SYSTEM, new BootClock(), InstantSource.system());

    /** The wall clock is read in whole milliseconds. */
    private static final long WALL_NOISE_NANOS = Duration.ofMillis(2).toNanos();

    /** The thread may be held up between the readings of two clocks, but hardly each time. */
    private static final int SAMPLES = 4;

    private final Clock monotonic;
    private final Clock boot;
    private final InstantSource wall;
    private final long bootsLeadAtMost;
    private volatile long wallsLead;
    private volatile long leftOut;

    ElapsedClock(Clock monotonic, Clock boot, InstantSource wall) {
        this.monotonic = monotonic;
        this.boot = boot;
        this.wall = wall;
        wallsLead = wallsLeadAt(monotonic.nanos());
        long least = Long.MAX_VALUE;
        for (int i = 0; i < SAMPLES; i++) {
            long before = monotonic.nanos();
            least = Math.min(least, boot.nanos() - before);
        }
        bootsLeadAtMost = least;
    }

    @Override
    public long nanos() {
        long now = monotonic.nanos();
        long lead = wallsLeadAt(now);
        if (Math.abs(lead - wallsLead) > WALL_NOISE_NANOS) {
            measure(lead);
        }
        return now + leftOut;
    }

    /** Each sample is a lower bound, so a machine that was never suspended gets exactly 0. */
    private synchronized void measure(long lead) {
        long most = leftOut;
        for (int i = 0; i < SAMPLES; i++) {
            most = Math.max(most, boot.nanos() - monotonic.nanos() - bootsLeadAtMost);
        }
        leftOut = most;
        wallsLead = lead; // Last, so that a thread which sees it also sees what was left out.
    }

    private long wallsLeadAt(long now) {
        return TimeUnit.MILLISECONDS.toNanos(wall.millis()) - now;
    }
}
