package dev.tallowpay.rpc;

import java.time.Duration;

/**
 * Recognises trouble that was no one peer's fault: several were tried, and for a while none answered. Held against
 * them, it would send the returning traffic to the peers that were not tried, which are the cold ones.
 */
final class SharedOutage {
    private static final long SHORTEST_NANOS = Duration.ofMillis(500).toNanos();
    private static final int NOBODY = -1;

    private int firstTried = NOBODY;
    private boolean severalTried;
    private long waitingSince;
    private long endedAt;

    SharedOutage(long now) {
        endedAt = now;
    }

    void sent(int peer, long now) {
        if (firstTried == NOBODY) {
            firstTried = peer;
            waitingSince = now;
        }
        severalTried |= peer != firstTried;
    }

    /** Notes an answer, and returns whether it ends an outage. */
    boolean endsAt(long now) {
        boolean ends = severalTried && now - waitingSince > SHORTEST_NANOS;
        if (ends) {
            endedAt = now;
        }
        firstTried = NOBODY;
        severalTried = false;
        return ends;
    }

    /** Whether a call left before the last outage ended, so that its fate says nothing about its peer. */
    boolean caught(long sentAt) {
        return sentAt - endedAt < 0;
    }
}
