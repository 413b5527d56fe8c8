package dev.tallowpay.overload;

import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads when a call began. Its caller says so in Unix milliseconds, or with a key that is a UUID of version 7. */
public final class Began {
    /** In place of a date. */
    public static final long UNSTATED = -1;

    /** A request whose date is so close to a server's clock is no retry, and no link has held it up. */
    public static final long FRESH_NANOS = Duration.ofMillis(150).toNanos();

    private static final String UUID_V7 = "xxxxxxxx-xxxx-7xxx-xxxx-xxxxxxxxxxxx";

    private Began() {}

    /** The date in a key, or {@link #UNSTATED}. */
    public static long inKey(@Nullable String key) {
        if (key == null || key.length() != UUID_V7.length() || key.charAt(14) != '7') {
            return UNSTATED;
        }
        for (int i = 0; i < UUID_V7.length(); i++) {
            char wanted = UUID_V7.charAt(i);
            if (wanted == 'x' ? !HexFormat.isHexDigit(key.charAt(i)) : key.charAt(i) != wanted) {
                return UNSTATED;
            }
        }
        return HexFormat.fromHexDigitsToLong(key, 0, 8) << 16 | HexFormat.fromHexDigits(key, 9, 13);
    }

    /** The {@link Arrival#ageNanos} of a request with that date, which arrived so long ago. */
    public static long ageNanos(long beganMillis, long waitedNanos) {
        if (beganMillis == UNSTATED) {
            return Arrival.UNDATED;
        }
        long nanos = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() - beganMillis);
        return Math.max(-Deadline.LONGEST_NANOS, Math.min(Deadline.LONGEST_NANOS, nanos)) - waitedNanos;
    }

    /** Whether the answer should tell the server's clock, since the caller's may be wrong. */
    public static boolean needsClock(Arrival arrival) {
        return arrival.ageNanos() != Arrival.UNDATED && Math.abs(arrival.ageNanos()) > FRESH_NANOS;
    }
}
