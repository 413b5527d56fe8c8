package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Clock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The system's clock, with a heartbeat by which it tells a pause of this process from a lull in its calls. The beat
 * runs on the JDK's own timer, and stops when the clock is no longer read, so there is nothing to close. Thread-safe.
 */
public final class WakefulClock implements Clock {
    static final long BEAT_NANOS = 20_000_000;

    public static final Clock SHARED = new WakefulClock(
            Clock.SYSTEM, CompletableFuture.delayedExecutor(BEAT_NANOS, TimeUnit.NANOSECONDS, Runnable::run));

    private static final long PAUSE_NANOS = 80_000_000;

    /** It cannot vouch for a lull that outlasts its beat. */
    private static final long IDLE_BEATS = EdgeDesk.LONGEST_LULL_NANOS / BEAT_NANOS;

    private final Clock system;
    private final Executor nextBeat;
    private final AtomicBoolean beating = new AtomicBoolean();
    private volatile boolean read;
    private volatile long beatAt;
    private volatile long awakeSince;

    WakefulClock(Clock system, Executor nextBeat) {
        this.system = system;
        this.nextBeat = nextBeat;
    }

    @Override
    public long nanos() {
        if (!read) {
            read = true;
            if (beating.compareAndSet(false, true)) {
                awakeSince = system.nanos();
                beatAt = awakeSince;
                nextBeat.execute(() -> beat(0));
            }
        }
        return system.nanos();
    }

    @Override
    public boolean mayHavePausedSince(long then) {
        return system.nanos() - beatAt > PAUSE_NANOS || awakeSince - then > 0;
    }

    private void beat(int idleBeats) {
        long now = system.nanos();
        if (now - beatAt > PAUSE_NANOS) {
            awakeSince = now;
        }
        beatAt = now;
        int idle = read ? 0 : idleBeats + 1;
        if (idle < IDLE_BEATS) {
            nextBeat.execute(() -> beat(idle));
        } else {
            beating.set(false);
        }
        read = false;
    }
}
