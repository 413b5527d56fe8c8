package dev.tallowpay.gateway.health;

import java.time.Duration;

/** Whether a gateway's payments are being answered, from counts that are read at each tick. */
final class Progress {
    /** Shorter than {@link #STUCK_NANOS}, so that in a stall nobody is served any more when the first are stuck. */
    private static final long SERVED_NANOS = Duration.ofMillis(500).toNanos();

    private static final long STUCK_NANOS = Duration.ofMillis(600).toNanos();
    private static final int LEAST_UNANSWERED = 5;

    /** Only callers can show that the way is open again. So when they have left, the trouble is forgotten. */
    private static final long FORGOTTEN_NANOS = Duration.ofSeconds(5).toNanos();

    private long arrived;
    private long answered;
    private long unanswered;
    private long arrivedAt;
    private long answeredAt;
    private long waitingSince;

    Progress(long now) {
        answeredAt = now - SERVED_NANOS;
    }

    void count(long allArrived, long allAnswered, long now) {
        if (allAnswered > answered) {
            answeredAt = now;
            unanswered = 0;
        } else if (allArrived > arrived) {
            waitingSince = unanswered == 0 ? now : waitingSince;
            unanswered += allArrived - arrived;
            arrivedAt = now;
        } else if (now - arrivedAt > FORGOTTEN_NANOS) {
            unanswered = 0;
        }
        arrived = allArrived;
        answered = allAnswered;
    }

    boolean served(long now) {
        return now - answeredAt < SERVED_NANOS;
    }

    boolean stuck(long now) {
        return unanswered >= LEAST_UNANSWERED && now - waitingSince >= STUCK_NANOS;
    }
}
