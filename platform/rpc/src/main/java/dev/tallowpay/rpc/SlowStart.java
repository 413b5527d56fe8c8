package dev.tallowpay.rpc;

import java.time.Duration;

/**
 * How many calls a peer that has yet to prove itself is trusted with at once. Its code and its caches may be cold, and a score would
 * show that only after a crowd of calls had waited there. So it starts with one, and earns more by answering promptly.
 */
final class SlowStart {
    /** Under the queueing that a gateway allows for payments, so a cold peer does not get others' calls refused. */
    private static final long PROMPT_NANOS = Duration.ofMillis(30).toNanos();

    private static final int ANSWERS_PER_CALL = 8;
    private static final int ANSWERS_TO_PASS = 1024;

    private static final long NEW_NANOS = Duration.ofSeconds(30).toNanos();

    private final long began;
    private int promptAnswers;

    SlowStart(long now) {
        began = now;
    }

    /** @param excessNanos how much longer than usual the answer took */
    void answered(long excessNanos) {
        if (promptAnswers < ANSWERS_TO_PASS) {
            promptAnswers = excessNanos <= PROMPT_NANOS ? promptAnswers + 1 : promptAnswers / 2;
        }
    }

    boolean allowsAnother(int inFlight) {
        return promptAnswers == ANSWERS_TO_PASS || inFlight <= promptAnswers / ANSWERS_PER_CALL;
    }

    /** After this a peer gets the calls of its own subset, however it has answered. Others' it must still earn. */
    boolean isNew(long now) {
        return now - began < NEW_NANOS;
    }
}
