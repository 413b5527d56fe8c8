package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Admission;
import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Gate;
import dev.tallowpay.overload.InferredDelayLimit;
import dev.tallowpay.overload.Reception;
import dev.tallowpay.overload.StaleWorkFilter;
import dev.tallowpay.overload.Visit;

/**
 * What a call must pass before its handler starts: the deadline, the queue's bound, the retry budget, and a gate
 * around the handler itself, which finds the queues that nothing reports, such as a pool of connections.
 * Calls that share a door share their fate. Thread-safe.
 */
public final class Door {
    private final Position position;
    private final Clock clock;
    private final Desk desk;
    private final StaleWorkFilter staleWork;
    private final Gate handlers;
    private final Counts counts;

    public Door(Position position, Clock clock) {
        this(position, clock, Meters.NONE, "");
    }

    /** The name tags its metrics. */
    public Door(Position position, Clock clock, Meters meters, String name) {
        this.position = position;
        this.clock = clock;
        this.desk = position.edge()
                ? new EdgeDesk(position.retryShare(), clock)
                : new InnerDesk(position.retryShare(), clock);
        this.staleWork = new StaleWorkFilter(clock);
        this.handlers = Gate.ofUnknownSpeed(
                new InferredDelayLimit(PeerLimit.QUEUE_TARGET, clock), clock, PeerLimit.STALL_EVIDENCE);
        this.counts = new Counts(meters, "server", name, handlers);
    }

    /**
     * Decides on a call. Start its handler at once, if it is {@linkplain Stay.Admitted admitted}.
     *
     * @param queuedNanos how long the call has waited in this process, as far as is known
     */
    public Stay enter(Request request, long queuedNanos) {
        Visit visit = desk.recognise(request);
        Deadline deadline = position.edge() ? request.workDeadline() : request.deadline();
        if (deadline.expiredAt(clock.nanos())) {
            return refuse(Trouble.EXPIRED, request, visit);
        }
        Reception.Entry entry = staleWork.shouldDrop(queuedNanos)
                ? Reception.Entry.REFUSED
                : desk.admit(request, visit, handlers.inFlight());
        if (entry == Reception.Entry.REFUSED) {
            return refuse(Trouble.OVERLOADED, request, visit);
        }
        boolean probe = entry == Reception.Entry.AS_PROBE;
        Admission admission = handlers.enter(new Claim(request.caller(), request.caller(), 1), probe);
        if (!(admission instanceof Gate.Permit permit)) {
            return refuse(Trouble.of(admission), request, visit);
        }
        boolean bounded = request.budgetNanos() < Request.UNBOUNDED;
        var errand = new Errand(clock, bounded ? deadline : null, visit != Visit.FIRST, probe || permit.probe());
        counts.admitted(errand.retry());
        return new Stay.Admitted(desk, request, visit, permit, errand, queuedNanos);
    }

    private Stay refuse(Trouble trouble, Request request, Visit visit) {
        counts.refused(trouble);
        return new Stay.Refused(trouble, desk.unanswered(request, visit, 1));
    }

    /** The value of {@link Fields#RETRY_SHARE} for a reply. */
    public String retryShare() {
        return Float.toString((float) desk.share());
    }
}
