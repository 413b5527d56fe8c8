package dev.tallowpay.store.replica;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import org.jspecify.annotations.Nullable;

/**
 * Tells an apply thread that waits for its disk from one that is busy: it has work in hand, and uses next to no CPU. Load
 * would follow the leadership, but a slow disk stays behind. Counts in ticks, so a pause of the process is no wait.
 */
final class DiskWait {
    /** One second. */
    private static final int BLOCKED_TICKS = 20;

    /** A fiftieth of a tick. A thread that is merely starved gets more. */
    private static final long IDLE_NANOS = 1_000_000;

    /** A follower reads little, so it looks well at once. Without a memory, the leadership would circle among three slow disks. */
    private static final int REMEMBERED_TICKS = 600;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private long cpuAtStart;
    private int blockedTicks;
    private int rememberedTicks;

    /** @param worker the apply thread, if callers are waiting for its present work */
    void tick(@Nullable Thread worker) {
        rememberedTicks = Math.max(0, rememberedTicks - 1);
        if (worker == null) {
            blockedTicks = 0;
            return;
        }
        long cpu = threads.getThreadCpuTime(worker.threadId());
        if (blockedTicks == 0 || cpu - cpuAtStart > BLOCKED_TICKS * IDLE_NANOS) {
            blockedTicks = 0;
            cpuAtStart = cpu;
        }
        if (++blockedTicks > BLOCKED_TICKS) {
            blockedTicks = 0;
            rememberedTicks = REMEMBERED_TICKS;
        }
    }

    boolean lately() {
        return rememberedTicks > 0;
    }
}
