package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.ConcurrencyLimit;
import dev.tallowpay.overload.InferredDelayLimit;
import dev.tallowpay.overload.QueueDelayLimit;
import java.time.Duration;

/** Follows the queueing that a peer reports, or infers it from latency while any of its servers reports none. */
final class PeerLimit implements ConcurrencyLimit {
    /** What Tallowpay gives its payments. */
    static final Duration QUEUE_TARGET = Duration.ofMillis(40);

    /**
     * Until its first slow answer, a service that has slowed looks stalled. This many calls may wait for that answer:
     * 3% of the least traffic over which the retry bound is judged.
     */
    static final int STALL_EVIDENCE = 32;

    /** In a mixed fleet each limit would see only a part of the throughput, so the choice must not flicker. */
    private static final long DISTRUST_NANOS = Duration.ofSeconds(10).toNanos();

    private final ConcurrencyLimit reported;
    private final ConcurrencyLimit inferred;
    private volatile long inferUntil;
    private ConcurrencyLimit inUse;

    PeerLimit(Clock clock) {
        reported = new QueueDelayLimit(QUEUE_TARGET, clock);
        inferred = new InferredDelayLimit(QUEUE_TARGET, clock);
        inferUntil = clock.nanos();
        inUse = reported;
    }

    /** An answer came without a report. */
    void unreported(long now) {
        inferUntil = now + DISTRUST_NANOS;
    }

    @Override
    public ConcurrencyLimit stricter() {
        return reported.stricter();
    }

    @Override
    public double current() {
        return inUse.current();
    }

    @Override
    public void sample(long now, int weight, long latencyNanos, long queuedNanos) {
        ConcurrencyLimit fitting = now - inferUntil < 0 ? inferred : reported;
        if (!fitting.equals(inUse)) {
            inUse = fitting;
            inUse.resume(now);
        }
        inUse.sample(now, weight, latencyNanos, queuedNanos);
    }

    @Override
    public void unanswered(long now, int weight, long latencyNanos) {
        inUse.unanswered(now, weight, latencyNanos);
    }

    @Override
    public void inFlight(int weight) {
        inUse.inFlight(weight);
    }

    @Override
    public void reached() {
        inUse.reached();
    }

    @Override
    public void resume(long now) {
        inUse.resume(now);
    }
}
