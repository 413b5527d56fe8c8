package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.EventWaits;
import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.overload.Deadline;
import java.time.Duration;

/** The times of a request that waits for events. What a proxy has spent on it was part of its wait. */
final class LongPolls {
    private LongPolls() {}

    /** The token's end cuts a wait short. So does a deadline that the caller has named, soon enough for the answer to be in time. */
    static Deadline end(Inbound request, Duration wait, Deadline deadline, Deadline tokenEnds) throws BadRequest {
        Deadline wanted = tokenEnds.earlierOf(new Deadline(request.readyAt()
                + wait.minusMillis(AttemptHeaders.spentMillis(request)).toNanos()));
        return request.header(Header.DEADLINE_MS) == null
                ? wanted
                : wanted.earlierOf(new Deadline(deadline.nanos() - 2 * EventWaits.PERIOD.toNanos()));
    }

    /** How much of the spent time does not count against the deadline, because the default one leaves the wait out. */
    static long waitedMillis(Inbound request) throws BadRequest {
        if (request.header(Header.SPENT_SECONDS) == null || request.header(Header.DEADLINE_MS) != null) {
            return 0;
        }
        Target target = Target.match(request);
        return target == null || !target.route().waits()
                ? 0
                : Math.min(
                        AttemptHeaders.spentMillis(request),
                        Paging.longestWait(target).toMillis());
    }
}
