package dev.tallowpay.gateway.http;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Measures what a long pause has left waiting, over all connections. Most of those callers have gone, and refusing each
 * would keep the ones who are still here waiting, so a deep backlog is hung up on unread.
 */
final class StaleBacklog {
    /** The default budget. A caller refused sooner than this gets an appointment, which is worth the work. */
    private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final LongSupplier sweep;
    private int connections;
    private int requests;
    private long countedIn;

    StaleBacklog(LongSupplier sweep) {
        this.sweep = sweep;
    }

    static boolean isStale(long waitedNanos) {
        return waitedNanos > STALE_NANOS;
    }

    /** One that waited in the accept queue. */
    void countConnection() {
        forgetEarlierPause();
        countedIn = sweep.getAsLong();
        connections++;
    }

    void countRequest() {
        forgetEarlierPause();
        countedIn = sweep.getAsLong();
        requests++;
    }

    boolean deep() {
        forgetEarlierPause();
        return Math.max(connections, requests) > HttpLimits.STALE_BACKLOG;
    }

    private void forgetEarlierPause() {
        if (sweep.getAsLong() - countedIn > 1) {
            connections = 0;
            requests = 0;
        }
    }
}
