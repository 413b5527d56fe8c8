package dev.tallowpay.overload;

import java.time.Duration;

/** Believes each caller a few times a second. Callers that collide in its table are believed more. Not thread-safe. */
final class Witnesses {
    private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int TIMES = 4;
    private static final int PLACES = 1024;

    private final long[] callers = new long[PLACES];
    private final long[] since = new long[PLACES];
    private final int[] times = new int[PLACES];

    /** @param caller a well-mixed hash; 0 if the caller is unknown, who is always believed */
    boolean believes(long caller, long now) {
        int place = Math.floorMod(caller, PLACES);
        if (callers[place] != caller || now - since[place] > PERIOD_NANOS) {
            callers[place] = caller;
            since[place] = now;
            times[place] = 0;
        }
        return caller == 0 || ++times[place] <= TIMES;
    }
}
