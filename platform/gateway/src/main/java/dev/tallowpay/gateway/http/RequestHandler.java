package dev.tallowpay.gateway.http;

import java.util.function.Consumer;

/** What the server does with a request. */
@FunctionalInterface
public interface RequestHandler {
    /** Runs on the loop, and calls {@code respond} there exactly once: at once, or in a later turn. */
    void handle(Inbound request, Consumer<Outbound> respond);

    /** A caller who was busy and has fallen quiet can still be reached. */
    default void linkAlive() {}

    /** The server has closed its port, and serves what it has. */
    default void beginDraining() {}

    /** Whether the requests in some input are ended without an answer. Asked at every read and accept, and of old input for every request. */
    default boolean abandons(long waitingSince, boolean wasCutOff) {
        return false;
    }

    /** The answer to {@link dev.tallowpay.overload.RetryPlan#ROOM_SETTING}, for a caller at the address with this hash. */
    default boolean promiseRoom(long source) {
        return true;
    }
}
