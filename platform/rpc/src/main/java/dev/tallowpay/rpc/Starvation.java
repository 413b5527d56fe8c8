package dev.tallowpay.rpc;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Learns from the lateness of a timer how long a loop waits for a CPU. The intervals are random: a steady one would fall
 * into step with a CPU quota's period, and always wake when the process may run.
 */
public final class Starvation {
    private static final int SMOOTHING = 8;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Loop loop;
    private final long meanIntervalNanos;
    private long meanLatenessNanos;

    public Starvation(Loop loop, Duration meanInterval) {
        this.loop = loop;
        this.meanIntervalNanos = meanInterval.toNanos();
    }

    /** Takes one sample, and then runs the task. */
    public void sample(Runnable then) {
        sampleAfter(meanIntervalNanos / 2 + ThreadLocalRandom.current().nextLong(meanIntervalNanos), then);
    }

    /** The same, after so many nanoseconds. */
    public void sampleAfter(long interval, Runnable then) {
        long due = loop.nanos() + interval;
        long cpuBefore = threads.getCurrentThreadCpuTime();
        loop.after(Duration.ofNanos(interval), () -> {
            // The loop's own work does not count, since it would follow the callers to any other node. The cap keeps
            // one long pause from looking like starvation.
            long lateness = loop.nanos() - due - (threads.getCurrentThreadCpuTime() - cpuBefore);
            meanLatenessNanos += (Math.clamp(lateness, 0, meanIntervalNanos) - meanLatenessNanos) / SMOOTHING;
            then.run();
        });
    }

    public long meanNanos() {
        return meanLatenessNanos;
    }
}
