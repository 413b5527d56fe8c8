package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.RetryPlan;
import dev.tallowpay.overload.Trickle;
import dev.tallowpay.overload.WaitQueue;
import dev.tallowpay.rpc.Flow;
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

    /** A request that has waited this long for us shows that refusals are about to be later than promised. */
    private static final long BEHIND_NANOS = Duration.ofMillis(50).toNanos();

    /** Enough to serve what a hiccup has held up. */
    private static final int LATE_AT_ONCE = 2_000;

    private static final int LATE_PER_S = 2_000;

    /** A gateway that is cold, flooded or just out of time is slow: serving late requests would put it further behind. */
    private static final int LATE_AT_ONCE_WHILE_SLOW = 200;

    private static final int LATE_PER_S_WHILE_SLOW = 500;

    /** Of those, at once and each second. The rest are kept for payments. */
    private static final int OTHERS_WHILE_SLOW = 100;

    private static final long BEHIND_WHILE_SLOW_NANOS = BEHIND_NANOS / 2;
    private static final long SLOW_NANOS = Duration.ofMillis(200).toNanos();
    private static final long COLD_NANOS = Duration.ofSeconds(8).toNanos();

    private final Clock clock;
    private final LongSupplier previousPoll;
    private final Trickle late;
    private final Trickle lateWhileSlow;
    private final Trickle othersWhileSlow;
    private long slowUntil;
    private long turn;
    private int askedInTurn;
    private long askedAt;
    private long wokeAt;
    private int lateAsks;

    /** See {@link dev.tallowpay.rpc.Loop#previousPoll}. */
    CatchUp(Clock clock, LongSupplier previousPoll) {
        long now = clock.nanos();
        this.clock = clock;
        this.previousPoll = previousPoll;
        this.late = new Trickle(LATE_PER_S, LATE_AT_ONCE, now);
        this.lateWhileSlow = new Trickle(LATE_PER_S_WHILE_SLOW, LATE_AT_ONCE_WHILE_SLOW, now);
        this.othersWhileSlow = new Trickle(OTHERS_WHILE_SLOW, OTHERS_WHILE_SLOW, now);
        this.slowUntil = now + COLD_NANOS;
        this.askedAt = now;
        this.wokeAt = now - PAUSE_NANOS;
    }

    @Override
    public boolean spares(Deadline deadline) {
        return WaitQueue.outlastsStall(deadline, clock.nanos());
    }

    /** A caller who may have timed out gets no slot, and nor do more late callers than we have time to book. */
    @Override
    public boolean dismisses(Flow flow, long arrivedAt, Deadline deadline) {
        long now = clock.nanos();
        return deadline.expiredAt(now - GRACE_NANOS) || !hasTimeFor(flow, arrivedAt, previousPoll.getAsLong(), now);
    }

    @Override
    public boolean abandons(long waitingSince, boolean wasCutOff) {
        return abandons(waitingSince, wasCutOff, previousPoll.getAsLong(), clock.nanos());
    }

    /** Whether a request may be authenticated, and served or booked. That costs many times what dismissing it does. */
    boolean hasTimeFor(Flow flow, long arrivedAt, long previousPoll, long now) {
        askedInTurn = previousPoll == turn ? askedInTurn + 1 : 1;
        turn = previousPoll;
        if (askedInTurn > LATE_AT_ONCE) {
            staySlow(now);
        }
        long waited = now - arrivedAt;
        boolean slow = now - slowUntil < 0;
        if (waited <= (slow ? BEHIND_WHILE_SLOW_NANOS : BEHIND_NANOS)
                || ((!slow || takesWhileSlow(flow, now)) && late.tryTake(now))) {
            return true;
        }
        // The stricter rule must not keep itself in force.
        if (waited > BEHIND_NANOS) {
            staySlow(now);
        }
        return false;
    }

    private boolean takesWhileSlow(Flow flow, long now) {
        return (flow == Flow.PAYMENT || othersWhileSlow.tryTake(now)) && lateWhileSlow.tryTake(now);
    }

    private void staySlow(long now) {
        if (slowUntil - now < SLOW_NANOS) {
            slowUntil = now + SLOW_NANOS;
        }
    }

    boolean abandons(long waitingSince, boolean wasCutOff, long previousPoll, long now) {
        if (Math.min(now - askedAt, now - previousPoll) > PAUSE_NANOS) {
            wokeAt = now;
            lateAsks = 0;
        }
        askedAt = now;
        if (wasCutOff) {
            staySlow(now);
        }
        if (wokeAt - waitingSince > PAUSE_NANOS) {
            return now - wokeAt > ANSWERING_NANOS && ++lateAsks > LEAST_ASKS;
        }
        return wasCutOff && now - waitingSince > ANSWERING_NANOS;
    }
}
