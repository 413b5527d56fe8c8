package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.callers.Quotas;
import dev.tallowpay.gateway.health.Health;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Decides whether an attempt goes on to the pricing tier, and when a caller without an answer may return. */
@FunctionalInterface
public interface Edge {
    /** Runs on the loop, and calls {@code done} exactly once, before the attempt's deadline. */
    void submit(Attempt attempt, Consumer<Verdict> done);

    /** Runs {@code ready} once the edge can take attempts. */
    default void whenReady(Runnable ready) {
        ready.run();
    }

    /** An edge that exchanges reports with the other gateways passes them all through this. */
    default void reportTo(Health health) {}

    /** An edge that hears from the other gateways keeps these in step with theirs. */
    default void share(Quotas quotas) {}

    /** Callers' connections and waiting requests share the heap. */
    default void leaveRoomFor(IntSupplier connections) {}

    /** The flows that are under a ceiling, and why. */
    default Map<Flow, String> ceilings() {
        return Map.of();
    }

    /** Hears that the gateway is about to close its port for good. */
    default void leaving() {}

    /** Hears that a caller who has fallen quiet can still be reached. */
    default void linkAlive(long at) {}

    /** Whether a device that met silence may come back now. It asks below HTTP, and sends nothing if not. */
    default boolean promiseRoom(long source) {
        return true;
    }

    /** For one of the loops that serve sockets. This alone is called on that loop, and not on the node's. */
    default Triage triage(Loop loop) {
        return Triage.NONE;
    }

    /**
     * Counts attempts that were refused unread: as {@code EXPIRED} if they were late, as {@code UNFAIR} if they came in a crowd,
     * and as {@code OVERLOADED} if reading them would have been in vain.
     */
    default void dismissed(Flow flow, long arrivedAt, Cause cause, int attempts) {}

    /**
     * Hears of an attempt that is refused because its token cannot be checked for so long, and may give it a ticket.
     *
     * @param claimed as if the token were good; null if it was not read
     */
    default Optional<Hint> unchecked(@Nullable Head claimed, long waitNanos) {
        return Optional.empty();
    }

    /** Hears of a marked request that waited through a pause, and was ended without an answer. */
    default void abandoned(Flow flow, long arrivedAt) {}

    /**
     * Asked before {@link #submit} where that is cheap, so that a refusal which no body could change does not cost the parsing of one.
     *
     * @return whether the attempt was refused; if so {@code done} has been called, and the attempt is not submitted
     */
    default boolean turnAway(Head head, Consumer<Verdict> done) {
        return false;
    }
}
