package dev.tallowpay.gateway.admission;

import java.time.Duration;

/**
 * Decides how much a gateway that has stood still answers of the backlog that built up meanwhile. A refusal is promised
 * within 100 ms of waking; a request that cannot have one was caught in flight, and ends without an answer.
 *
 * <p>Load alone never leads here: a busy loop asks at every read, so it is never silent for as long as a pause.
 */
final class Waking {
    private static final long PAUSE_NANOS = Duration.ofMillis(200).toNanos();

    /** Leaves time for waking up, and for the last answers to get out. */
    private static final long ANSWERING_NANOS = Duration.ofMillis(50).toNanos();

    /** A few late reads are no backlog, and are answered however slow the machine is. */
    private static final int LEAST_READS = 8;

    private long askedAt;
    private long wokeAt;
    private int lateReads;

    Waking(long now) {
        this.askedAt = now;
        this.wokeAt = now - PAUSE_NANOS;
    }

    /**
     * Whether to leave input unanswered.
     *
     * @param previousPoll see {@link dev.tallowpay.rpc.Loop#previousPoll}
     */
    boolean abandons(long arrivedAt, long previousPoll, long now) {
        if (Math.min(now - askedAt, now - previousPoll) > PAUSE_NANOS) {
            wokeAt = now;
            lateReads = 0;
        }
        askedAt = now;
        boolean waitedThrough = wokeAt - arrivedAt > PAUSE_NANOS;
        return waitedThrough && now - wokeAt > ANSWERING_NANOS && ++lateReads > LEAST_READS;
    }
}
