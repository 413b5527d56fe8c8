package dev.tallowpay.policies.record;

import dev.tallowpay.rpc.Trace;

/**
 * An attempt's true deadline, written into its trace id. Tiers carry the id without reading it, so the
 * recorder learns the deadline by a route that no policy can influence.
 *
 * <pre>
 * high: tag (4 bits) | sender's machine (8) | deadline, harness microseconds (52)
 * low:  budget in milliseconds (16)         | attempt's serial number (48)
 * </pre>
 */
public final class TraceStamp {
    static final int MACHINES = 256;

    private static final long TAG = 0x7;
    private static final long UNCOUNTED = TAG << 60;
    private static final long MICROS_MASK = (1L << 52) - 1;
    private static final long SERIAL_MASK = (1L << 48) - 1;
    private static final long MAX_BUDGET_MILLIS = 0xffff;
    private static final long PLAUSIBLE_MICROS = 3_600_000_000L;

    private TraceStamp() {}

    /**
     * Makes the trace id of one attempt.
     *
     * @param sentAt when the attempt is written to its socket, on {@code clock}; time on a simulated device
     *     link must already have passed
     * @param budgetNanos how long the caller waits from then
     * @param serial names the attempt in the history; its low 48 bits are kept
     */
    public static Trace of(HarnessClock clock, long sentAt, long budgetNanos, long serial) {
        long machine = clock.machine() % MACHINES;
        long budgetMillis = Math.clamp(budgetNanos / 1_000_000, 0, MAX_BUDGET_MILLIS);
        return new Trace(
                TAG << 60 | machine << 52 | (sentAt + budgetNanos) / 1_000,
                budgetMillis << 48 | (serial & SERIAL_MASK));
    }

    /** The trace id of the harness's own traffic (preloading, probes, the audit), which is not recorded. */
    public static Trace uncounted(long serial) {
        return new Trace(UNCOUNTED, serial);
    }

    static boolean isUncounted(Trace trace) {
        return trace.high() == UNCOUNTED;
    }

    /** Tells a stamp from a random id, such as a gateway makes for a request without one. */
    static boolean isStamp(Trace trace, long now) {
        return trace.high() >>> 60 == TAG && Math.abs((trace.high() & MICROS_MASK) - now / 1_000) < PLAUSIBLE_MICROS;
    }

    static int machine(Trace trace) {
        return (int) (trace.high() >>> 52) % MACHINES;
    }

    /** On the clock of the sender's machine. */
    static long deadline(Trace trace) {
        return (trace.high() & MICROS_MASK) * 1_000;
    }

    static long sentAt(Trace trace) {
        return deadline(trace) - (trace.low() >>> 48) * 1_000_000;
    }

    static long serial(Trace trace) {
        return trace.low() & SERIAL_MASK;
    }
}
