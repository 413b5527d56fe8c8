package dev.tallowpay.gateway.http;

import java.util.function.Consumer;

/** The protocol that a {@link Connection} speaks. */
interface Session {
    /** Bytes have come from the socket, and are about to be decoded. */
    void onInput(int bytes);

    /** The last chance to write what has gathered in this turn. */
    default void beforeFlush() {}

    /** The socket has been closed, which the pipeline hears only after whatever else this turn has to do. */
    default void discardAnswers() {}

    /** Gives up on requests that began in or before this sweep and are still incomplete. */
    void abandonRequestsFrom(long sweep);

    /** Visits the requests that have come whole and are not yet answered. */
    void forEachOpenRequest(Consumer<Cancellation> action);

    /** Sends a few bytes that make no difference to a caller who reads them. */
    void knock();

    /** Whether the caller has asked for news of another gateway. */
    default boolean standsBy() {
        return false;
    }

    /** Tells such a caller if that gateway has become unfit, or fit again, and returns whether it did. */
    default boolean tellNews() {
        return false;
    }

    /** Asks the caller to send no more requests here, and serves those that are on their way. */
    void announceClose();

    /** Closes as soon as the requests already begun are answered. */
    void closeWhenAnswered();
}
