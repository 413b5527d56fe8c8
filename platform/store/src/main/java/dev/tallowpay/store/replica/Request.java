package dev.tallowpay.store.replica;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Reply;
import java.util.function.Consumer;

/**
 * A call that the replica has taken and not yet answered. Only its fields may be read off the loop.
 *
 * @param fetchesLeft how often a read may still be set aside. After that the applying thread reads the disk itself, so
 *     that no read circles for ever, and damage is found where it can be dealt with
 */
record Request(Call call, Consumer<Reply> done, int fetchesLeft) {
    /** A scan of 1,000 rows takes about seven. */
    private static final int MOST_FETCHES = 16;

    Request(Call call, Consumer<Reply> done) {
        this(call, done, MOST_FETCHES);
    }

    /** One failure may be a file that was merged away. A second is more likely damage. */
    Request afterFetch(boolean failed) {
        return new Request(call, done, fetchesLeft - (failed ? MOST_FETCHES / 2 : 1));
    }

    int bytes() {
        return call.body().length;
    }

    boolean expiredAt(long nanos) {
        return call.context().deadline().expiredAt(nanos);
    }

    void queued(long nanos) {
        call.context().feedback().queued(nanos);
    }
}
