package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Clock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The system's clock, with a heartbeat by which it tells a pause of this process from a lull in its calls. The beat
 * runs on the JDK's own timer, and only while the clock is being read, so there is nothing to close. Thread-safe.
 */
public final class WakefulClock implements Clock {
    public static final Clock SHARED = new WakefulClock();

    private static final long BEAT_NANOS = 20_000_000;
    private static final long PAUSE_NANOS = 80_000_000;
    private static final int IDLE_BEATS = 500;
    private static final Executor NEXT_BEAT =
            CompletableFuture.delayedExecutor(BEAT_NANOS, TimeUnit.NANOSECONDS, Runnable::run);

    private final AtomicBoolean beating = new AtomicBoolean();
    private volatile boolean read;
    private volatile long beatAt;
    private volatile long awakeSince;

    private WakefulClock() {}

    @Override
    public long nanos() {
        if (!read) {
            read = true;
            if (beating.compareAndSet(false, true)) {
                awakeSince = System.nanoTime();
                beatAt = awakeSince;
                NEXT_BEAT.execute(() -> beat(0));
            }
        }
        return System.nanoTime();
    }

    @Override
    public boolean mayHavePausedSince(long then) {
        return System.nanoTime() - beatAt > PAUSE_NANOS || awakeSince - then > 0;
    }

    private void beat(int idleBeats) {
        long now = System.nanoTime();
        if (now - beatAt > PAUSE_NANOS) {
            awakeSince = now;
        }
        beatAt = now;
        int idle = read ? 0 : idleBeats + 1;
        if (idle < IDLE_BEATS) {
            NEXT_BEAT.execute(() -> beat(idle));
        } else {
            beating.set(false);
        }
        read = false;
    }
}
