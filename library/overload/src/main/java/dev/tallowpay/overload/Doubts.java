package dev.tallowpay.overload;

import java.util.OptionalLong;

/**
 * Tells a close whose caller may not know its key's fate from one whose key was only refused. The first is promised an answer
 * soon after a fault, and the spare could not give that to a whole stall's callers. Not thread-safe.
 */
final class Doubts {
    private final RefusedKeys refused;

    /** Doubts are kept among the refusals, and so reach the same servers. */
    Doubts(RefusedKeys refused) {
        this.refused = refused;
    }

    /** The caller of this write may have been left without a definite answer. */
    void note(Arrival write, boolean trusted) {
        refused.add(markOf(write.intention()), OptionalLong.empty(), trusted);
    }

    /** Whether it is a close, of a key that is not known to have been refused and no more. */
    boolean urgent(Arrival attempt) {
        long write = ~attempt.intention();
        return attempt.endsDoubt() && (!refused.contains(write) || refused.contains(markOf(write)));
    }

    private static long markOf(long intention) {
        return Long.reverse(intention);
    }
}
