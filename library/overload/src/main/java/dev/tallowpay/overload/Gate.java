package dev.tallowpay.overload;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Guards one path to a dependency, and tells its two kinds of trouble apart.
 *
 * <p>In <em>overload</em> calls complete, late: the limit falls until the queue is short. In a
 * <em>stall</em> none completes, which says nothing about capacity: the limit is left as it was, all
 * but a few probes are refused, and the first answer reopens the path. Thread-safe.
 */
public final class Gate {
    private static final int STALL_EVIDENCE = 8;
    private static final long LULL_NANOS = Duration.ofSeconds(1).toNanos();

    private final Clock clock;
    private final ConcurrencyLimit limit;
    private final StallDetector stall;
    private final FairShare fairShare;
    private final @Nullable StallGroup group;
    private final StallGroup.@Nullable Path inGroup;
    private int inFlight;
    private long lastEndedAt;
    private boolean inStall;
    private boolean goneInStall;

    /** Advances when a stall ends, which writes off the calls that were caught in it. */
    private int epoch;

    private final boolean mayBeSlow;
    private boolean timedThisEpoch;

    /** An epoch in which no answer came before the stall. For all we know, its calls took as long as they always do. */
    private int untimedEpoch = -1;

    public Gate(ConcurrencyLimit limit, Clock clock) {
        this(limit, clock, STALL_EVIDENCE);
    }

    /** For one of many paths that can stall together. */
    public Gate(ConcurrencyLimit limit, Clock clock, StallGroup group) {
        this(limit, clock, STALL_EVIDENCE, group, false);
    }

    /** Fewer unanswered calls than {@code stallEvidence} prove no stall, and cost nothing. */
    public Gate(ConcurrencyLimit limit, Clock clock, int stallEvidence) {
        this(limit, clock, stallEvidence, null, false);
    }

    /** For a dependency that may be slow by nature: a stall with no answer since the last one teaches the gate its latency. */
    public static Gate ofUnknownSpeed(ConcurrencyLimit limit, Clock clock, int stallEvidence) {
        return new Gate(limit, clock, stallEvidence, null, true);
    }

    private Gate(
            ConcurrencyLimit limit, Clock clock, int stallEvidence, @Nullable StallGroup group, boolean mayBeSlow) {
        this.mayBeSlow = mayBeSlow;
        this.group = group;
        this.inGroup = group == null ? null : group.new Path();
        this.limit = limit;
        this.clock = clock;
        this.fairShare = new FairShare(limit);
        this.stall = new StallDetector(clock, stallEvidence);
    }

    /**
     * Asks to make a call.
     *
     * @param probe whether a gate further up sent this call as its probe; it then passes a stall here too
     */
    public Admission enter(Claim claim, boolean probe) {
        return enter(claim, probe, null);
    }

    /** The same. A call whose deadline is too near to wait for an answer says nothing of the dependency by getting none. */
    public synchronized Admission enter(Claim claim, boolean probe, @Nullable Deadline deadline) {
        long now = clock.nanos();
        Admission.Refusal shut = shutAt(now, probe);
        if (shut == Admission.Refusal.STALLED) {
            return shut;
        }
        boolean heavy = fairShare.isHeavy(claim, limit.current());
        if (heavy && !inStall && (claim.scarce() || fairShare.refusesHeavy(inFlight))) {
            return Admission.Refusal.UNFAIR;
        }
        if (shut != null) {
            return refuseAsFull(now);
        }
        // Services' usual deadlines can be shorter than the patience, and must still show a stall.
        boolean hurried = !inStall
                && deadline != null
                && deadline.remainingNanos(now) < (mayBeSlow ? stall.usualLatencyNanos() : stall.patienceNanos());
        if (!hurried) {
            stall.sent(now);
            if (inGroup != null) {
                inGroup.sent(now);
            }
        }
        inFlight += claim.weight();
        fairShare.add(claim, heavy, 1);
        return new Permit(claim, heavy, now, epoch, inStall, hurried);
    }

    /**
     * Refuses a call if it would be refused whatever its claim, which spares the caller working one out.
     *
     * @return null if the call should go on to {@link #enter}
     */
    public synchronized Admission.@Nullable Refusal turnAway() {
        long now = clock.nanos();
        Admission.Refusal shut = shutAt(now, false);
        return shut == Admission.Refusal.OVERLOADED ? refuseAsFull(now) : shut;
    }

    private Admission.@Nullable Refusal shutAt(long now, boolean probe) {
        if (mayBeSlow && inFlight == 0 && now - lastEndedAt > LULL_NANOS) {
            // Nobody has probed, and no queue would keep the calls that an old stall turns away.
            endSilence(now);
        }
        inStall |= stall.stalled(now);
        if (group != null && group.stalled(now)) {
            inStall = true;
            return probe || group.probeDue(now) ? null : Admission.Refusal.STALLED;
        }
        if (inStall) {
            return probe || stall.probeDue(now) ? null : Admission.Refusal.STALLED;
        }
        return fairShare.lightInFlight() >= limit.current() ? Admission.Refusal.OVERLOADED : null;
    }

    private Admission.Refusal refuseAsFull(long now) {
        limit.reached();
        // Refused calls count as evidence too, or a full gate with a low limit would never see its stall.
        stall.turnedAway(now);
        return Admission.Refusal.OVERLOADED;
    }

    public synchronized double limit() {
        return limit.current();
    }

    public synchronized int inFlight() {
        return inFlight;
    }

    public synchronized boolean stalled() {
        return inStall;
    }

    private synchronized void end(Permit permit, boolean alive, long queuedNanos) {
        if (permit.ended) {
            return;
        }
        permit.ended = true;
        long now = clock.nanos();
        lastEndedAt = now;
        if (alive) {
            endSilence(now);
        }
        if (permit.epoch != epoch) {
            if (permit.epoch == untimedEpoch && queuedNanos >= 0) {
                stall.observeLatency(now - permit.startedAt);
            }
            return;
        }
        inFlight -= permit.claim.weight();
        fairShare.add(permit.claim, permit.heavy, -1);
        if (queuedNanos >= 0) {
            timedThisEpoch = true;
            stall.observeLatency(now - permit.startedAt);
            if (group != null) {
                group.observeLatency(now - permit.startedAt);
            }
            fairShare.heavyLimit.inFlight(inFlight);
            fairShare.heavyLimit.sample(now, permit.claim.weight(), now - permit.startedAt, queuedNanos);
            if (!permit.heavy) {
                limit.inFlight(fairShare.lightInFlight());
                limit.sample(now, permit.claim.weight(), now - permit.startedAt, queuedNanos);
            }
        } else if (!alive && !inStall && !permit.hurried) {
            limit.unanswered(now, permit.claim.weight(), now - permit.startedAt);
        }
    }

    private void endSilence(long now) {
        stall.progressed();
        if (group != null) {
            group.progressed();
        }
        if (inStall) {
            reopen(now);
        }
    }

    private void reopen(long now) {
        inStall = false;
        untimedEpoch = mayBeSlow && !timedThisEpoch ? epoch : -1;
        timedThisEpoch = false;
        epoch++;
        inFlight = 0;
        fairShare.clear();
        for (ConcurrencyLimit each : List.of(limit, fairShare.heavyLimit)) {
            if (goneInStall) {
                each.resumeCold(now);
            } else {
                each.resume(now);
            }
        }
        goneInStall = false;
    }

    private synchronized void noteGone() {
        goneInStall |= inStall;
    }

    /** Room for one call. Report how it ended; only the first report counts. */
    public final class Permit implements Admission {
        private final Claim claim;
        private final boolean heavy;
        private final long startedAt;
        private final int epoch;
        private final boolean probe;
        private final boolean hurried;
        private boolean ended;

        private Permit(Claim claim, boolean heavy, long startedAt, int epoch, boolean probe, boolean hurried) {
            this.claim = claim;
            this.heavy = heavy;
            this.startedAt = startedAt;
            this.epoch = epoch;
            this.probe = probe;
            this.hurried = hurried;
        }

        /** Whether the path is stalled, and this call was let through to see if it still is. */
        public boolean probe() {
            return probe;
        }

        /** The dependency did the work, after the call had waited this long behind other work. */
        public void answered(long queuedNanos) {
            end(this, true, Math.max(0, queuedNanos));
        }

        /** The dependency is working, but turned this call away. */
        public void shed() {
            end(this, true, -1);
        }

        /** Nobody was there to take the call. */
        public void foundNobody() {
            noteGone();
            failed();
        }

        /** The call timed out, or could not reach the dependency. */
        public void failed() {
            end(this, false, -1);
        }
    }
}
