package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.http.Dismissal;
import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.gateway.http.Outbound;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.StaleWorkFilter;
import dev.tallowpay.rpc.Cause;
import io.netty.util.AsciiString;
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
    Outbound refusal(Inbound request, Route route, int number, Deadline deadline, Crowds.@Nullable Crowd crowd) {
        Excess excess = parts.excessOf(route.flow);
        if (number == 0) {
            // The edge must see and remember a caller who does not mark its retries.
            excess.readsAnyway();
            return null;
        }
        long waited = parts.clock().nanos() - request.readyAt();
        boolean booked = request.header(Header.RETRY_TICKET) != null;
        if (crowd != null && !booked && crowd.throttles(waited)) {
            return refuse(request, route, Problem.UNFAIR, Cause.UNFAIR);
        }
        if (isTooLate(request, route, deadline, crowd, waited)) {
            return refuseAsLate(request, route, crowd, waited);
        }
        if (booked) {
            return null;
        }
        if (excess.sheds()) {
            return refuse(request, route, Problem.OVERLOADED, Cause.OVERLOADED)
                    .with(new Extension(route, request.readyAt(), Cause.OVERLOADED, false));
        }
        excess.reads();
        return null;
    }

    private boolean isTooLate(
            Inbound request, Route route, Deadline deadline, Crowds.@Nullable Crowd crowd, long waited) {
        // Booking it costs two microseconds more. Left unread, its device would have to ask for room.
        if (request.alone() && !deadline.expiredAt(parts.clock().nanos())) {
            return false;
        }
        boolean bystander = crowd == null && parts.crowds().outnumber(route.flow, waited);
        return !bystander && parts.edge().triage().dismisses(request.readyAt(), deadline) && !spares(request);
    }

    private Outbound refuseAsLate(Inbound request, Route route, Crowds.@Nullable Crowd crowd, long waited) {
        // Callers come back after `unread`, which a lasting overload has no room for. A pause's backlog is none.
        Excess excess = parts.excessOf(route.flow);
        boolean counts = waited <= STALE_NANOS;
        boolean full = counts && !excess.hasRoomForReturn();
        boolean ofCrowds = parts.crowds().prevail();
        Cause cause = crowd != null && ofCrowds ? Cause.UNFAIR : Cause.EXPIRED;
        Outbound answer = refuse(request, route, full ? Problem.OVERLOADED : Problem.UNREAD, cause);
        excess.toldToReturn(counts && !full ? 1 : 0);
        // Headers do not tell a crowd from its bystanders.
        return ofCrowds ? answer : answer.with(new Extension(route, request.readyAt(), cause, counts && !full));
    }

    private Outbound refuse(Inbound request, Route route, Problem problem, Cause cause) {
        parts.edge().dismissed(route.flow, request.readyAt(), cause, 1);
        return parts.answers().unbooked(problem, Effect.of(request, route), parts.random());
    }

    /** Most of a backlog or an overload ends here. It takes all who are as late, or else its share of the excess. */
    private final class Extension implements Dismissal {
        private final Route route;
        private final long readyAt;
        private final Cause cause;
        private final boolean returns;
        private final Excess excess;
        private int extended;

        Extension(Route route, long readyAt, Cause cause, boolean returns) {
            this.route = route;
            this.readyAt = readyAt;
            this.cause = cause;
            this.returns = returns;
            this.excess = parts.excessOf(route.flow);
        }

        @Override
        public @Nullable CharSequence extendTo(@Nullable AsciiString given) {
            CharSequence requestId = AttemptHeaders.requestId(given, parts.random());
            if (requestId == null || (cause == Cause.OVERLOADED && !excess.sheds())) {
                return null;
            }
            extended++;
            return requestId;
        }

        @Override
        public void end() {
            if (extended > 0) {
                excess.toldToReturn(returns ? extended : 0);
                parts.crowds().countFlow(route.flow, extended);
                parts.edge().dismissed(route.flow, readyAt, cause, extended);
                parts.metrics().count(route, Problem.UNREAD.status, extended);
            }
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
