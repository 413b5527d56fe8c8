package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.http.Cancellation;
import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Visit;
import dev.tallowpay.overload.WaitQueue;
import dev.tallowpay.rpc.Trace;
import java.util.function.Consumer;

/**
 * An attempt that is ready to be sent, and no more of it than that takes.
 *
 * @param bounced whether a tier has refused it while others got through, so that the trouble may be its own
 */
record Job(
        Head head,
        Visit visit,
        Claim claim,
        Trace trace,
        byte[] body,
        Cancellation cancellation,
        Consumer<Verdict> done,
        boolean bounced)
        implements WaitQueue.Waiter {
    /** Its head, its callbacks and its stream or connection's state, rounded up. */
    static final int BYTES_BESIDE_BODY = 640;

    private static final int LINES_PER_WEIGHT = 16;

    static Job of(Attempt attempt, Visit visit, boolean behind, Consumer<Verdict> done) {
        Head head = attempt.head();
        var claim = new Claim(head.caller(), attempt.tenant(), 1 + attempt.lines() / LINES_PER_WEIGHT, behind);
        return new Job(head, visit, claim, attempt.trace(), attempt.body(), attempt.cancellation(), done, false);
    }

    Job asBounced() {
        return new Job(head, visit, claim, trace, body, cancellation, done, true);
    }

    @Override
    public long arrivedAt() {
        return head.arrivedAt();
    }

    @Override
    public Deadline deadline() {
        return head.workDeadline();
    }

    @Override
    public int bytes() {
        return BYTES_BESIDE_BODY + body.length;
    }
}
