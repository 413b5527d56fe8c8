package dev.tallowpay.node;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * How long the store's confirmation of a gateway's token key holds. It has no end at first. One thread changes it, and
 * any may read it. Times are those of {@link System#nanoTime}.
 */
final class TokenKeyLease {
    /** Room for a renewal that finds one group silent, both directly and through a pricing node. */
    static final Duration TERM = Duration.ofSeconds(5);

    private volatile OptionalLong endsAt = OptionalLong.empty();

    /** The reader looks at the clock, since after a pause it may run before any timer. */
    boolean holds() {
        OptionalLong end = endsAt;
        return end.isEmpty() || System.nanoTime() - end.getAsLong() < 0;
    }

    boolean isEndless() {
        return endsAt.isEmpty();
    }

    /** It counts from the question, for the answer may have waited out a pause. */
    void grant(long askedAt, boolean endless) {
        endsAt = endless ? OptionalLong.empty() : OptionalLong.of(askedAt + TERM.toNanos());
    }

    void revoke() {
        endsAt = OptionalLong.of(System.nanoTime());
    }
}
