package dev.tallowpay.overload.service;

import org.jspecify.annotations.Nullable;

/** The names that guarded services exchange, as HTTP headers or as gRPC metadata. */
public final class Fields {
    /** Which attempt this is, from 1. Along a chain it is 2 for every retry. */
    public static final String ATTEMPT = "Attempt";

    /** Marks a call that tests whether a stall is over. The edge ignores it. */
    public static final String PROBE = "Stall-Probe";

    public static final String DEADLINE_MS = "Deadline-Ms";
    public static final String PATIENCE_MS = "Patience-Ms";
    public static final String BEGAN_MS = "Began-Ms";
    public static final String IDEMPOTENCY_KEY = "Idempotency-Key";
    public static final String AUTHORIZATION = "Authorization";
    public static final String RETRY_TICKET = "Retry-Ticket";

    /** In a reply: the fewest retries per first attempt that any service behind it takes. */
    public static final String RETRY_SHARE = "Retry-Share";

    /** In a reply: the microseconds that the call spent waiting behind other work, all the way down. */
    public static final String QUEUED_US = "Queued-Us";

    /** Every number is cut to this, so that no unit overflows a long of nanoseconds. */
    private static final long LARGEST = 1_000_000_000;

    private Fields() {}

    /** A whole number, or -1 if the value is absent or is none. */
    static long number(@Nullable String value) {
        return number(value, LARGEST);
    }

    static long number(@Nullable String value, long largest) {
        try {
            return value == null ? -1 : Math.max(-1, Math.min(largest, Long.parseLong(value)));
        } catch (NumberFormatException notANumber) {
            return -1;
        }
    }

    /** A peer that states no share, or a senseless one, limits nothing. */
    static double share(@Nullable String value) {
        try {
            double share = value == null ? 1 : Double.parseDouble(value);
            return share >= 0 ? share : 1;
        } catch (NumberFormatException notANumber) {
            return 1;
        }
    }
}
