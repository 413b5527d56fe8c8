package dev.tallowpay.rpc;

import java.time.Duration;

/**
 * Decides when to ping a peer, and when it has gone silent. Every frame from the peer is a sign of
 * life, so a busy link needs no pings and an idle one very few.
 */
final class Heartbeat {
    private static final long OVERDUE_NANOS = Duration.ofMillis(40).toNanos();
    private static final long TOLD_NANOS = Duration.ofMillis(250).toNanos();
    private static final long IDLE_NANOS = Duration.ofSeconds(15).toNanos();
    private static final long SILENT_NANOS = Duration.ofMillis(90).toNanos();

    private long heardAt;
    private boolean expecting;
    private long expectingSince;
    private boolean pinged;
    private long unansweredNanos;
    private long usualRoundTripNanos;
    private long leastRoundTripNanos = Long.MAX_VALUE;

    Heartbeat(long now) {
        heardAt = now;
    }

    void sent(long now) {
        if (!expecting) {
            expecting = true;
            expectingSince = now;
        }
    }

    /** Returns whether a message, which brings no reply of its own, should take a ping with it. */
    boolean told(long now) {
        boolean ping = !pinged && now - heardAt > TOLD_NANOS;
        pinged |= ping;
        return ping;
    }

    boolean waiting() {
        return expecting || pinged;
    }

    void heard(long now) {
        heardAt = now;
        expecting = false;
        pinged = false;
        unansweredNanos = 0;
    }

    /** Lets a distant peer take longer. One slow pong, as after a pause, adds little. */
    void roundTrip(long nanos) {
        usualRoundTripNanos += (Math.min(nanos, usualRoundTripNanos + 2 * SILENT_NANOS) - usualRoundTripNanos) / 4;
        leastRoundTripNanos = Math.min(leastRoundTripNanos, nanos);
    }

    /** How much longer round trips have lately been than the quickest, which is the peer's distance. */
    long lagNanos() {
        return Math.max(0, usualRoundTripNanos - leastRoundTripNanos);
    }

    /**
     * Returns whether to ping now.
     *
     * @param awakeNanos the time since the last tick, less any for which this node was itself paused
     */
    boolean tick(long now, long awakeNanos) {
        if (pinged) {
            unansweredNanos += awakeNanos;
            return false;
        }
        pinged = expecting ? now - expectingSince > OVERDUE_NANOS : now - heardAt > IDLE_NANOS;
        return pinged;
    }

    boolean silent() {
        return unansweredNanos > SILENT_NANOS + usualRoundTripNanos;
    }

    long unansweredNanos() {
        return unansweredNanos;
    }
}
