package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Flow;
import java.util.function.Consumer;

/** Decides whether an attempt goes on to the pricing tier, and when a caller without an answer may return. */
@FunctionalInterface
public interface Edge {
    /** Runs on the loop, and calls {@code done} exactly once, before the attempt's deadline. */
    void submit(Attempt attempt, Consumer<Verdict> done);

    /** Runs {@code ready} once the edge can take attempts. */
    default void whenReady(Runnable ready) {
        ready.run();
    }

    /** Hears that a caller who has fallen quiet can still be reached. */
    default void linkAlive() {}

    /** Whether a device that met silence may come back now. It asks below HTTP, and sends nothing if not. */
    default boolean promiseRoom(long source) {
        return true;
    }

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
    default boolean dismisses(Flow flow, long arrivedAt, Deadline deadline) {
        return false;
    }

    /** Counts an attempt that was refused unread without asking, because it came with one that {@link #dismisses} did. */
    default void alsoDismissed(Flow flow) {}

    /**
     * Asked next, so that a refusal which no body could change does not cost the parsing of one.
     *
     * @return whether the attempt was refused; if so {@code done} has been called, and the attempt is not submitted
     */
    default boolean turnAway(Head head, Consumer<Verdict> done) {
        return false;
    }
}
