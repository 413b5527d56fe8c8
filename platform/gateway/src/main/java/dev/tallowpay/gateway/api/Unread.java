package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.gateway.http.Outbound;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.StaleWorkFilter;
import dev.tallowpay.rpc.Cause;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Refuses a request by its headers alone, where a loop has no time to read it. */
final class Unread {
    static final long STALE_NANOS = StaleWorkFilter.LONGEST_WAIT.toNanos();

    private final Parts parts;

    Unread(Parts parts) {
        this.parts = parts;
    }

    /** Null if the request is to be read. */
    @Nullable
    Outbound refusal(Inbound request, Route route, Deadline deadline, Crowds.@Nullable Crowd crowd) {
        long waited = parts.clock().nanos() - request.readyAt();
        if (crowd != null && request.header(Header.RETRY_TICKET) == null && crowd.throttles(waited)) {
            parts.edge().dismissed(route.flow, request.readyAt(), Cause.UNFAIR);
            return parts.answers().unbooked(Problem.UNFAIR, Effect.of(request, route), parts.random());
        }
        // Booking it costs two microseconds more. Left unread, its device would have to ask for room.
        if (request.alone() && !deadline.expiredAt(parts.clock().nanos())) {
            return null;
        }
        boolean bystander = crowd == null && parts.crowds().outnumber(route.flow, waited);
        if (bystander || !parts.edge().triage().dismisses(request.readyAt(), deadline) || spares(request)) {
            return null;
        }
        parts.edge()
                .dismissed(
                        route.flow,
                        request.readyAt(),
                        crowd != null && parts.crowds().prevail() ? Cause.UNFAIR : Cause.EXPIRED);
        // Callers come back after `unread`, which a lasting overload has no room for.
        boolean full = waited <= STALE_NANOS && parts.crowds().overflows(route.flow);
        Outbound unread = parts.answers()
                .unbooked(full ? Problem.OVERLOADED : Problem.UNREAD, Effect.of(request, route), parts.random());
        // Headers do not tell a crowd from its bystanders.
        return parts.crowds().prevail() ? unread : unread.with(other -> dismissLike(request, route, other));
    }

    /** Most of a backlog ends here, so it is all that a gateway which has fallen behind does for a request. */
    private @Nullable String dismissLike(Inbound first, Route route, Inbound other) {
        try {
            Envelope.checkReceived(other);
            boolean alike = other.arrivedAt() == first.arrivedAt()
                    && other.methodIs(route.method)
                    && other.target().equals(first.target())
                    && Objects.equals(
                            parts.cors().listedOrigin(other), parts.cors().listedOrigin(first))
                    && Effect.of(other, route) == Effect.of(first, route)
                    && AttemptHeaders.attemptNumber(other) > 0
                    && !spares(other);
            if (!alike) {
                return null;
            }
            String requestId = AttemptHeaders.requestId(other, parts.random());
            parts.crowds().countFlow(route.flow);
            parts.edge().dismissed(route.flow, other.readyAt(), Cause.EXPIRED);
            parts.metrics().count(route, Problem.UNREAD.status);
            return requestId;
        } catch (BadRequest _) {
            return null;
        }
    }

    static Deadline deadlineOf(Inbound request) throws BadRequest {
        return new Deadline(request.arrivedAt() + AttemptHeaders.budgetNanos(request, LongPolls.waitedMillis(request)));
    }

    /** Whether it can outlast the backlog, and so is read however late. */
    boolean spares(Inbound request) {
        try {
            Deadline deadline = deadlineOf(request);
            return parts.edge().triage().spares(deadline)
                    || request.outlastsItsBacklog(deadline, parts.clock().nanos());
        } catch (BadRequest _) {
            return false;
        }
    }
}
