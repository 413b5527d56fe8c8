package dev.tallowpay.gateway.http;

import java.util.function.Consumer;

/** What the server does with a request. */
@FunctionalInterface
public interface RequestHandler {
    /** Runs on the loop, and calls {@code respond} there exactly once: at once, or in a later turn. */
    void handle(Inbound request, Consumer<Outbound> respond);

    /** Whether requests that arrived at this time are ended without an answer. Asked at every read and accept. */
    default boolean abandons(long arrivedAt) {
        return false;
    }

    /** The answer to {@link dev.tallowpay.overload.RetryPlan#ROOM_SETTING}. */
    default boolean promiseRoom() {
        return true;
    }
}
