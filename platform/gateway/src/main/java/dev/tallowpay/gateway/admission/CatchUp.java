package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.RetryPlan;
import dev.tallowpay.overload.WaitQueue;
import dev.tallowpay.rpc.Reply;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides how much a gateway that is behind does for its backlog. A refusal is promised within 100 ms of when the gateway
 * could have read the request. One that waited through a pause or a cut, and cannot have that, was caught in flight and
 * ends without an answer.
 *
 * <p>Load alone never leads to that: a busy loop asks at every read, so it is never silent for as long as a pause.
 */
final class CatchUp implements Triage {
    private static final long GRACE_NANOS = RetryPlan.ANSWER_GRACE.toNanos();

    private static final long PAUSE_NANOS = Duration.ofMillis(200).toNanos();

    /** Leaves time for waking up, and for the last answers to get out. */
    private static final long ANSWERING_NANOS = Duration.ofMillis(50).toNanos();

    /** A few late requests after a pause are no backlog, and are answered however slow the machine is. */
    private static final int LEAST_ASKS = 8;

    private final Clock clock;
    private final Clock roughClock;
    private final LongSupplier previousPoll;
    private final Lateness lateness;
    private long askedAt;
    private long wokeAt;
    private int lateAsks;

    /** See {@link dev.tallowpay.rpc.Loop#previousPoll}. */
    CatchUp(Clock clock, Clock roughClock, LongSupplier previousPoll) {
        long now = clock.nanos();
        this.clock = clock;
        this.roughClock = roughClock;
        this.previousPoll = previousPoll;
        this.lateness = new Lateness(now);
        this.askedAt = now;
        this.wokeAt = now - PAUSE_NANOS;
    }

    @Override
    public boolean spares(Deadline deadline) {
        return WaitQueue.outlastsStall(deadline, clock.nanos());
    }

    /** A caller who may have timed out gets no slot, and nor do more late callers than we have time to book. */
    @Override
    public boolean dismisses(long arrivedAt, Deadline deadline) {
        long now = roughClock.nanos();
        return deadline.expiredAt(now - GRACE_NANOS) || !lateness.reads(now - arrivedAt, now);
    }

    @Override
    public void heard(Verdict verdict) {
        lateness.heard(verdict.reply() instanceof Reply.Refused);
    }

    @Override
    public boolean abandons(long waitingSince, boolean wasCutOff) {
        return abandons(waitingSince, wasCutOff, previousPoll.getAsLong(), clock.nanos());
    }

    boolean abandons(long waitingSince, boolean wasCutOff, long previousPoll, long now) {
        if (Math.min(now - askedAt, now - previousPoll) > PAUSE_NANOS) {
            wokeAt = now;
            lateAsks = 0;
        }
        askedAt = now;
        if (wasCutOff) {
            lateness.fellBehind(now);
        }
        if (wokeAt - waitingSince > PAUSE_NANOS) {
            return now - wokeAt > ANSWERING_NANOS && ++lateAsks > LEAST_ASKS;
        }
        return wasCutOff && now - waitingSince > ANSWERING_NANOS;
    }
}
