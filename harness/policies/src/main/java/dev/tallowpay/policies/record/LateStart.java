package dev.tallowpay.policies.record;

import dev.tallowpay.rpc.WorkObserver.Work;

/**
 * Work that began more than 5 ms after its caller's deadline.
 *
 * @param at on the harness clock
 * @param serial the number that the load generator put into the attempt's {@link TraceStamp}
 * @param lateNanos from the deadline to the start
 * @param sinceCheckNanos from the node's last look at the deadline to the start
 * @param inPause whether the promise excuses it: checked in time, and then the thread stood still
 */
public record LateStart(
        String node, Work work, long at, long serial, long lateNanos, long sinceCheckNanos, boolean inPause) {}
