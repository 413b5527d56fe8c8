package dev.tallowpay.overload;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * A device's decision when to send a request again. It needs no memory: a device calls too rarely to
 * learn anything about the service, so the servers do the pacing.
 *
 * <p>Each method returns the nanoseconds to wait, or nothing if the caller should give up.
 */
public final class RetryPlan {
    /** What is assumed of a caller who does not say how long it will wait. */
    static final Duration USUAL_PATIENCE = Duration.ofSeconds(30);

    /**
     * Requests that got no answer at all return at a rate that would spread them over this span. Ten seconds of silence
     * then add 3.5% to the traffic, which fits under the bound on top of a book that was full before the silence began.
     */
    public static final Duration SILENCE_SPAN = Duration.ofSeconds(285);

    /** Books are thinner beyond the usual patience, so there the rate can be this much higher. */
    private static final int FAR_SPEED = 2;

    /** How long past an attempt's deadline to listen for the answer, which may hold a ticket. */
    public static final Duration ANSWER_GRACE = Duration.ofMillis(250);

    /** The least patience that an attempt needs to have a chance, and to outlast the link, where no server sees it age. */
    static final long LAST_CALL_NANOS = Duration.ofMillis(400).toNanos();

    private RetryPlan() {}

    /** After an answer with a hint. Without a ticket the budget has no room for this caller. */
    public static OptionalLong afterHint(boolean booked, long retryAfterNanos, long patienceNanos) {
        return booked && retryAfterNanos < patienceNanos ? OptionalLong.of(retryAfterNanos) : OptionalLong.empty();
    }

    /** After a timeout or a reset, when no server had the chance to book a return. */
    public static OptionalLong afterSilence(long patienceNanos, RandomGenerator random) {
        return afterSilence(1, patienceNanos, random);
    }

    /**
     * After silence from one of several servers. The fewer of them are silent, the fewer callers have to
     * come back, and the sooner they all can.
     *
     * @param spanShare what to scale {@link #SILENCE_SPAN} by; above 0
     */
    public static OptionalLong afterSilence(double spanShare, long patienceNanos, RandomGenerator random) {
        long drawn = random.nextLong((long) (spanShare * SILENCE_SPAN.toNanos()));
        long near = Math.min(drawn, USUAL_PATIENCE.toNanos());
        long wait = near + (drawn - near) / FAR_SPEED;
        return wait + LAST_CALL_NANOS <= patienceNanos ? OptionalLong.of(wait) : OptionalLong.empty();
    }
}
