package dev.tallowpay.store.replica;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Reply;
import java.util.function.Consumer;

/** A call that the replica has taken and not yet answered. Only {@link #call} may be read off the loop. */
record Request(Call call, Consumer<Reply> done) {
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
