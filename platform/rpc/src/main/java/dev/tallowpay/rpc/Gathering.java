package dev.tallowpay.rpc;

import java.time.Duration;

/**
 * How long a loop lets input gather, from the start of one busy turn to the next. A turn costs about 0.1 ms of CPU
 * whatever it carries, as much as ten to fifty calls. So a crowd waits and shares that cost, and a few callers do not.
 * journal/tiers-cost.md has the measurements.
 */
final class Gathering {
    /** For any number of callers, under full pressure. */
    private static final long SHORT_OF_CPU_NANOS = Duration.ofNanos(500_000).toNanos();

    /** With CPU to spare. Full pressure doubles it. */
    private static final long CROWD_NANOS = Duration.ofMillis(1).toNanos();

    /** A crowd is known by the calls that await their replies. Each of a few callers would be slowed by all that it waits. */
    private static final int FEW_CALLS = 32;

    private static final int CROWD_CALLS = 128;

    private final long leastNanos;

    Gathering(Duration least) {
        leastNanos = least.toNanos();
    }

    /** A topology that asks for long pauses has many nodes to a core, and watching the CPUs would only add to that. */
    boolean isFixed() {
        return leastNanos >= SHORT_OF_CPU_NANOS;
    }

    long nanos(int callsInFlight, double pressure) {
        if (isFixed()) {
            return leastNanos;
        }
        double crowd = Math.clamp((double) (callsInFlight - FEW_CALLS) / (CROWD_CALLS - FEW_CALLS), 0, 1);
        double wanted = Math.max(pressure * SHORT_OF_CPU_NANOS, crowd * (1 + pressure) * CROWD_NANOS);
        return Math.max(leastNanos, (long) wanted);
    }

    long longestNanos() {
        return nanos(CROWD_CALLS, 1);
    }
}
