package dev.tallowpay.harness.faults;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** The time for which one fault is kept up: its length, or until the run ends if that is sooner. */
final class Lifetime {
    static final Duration FOREVER = Duration.ofDays(365);

    private final long endNanos;
    private final CountDownLatch runEnded;

    Lifetime(Duration length, CountDownLatch runEnded) {
        this.endNanos = System.nanoTime() + length.toNanos();
        this.runEnded = runEnded;
    }

    Duration remaining() {
        return Duration.ofNanos(runEnded.getCount() == 0 ? 0 : Math.max(0, endNanos - System.nanoTime()));
    }

    void awaitEnd() throws InterruptedException {
        pause(remaining());
    }

    /** Waits that long, but not past the end; returns whether the fault goes on. */
    boolean pause(Duration pause) throws InterruptedException {
        long nanos = Math.min(pause.toNanos(), remaining().toNanos());
        return !runEnded.await(nanos, TimeUnit.NANOSECONDS) && remaining().isPositive();
    }
}
