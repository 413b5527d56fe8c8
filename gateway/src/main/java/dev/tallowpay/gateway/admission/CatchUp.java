package dev.tallowpay.gateway.admission;

import java.time.Duration;

/**
 * Decides how much a gateway answers of a backlog that built up while it stood still or was cut off. A refusal is promised
 * within 100 ms of when the gateway could have read the request; one that cannot have that was caught in flight, and ends
 * without an answer.
 *
 * <p>Load alone never leads here: a busy loop asks at every read, so it is never silent for as long as a pause.
 */
final class CatchUp {
    private static final long PAUSE_NANOS = Duration.ofMillis(200).toNanos();

    /** Leaves time for waking up, and for the last answers to get out. */
    private static final long ANSWERING_NANOS = Duration.ofMillis(50).toNanos();

    /** A few late requests after a pause are no backlog, and are answered however slow the machine is. */
    private static final int LEAST_ASKS = 8;

    private long askedAt;
    private long wokeAt;
    private int lateAsks;

    CatchUp(long now) {
        this.askedAt = now;
        this.wokeAt = now - PAUSE_NANOS;
    }

    /** See {@link Edge#abandons} and {@link dev.tallowpay.rpc.Loop#previousPoll}. */
    boolean abandons(long waitingSince, boolean wasCutOff, long previousPoll, long now) {
        if (Math.min(now - askedAt, now - previousPoll) > PAUSE_NANOS) {
            wokeAt = now;
            lateAsks = 0;
        }
        askedAt = now;
        if (wokeAt - waitingSince > PAUSE_NANOS) {
            return now - wokeAt > ANSWERING_NANOS && ++lateAsks > LEAST_ASKS;
        }
        return wasCutOff && now - waitingSince > ANSWERING_NANOS;
    }
}
