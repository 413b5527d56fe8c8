package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Admission;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Gate;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.InferredDelayLimit;
import dev.tallowpay.overload.StaleWorkFilter;
import dev.tallowpay.overload.admission.Reason;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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

    /** As {@link Request#of}, but an observer takes a call with a malformed field for one without fields. */
    public Request read(Function<String, @Nullable String> fields, long arrivedAt) {
        try {
            return Request.of(fields, arrivedAt);
        } catch (IllegalArgumentException malformed) {
            if (!position.observing()) {
                throw malformed;
            }
            return Request.of(name -> null, arrivedAt);
        }
    }

    /**
     * Decides on a call. Start its handler at once, if it is {@linkplain Stay.Admitted admitted}.
     *
     * @param queuedNanos how long the call has waited in this process, as far as is known
     */
    public Stay enter(Request request, long queuedNanos) {
        if (deadlineOf(request).expiredAt(clock.nanos())) {
            return refuse(Trouble.EXPIRED, desk.turnAway(request, Reason.EXPIRED), request, queuedNanos);
        }
        if (staleWork.shouldDrop(queuedNanos)) {
            return refuse(Trouble.OVERLOADED, desk.turnAway(request, Reason.OVERLOADED), request, queuedNanos);
        }
        Desk.Decision decision = desk.admit(request);
        if (!(decision instanceof Desk.Pass pass)) {
            return refuse(Trouble.OVERLOADED, ((Desk.OverBudget) decision).hint(), request, queuedNanos);
        }
        Admission admission = handlers.enter(request.claim(), pass.probe(), deadlineOf(request));
        if (!(admission instanceof Gate.Permit permit)) {
            Reason reason = Reason.valueOf(((Admission.Refusal) admission).name());
            return refuse(Trouble.of(admission), pass.refused(reason), request, queuedNanos);
        }
        counts.admitted(pass.retry());
        Errand errand = errandOf(request, pass.retry(), pass.probe() || permit.probe());
        return new Stay.Admitted(pass, permit, errand, queuedNanos, !position.observing());
    }

    private Stay refuse(Trouble trouble, Hint hint, Request request, long queuedNanos) {
        counts.refused(trouble);
        return position.observing() ? withoutPlace(request, queuedNanos) : new Stay.Refused(trouble, hint);
    }

    /** For work on a call that has not been let in. It has the deadline and the caller's mark, and counts for nothing. */
    public Stay.Admitted withoutPlace(Request request, long queuedNanos) {
        return new Stay.Admitted(
                new Desk.Pass() {}, null, errandOf(request, request.number() > 1, false), queuedNanos, false);
    }

    private Deadline deadlineOf(Request request) {
        return position.edge() && !position.observing() ? request.workDeadline() : request.deadline();
    }

    private Errand errandOf(Request request, boolean retry, boolean probe) {
        return new Errand(clock, request.budgetNanos() < Request.UNBOUNDED ? deadlineOf(request) : null, retry, probe);
    }

    /** If so, it books no retries, and the lack of a ticket is no reason to forbid one. */
    public boolean observing() {
        return position.observing();
    }

    /** The value of {@link Fields#RETRY_SHARE} for a reply. */
    public String retryShare() {
        return Float.toString((float) desk.share());
    }
}
