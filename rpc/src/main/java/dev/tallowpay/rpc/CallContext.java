package dev.tallowpay.rpc;

import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Deadline;

/**
 * What travels with a call. A handler passes the context it was given to the calls it makes.
 *
 * @param deadline on this node's monotonic clock
 * @param retry whether the device has sent this intention before
 * @param probe whether a caller that sees a stall sent this call to find out if the stall is over
 * @param feedback collects what the tiers below report, to be sent back with the reply
 * @param claim whose call this is, for fairness; known at the gateway only
 */
public record CallContext(
        Flow flow, Deadline deadline, Trace trace, boolean retry, boolean probe, Feedback feedback, Claim claim) {
    /** Starts a chain of calls: a first attempt at the gateway, or background work. */
    public static CallContext of(Flow flow, Deadline deadline, Trace trace) {
        return new CallContext(flow, deadline, trace, false, false, new Feedback(), Claim.ANONYMOUS);
    }

    public CallContext withDeadline(Deadline other) {
        return new CallContext(flow, other, trace, retry, probe, feedback, claim);
    }

    public CallContext asRetry() {
        return new CallContext(flow, deadline, trace, true, probe, feedback, claim);
    }

    CallContext asProbe() {
        return new CallContext(flow, deadline, trace, retry, true, feedback, claim);
    }
}
