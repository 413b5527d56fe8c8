package dev.tallowpay.store.replica;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Feedback;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.state.Prepared;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A call that the replica has taken and not yet answered. Only its fields may be read off the loop. It has copies of what
 * each round asks of the call, whose objects have left the processor's cache by then.
 */
final class Request {
    /** A scan of 1,000 rows takes about seven. */
    private static final int MOST_FETCHES = 16;

    private final Call call;
    private final Consumer<Reply> done;
    private final CallContext context;
    private final Feedback feedback;
    private final long deadlineNanos;
    private final int tokenKey;
    private final int bytes;
    private final int fetchesLeft;
    private Prepared.@Nullable Ready ready;

    Request(Call call, Consumer<Reply> done) {
        this(call, done, MOST_FETCHES);
    }

    private Request(Call call, Consumer<Reply> done, int fetchesLeft) {
        this.call = call;
        this.done = done;
        this.fetchesLeft = fetchesLeft;
        context = call.context();
        feedback = context.feedback();
        deadlineNanos = context.deadline().nanos();
        tokenKey = context.tokenKey();
        bytes = call.body().length;
    }

    /** One failure may be a file that was merged away. A second is more likely damage. */
    Request afterFetch(boolean failed) {
        return new Request(call, done, fetchesLeft - (failed ? MOST_FETCHES / 2 : 1));
    }

    /**
     * How often it may still be set aside. After that the applying thread reads the table itself, so that damage is found
     * where it can be dealt with. One that needs sealed history is refused.
     */
    int fetchesLeft() {
        return fetchesLeft;
    }

    Call call() {
        return call;
    }

    Consumer<Reply> done() {
        return done;
    }

    CallContext context() {
        return context;
    }

    byte[] body() {
        return call.body();
    }

    void logAs(Prepared.Ready command) {
        ready = command;
    }

    /** Only after {@link #logAs}. */
    Prepared.Ready ready() {
        return requireNonNull(ready);
    }

    /** Of the call's body. */
    int bytes() {
        return bytes;
    }

    int tokenKey() {
        return tokenKey;
    }

    long deadlineNanos() {
        return deadlineNanos;
    }

    boolean expiredAt(long nanos) {
        return nanos - deadlineNanos >= 0;
    }

    void queued(long nanos) {
        feedback.queued(nanos);
    }
}
