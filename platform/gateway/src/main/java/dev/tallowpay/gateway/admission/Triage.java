package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Deadline;

/** Decides which requests a loop that has fallen behind does not read. Each loop that serves sockets has its own. */
public interface Triage {
    /** Everything is read. */
    Triage NONE = new Triage() {};

    /**
     * Asked at every read and accept, and of old input again before each request is decoded.
     *
     * @param waitingSince the earliest moment from which the input could have waited for this process
     * @param wasCutOff whether it piled up at the caller before that, while the link was cut
     * @return whether its requests get no answer at all
     */
    default boolean abandons(long waitingSince, boolean wasCutOff) {
        return false;
    }

    /**
     * Asked first of an attempt whose caller marks its retries, and so need not be remembered.
     *
     * @return whether the attempt is refused unread: not authenticated, not booked, and not submitted
     */
    default boolean dismisses(long arrivedAt, Deadline deadline) {
        return false;
    }

    /** Hears how an attempt that was read has ended. */
    default void heard(Verdict verdict) {}

    /** Whether a request that would be abandoned or dismissed is read after all, since its caller can wait in the queue. */
    default boolean spares(Deadline deadline) {
        return false;
    }
}
