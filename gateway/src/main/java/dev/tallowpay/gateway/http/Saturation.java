package dev.tallowpay.gateway.http;

import dev.tallowpay.overload.StaleWorkFilter;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides when the gateway has more input than it can even refuse in time. Reading all of it would make every request
 * stale, and the only thing cheaper than a refusal is not to read. It goes by the loop's lag, which no single caller's
 * slow link can raise.
 */
final class Saturation {
    private static final long STALE_NANOS = StaleWorkFilter.LONGEST_WAIT.toNanos();

    /** How long a stale backlog is worked on. It leaves time for those refusals to go out within the promised 100 ms. */
    private static final long CATCH_UP_NANOS = Duration.ofMillis(30).toNanos();

    /** Reads further apart than this had a pause or a lull between them. A CPU quota's gaps are shorter. */
    private static final long BREAK_NANOS = Duration.ofMillis(100).toNanos();

    private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();

    /** The loosest queueing target. A loop that lags more drives its own concurrency limits to their floor. */
    private static final long LAG_TO_BEGIN_NANOS = Duration.ofMillis(40).toNanos();

    private static final long LAG_TO_SHED_NANOS = LAG_TO_BEGIN_NANOS / 2;
    private static final double LATE_SHARE_TO_BEGIN = 0.75;
    private static final double LATE_SHARE_TO_GO_ON = 0.05;

    /** A loop that lags while it uses less of a core is waiting for the machine, and shedding would not shorten that. */
    private static final double BUSY_SHARE = 0.7;

    /** A read of a few bytes costs about as much as one of this many. */
    private static final int LEAST_READ_BYTES = 1_024;

    private final long leastBytes;
    private final LongSupplier cpuNanos;
    private long lastReadAt;
    private long staleSince;
    private long staleBytes;

    private boolean overloaded;
    private long windowStart;
    private long cpuAtWindowStart;
    private long bytes;
    private long lateBytes;

    /**
     * Starts out reading everything.
     *
     * @param leastBytes less late input than this is never the cause of the lag, and is always read
     * @param cpuNanos reads the CPU time that the loop has used
     */
    Saturation(long leastBytes, LongSupplier cpuNanos, long now) {
        this.leastBytes = leastBytes;
        this.cpuNanos = cpuNanos;
        startWindow(now);
    }

    /** Counts input that is about to be read, and says whether to shed it instead. */
    boolean sheds(int inputBytes, long lagNanos, long now) {
        int weight = Math.max(inputBytes, LEAST_READ_BYTES);
        boolean tooDeep = backlogIsTooDeep(weight, lagNanos, now);
        if (now - windowStart >= WINDOW_NANOS) {
            boolean busy = cpuNanos.getAsLong() - cpuAtWindowStart > BUSY_SHARE * (now - windowStart);
            double lateShare = overloaded ? LATE_SHARE_TO_GO_ON : LATE_SHARE_TO_BEGIN;
            overloaded = busy && lateBytes > leastBytes && lateBytes > lateShare * bytes;
            startWindow(now);
        }
        boolean late = lagNanos > (overloaded ? LAG_TO_SHED_NANOS : LAG_TO_BEGIN_NANOS);
        bytes += weight;
        lateBytes += late ? weight : 0;
        return tooDeep || (overloaded && late);
    }

    private boolean backlogIsTooDeep(int weight, long lagNanos, long now) {
        if (staleBytes == 0 || now - lastReadAt > BREAK_NANOS) {
            staleSince = now;
            staleBytes = 0;
        }
        staleBytes = lagNanos > STALE_NANOS ? staleBytes + weight : 0;
        lastReadAt = now;
        return staleBytes > leastBytes && now - staleSince > CATCH_UP_NANOS;
    }

    private void startWindow(long now) {
        windowStart = now;
        cpuAtWindowStart = cpuNanos.getAsLong();
        bytes = 0;
        lateBytes = 0;
    }
}
