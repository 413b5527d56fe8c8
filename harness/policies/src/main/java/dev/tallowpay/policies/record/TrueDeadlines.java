package dev.tallowpay.policies.record;

import dev.tallowpay.rpc.Trace;
import java.util.Arrays;

/**
 * Reads stamped deadlines on this machine's harness clock.
 *
 * <p>Two machines' clocks may differ by far more than the 5 ms being judged, so they are never compared.
 * The least "now minus sent" seen from a machine is the difference between the clocks plus the fastest
 * trip from there to here. Adding it to a deadline cancels the difference, and errs by that one trip, in
 * the node's favour.
 */
final class TrueDeadlines {
    /** The estimate creeps up by 100 parts a million, to follow a clock that drifts. */
    private static final long DRIFT_DIVISOR = 10_000;

    private static final long UNSEEN = Long.MAX_VALUE / 2;

    private final int machine;
    private final long[] leastTrip = new long[TraceStamp.MACHINES];
    private final long[] leastTripAt = new long[TraceStamp.MACHINES];

    TrueDeadlines(HarnessClock clock) {
        machine = clock.machine() % TraceStamp.MACHINES;
        Arrays.fill(leastTrip, UNSEEN);
    }

    long of(Trace stamp, long now) {
        int sender = TraceStamp.machine(stamp);
        if (sender == machine) {
            return TraceStamp.deadline(stamp);
        }
        long shift = leastTrip[sender] + (now - leastTripAt[sender]) / DRIFT_DIVISOR;
        // The stamp's budget is rounded down to a millisecond, which would make the trip look that much shorter.
        long trip = now - TraceStamp.sentAt(stamp) + 1_000_000;
        if (trip < shift) {
            shift = trip;
            leastTrip[sender] = trip;
            leastTripAt[sender] = now;
        }
        return TraceStamp.deadline(stamp) + shift;
    }
}
