package dev.tallowpay.overload;

import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The arithmetic of a caller who dates its calls. It notes its own wall clock when a call begins, and sends that plus an
 * offset as {@code Began-Ms} in every attempt. It keeps one offset for each server, at first 0, so that a server with a
 * wrong clock spoils no date that another reads.
 */
public final class CallDates {
    /** Both clocks are read in whole milliseconds, and not at the very moments that the round trip is timed. */
    private static final long SLACK_MILLIS = 5;

    /** The rest of a longer round trip is more likely to have been spent waiting at the server. */
    private static final long LONGEST_WAY_BACK_MILLIS = 100;

    /** The end of what a UUID of version 7 can hold, in the year 10889. */
    private static final long LAST_MILLIS = (1L << 48) - 1;

    private CallDates() {}

    /** The {@code Began-Ms} header of a call that began at this time by the caller's own clock. */
    public static long began(long ownMillis, long offsetMillis) {
        return Math.max(1, Math.min(LAST_MILLIS, ownMillis + offsetMillis));
    }

    /**
     * The offset after an answer with {@code Now-Ms}. The server read its clock at some moment of the round trip, which
     * bounds the true offset. One within those bounds stays. Any other moves by at most twice the error that they prove,
     * so it is never left further from the truth, wherever the time was spent.
     *
     * @param serverMillis the header; a value that is no date changes nothing
     * @param ownMillis the caller's wall clock when the answer came
     * @param roundTripNanos from the attempt's sending until then
     */
    public static long corrected(long offsetMillis, long serverMillis, long ownMillis, long roundTripNanos) {
        if (serverMillis <= 0 || serverMillis > LAST_MILLIS) {
            return offsetMillis;
        }
        long roundTrip = TimeUnit.NANOSECONDS.toMillis(roundTripNanos);
        long least = serverMillis - ownMillis;
        long proven = Math.max(least - offsetMillis, offsetMillis - (least + roundTrip));
        if (proven <= SLACK_MILLIS) {
            return offsetMillis;
        }
        long likeliest = least + Math.min(roundTrip / 2, LONGEST_WAY_BACK_MILLIS);
        return Math.max(offsetMillis - 2 * proven, Math.min(offsetMillis + 2 * proven, likeliest));
    }

    /** A new idempotency key that bears this time: a UUID of version 7, whose other 74 bits are securely random. */
    public static UUID key(long unixMillis) {
        UUID random = UUID.randomUUID();
        return new UUID(
                (unixMillis << 16) | 0x7000 | (random.getMostSignificantBits() & 0xfff),
                random.getLeastSignificantBits());
    }
}
