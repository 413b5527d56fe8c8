package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * How long the loop is kept from running, on average, each tick. Lateness that the loop spent on its own work
 * does not count: a busy leader would be just as busy on another replica.
 */
final class Starvation {
    private static final long TICK_NANOS = Raft.TICK.toNanos();

    /** With this cap and weight, one long pause stays under what makes a leader hand over. */
    private static final long MAX_SAMPLE_NANOS = 150_000_000;

    private static final int SMOOTHING = 8;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private long tickedAt;
    private long cpuAtTick = threads.getCurrentThreadCpuTime();
    private long average;

    Starvation(long now) {
        tickedAt = now;
    }

    void tick(long now) {
        long cpu = threads.getCurrentThreadCpuTime();
        long lost = now - tickedAt - TICK_NANOS - (cpu - cpuAtTick);
        average += (Math.clamp(lost, 0, MAX_SAMPLE_NANOS) - average) / SMOOTHING;
        tickedAt = now;
        cpuAtTick = cpu;
    }

    long nanos() {
        return average;
    }
}
