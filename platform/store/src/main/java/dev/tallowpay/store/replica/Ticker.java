package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.rpc.Loop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Ticks, and learns from its own lateness how starved of CPU the process is. The intervals are random: a
 * steady one would fall into step with a CPU quota's period, and always wake when the process may run.
 */
final class Ticker {
    private static final long TICK_NANOS = Raft.TICK.toNanos();
    private static final int SMOOTHING = 8;

    /** A write waits for its leader's CPU on arrival, at the followers' reply, and to be applied. */
    private static final int WAITS_PER_WRITE = 3;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Loop loop;
    private long meanLatenessNanos;

    Ticker(Loop loop) {
        this.loop = loop;
    }

    void start(Runnable tick) {
        long interval = TICK_NANOS / 2 + ThreadLocalRandom.current().nextLong(TICK_NANOS);
        long due = loop.nanos() + interval;
        long cpuBefore = threads.getCurrentThreadCpuTime();
        loop.after(Duration.ofNanos(interval), () -> {
            // The loop's own work does not count, since a busy leader would be as busy on any replica. The cap
            // keeps one long pause from looking like starvation.
            long lateness = loop.nanos() - due - (threads.getCurrentThreadCpuTime() - cpuBefore);
            meanLatenessNanos += (Math.clamp(lateness, 0, TICK_NANOS) - meanLatenessNanos) / SMOOTHING;
            start(tick);
            tick.run();
        });
    }

    /** About how much starvation would add to a write if this replica led. */
    long starvationNanos() {
        return WAITS_PER_WRITE * meanLatenessNanos;
    }
}
