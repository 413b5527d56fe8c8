package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.health.FleetView;
import java.util.function.Consumer;

/** What one of the server's loops does with a request. */
@FunctionalInterface
public interface RequestHandler {
    /** Runs on the loop, and calls {@code respond} there exactly once: at once, or in a later turn. */
    void handle(Inbound request, Consumer<Outbound> respond);

    /** Takes the requests that it has been given as far as they can go now, which it would otherwise do by the turn's end. */
    default void hurry() {}

    /** A caller who was busy and has fallen quiet can still be reached. */
    default void linkAlive(long at) {}

    /** Whether a crowd has made it shed requests since it was last asked. This alone is called on the node's loop. */
    default boolean hasShed() {
        return false;
    }

    /** What callers are told of this gateway and the others. */
    default FleetView fleet() {
        return FleetView.ALONE;
    }

    /** The server has closed its port, and serves what it has. */
    default void beginDraining() {}

    /** Whether the requests in some input are ended without an answer. Asked at every read and accept, and of old input for every request. */
    default boolean abandons(long waitingSince, boolean wasCutOff) {
        return false;
    }

    /** The answer to {@link dev.tallowpay.overload.RetryPlan#ROOM_SETTING}, for a caller at the address with this hash. */
    default void promiseRoom(long source, Consumer<Boolean> answer) {
        answer.accept(true);
    }

    /** Whether a request is handled although its input is abandoned. Only its headers are known. */
    default boolean spares(Inbound request) {
        return false;
    }

    /** Hears of a request that is ended without an answer. Only its headers are known. */
    default void abandoned(Inbound request) {}

    /** Whether a request would be refused unread because its time is up. Only its headers are known. */
    default boolean refusesAsExpired(Inbound request) {
        return false;
    }

    /** The caller of a request has hung up. The handler passes that on, on the thread of whoever listens. */
    default void cancel(Cancellation cancellation) {
        cancellation.cancel();
    }

    /** The same for a caller who has closed its half of the connection. */
    default void endInput(Cancellation cancellation) {
        cancellation.endInput();
    }
}
