package dev.tallowpay.store.replica;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Reply;
import java.util.function.Consumer;

/**
 * A call that the replica has taken and not yet answered. Only its fields may be read off the loop.
 *
 * @param body the call's; or, for a command that is ready, what the log will hold
 * @param bytes of the call's body, which has long left the processor's cache when this is asked
 * @param fetchesLeft how often it may still be set aside. After that the applying thread reads the table itself, so
 *     that damage is found where it can be dealt with. One that needs sealed history is refused
 */
record Request(Call call, Consumer<Reply> done, byte[] body, int bytes, int fetchesLeft) {
    /** A scan of 1,000 rows takes about seven. */
    private static final int MOST_FETCHES = 16;

    Request(Call call, Consumer<Reply> done) {
        this(call, done, call.body(), call.body().length, MOST_FETCHES);
    }

    /** One failure may be a file that was merged away. A second is more likely damage. */
    Request afterFetch(boolean failed) {
        return new Request(call, done, body, bytes, fetchesLeft - (failed ? MOST_FETCHES / 2 : 1));
    }

    Request loggedAs(byte[] command) {
        return new Request(call, done, command, bytes, fetchesLeft);
    }

    boolean expiredAt(long nanos) {
        return call.context().deadline().expiredAt(nanos);
    }

    void queued(long nanos) {
        call.context().feedback().queued(nanos);
    }
}
