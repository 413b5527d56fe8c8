package dev.tallowpay.overload;

import java.util.Arrays;

/**
 * The most by which the calls sent to a tier have outnumbered its first attempts, over any span that ends now and could
 * be part of one window of the bound. Not thread-safe.
 */
final class Excess {
    /** A window is widened in steps, and other servers' first attempts are heard of late. So it may hold this many. */
    static final int SPAN = (int) (1.1 * Pacer.LEAST_WINDOW);

    static final int FIRST_ATTEMPTS_FOR_ONE_MORE = 5;

    /** For each of the last first attempts, the least lead at which a window could begin before the next one. */
    private final long[] leastLeads = new long[SPAN + 1];

    private long firstAttempts;
    private long lead;

    Excess() {
        Arrays.fill(leastLeads, Long.MAX_VALUE);
    }

    void firstAttempt() {
        windowMayBegin();
        firstAttempts++;
        lead--;
        leastLeads[latest()] = Long.MAX_VALUE;
    }

    /** For the send that the latest first attempt has earned, if it followed at once. No window lies between the two. */
    void sentWithIt() {
        lead++;
    }

    /** A negative number takes back calls that never left. */
    void sent(int calls) {
        windowMayBegin();
        lead += calls;
    }

    /** A span of more than the least window has room for more, which is taken off. */
    int calls() {
        long least = lead;
        for (int back = 0, at = latest(); back <= SPAN; back++, at = at == 0 ? SPAN : at - 1) {
            long moreRoom = Math.max(0, back - (int) Pacer.LEAST_WINDOW) / FIRST_ATTEMPTS_FOR_ONE_MORE;
            least = Math.min(least - moreRoom, leastLeads[at]) + moreRoom;
        }
        return (int) Math.min(Integer.MAX_VALUE, lead - least);
    }

    long firstAttempts() {
        return firstAttempts;
    }

    private void windowMayBegin() {
        leastLeads[latest()] = Math.min(leastLeads[latest()], lead);
    }

    private int latest() {
        return (int) (firstAttempts % leastLeads.length);
    }
}
