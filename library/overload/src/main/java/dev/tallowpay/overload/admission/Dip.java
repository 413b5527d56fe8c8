package dev.tallowpay.overload.admission;

import java.time.Duration;

/**
 * Tells a mere dip of the traffic from a cut of most callers, which leaves the same arrivals. A fall is a dip for as long as all
 * answer the {@link RollCall}. Each server speaks only for its own callers: one that doubts keeps the ceiling on for all.
 */
final class Dip {
    private static final long BETWEEN_CALLS_NANOS = Duration.ofMillis(250).toNanos();

    /** Sooner after a start or a pause, a server's sample may have only the callers whom a cut has left. */
    private static final long SAMPLED_NANOS = Duration.ofSeconds(3).toNanos();

    /** All also answer when a cut ends. It takes this long for the whole fleet's traffic to show that. */
    private static final int CONFIRMING_TICKS = 3;

    RollCall roll = RollCall.NONE;

    private long fellAt;
    private long calledAt;
    private boolean calling;
    private boolean answered;
    private int ticksSinceAnswer;
    private boolean doubted;

    /**
     * @param wokeAt when this process started, or last ended a pause
     * @param allServe whether every server is in touch and staying. The callers of any other cannot be asked.
     */
    void tick(long now, Fall fall, long wokeAt, boolean allServe) {
        if (!fall.on() || fall.beganAt() != fellAt) {
            fellAt = now;
            calledAt = now - BETWEEN_CALLS_NANOS;
            calling = false;
            answered = false;
            doubted = false;
        }
        ticksSinceAnswer = answered ? ticksSinceAnswer + 1 : 0;
        doubted |= !allServe || fellAt - wokeAt < SAMPLED_NANOS;
        if (fall.on() && !doubted && !calling && now - calledAt >= BETWEEN_CALLS_NANOS) {
            calling = true;
            calledAt = now;
            long about = fellAt;
            roll.call(about, all -> heard(about, all));
        }
    }

    private void heard(long about, boolean all) {
        if (about == fellAt) {
            calling = false;
            answered = true;
            doubted |= !all;
        }
    }

    /** Requests are being lost in a way that no roll call shows. */
    void doubt() {
        doubted = true;
    }

    boolean proven() {
        return ticksSinceAnswer >= CONFIRMING_TICKS && !doubted;
    }
}
