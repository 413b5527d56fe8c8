package dev.tallowpay.policies.rivals;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A timeout that only the caller knows of: it stops waiting, and the callee works on. All tries share one
 * timer, so that a rival does not lose a comparison to the cost of a timer for each call.
 */
final class PerTryTimeout implements Service {
    /** Every frame must carry some deadline. This one outlasts the device's tries and every fault. */
    private static final Duration NO_DEADLINE = Duration.ofMinutes(2);

    private static final Duration SWEEP = Duration.ofMillis(20);

    private final Loop loop;
    private final Duration timeout;
    private final Service wire;
    private final ArrayDeque<Try> tries = new ArrayDeque<>();

    PerTryTimeout(Loop loop, Duration timeout, Service wire) {
        this.loop = loop;
        this.timeout = timeout;
        this.wire = wire;
        loop.every(SWEEP, this::sweep);
    }

    @Override
    public void call(Call call, Consumer<Reply> done) {
        Try pending = new Try(Deadline.after(timeout, loop), done);
        tries.add(pending);
        var context = call.context().withDeadline(Deadline.after(NO_DEADLINE, loop));
        wire.call(new Call(context, call.shard(), call.body()), pending);
    }

    private void sweep() {
        long now = loop.nanos();
        while (!tries.isEmpty()
                && (tries.element().done == null || tries.element().until.expiredAt(now))) {
            tries.remove().accept(new Reply.Unknown(Cause.EXPIRED));
        }
    }

    private static final class Try implements Consumer<Reply> {
        private final Deadline until;
        private @Nullable Consumer<Reply> done;

        Try(Deadline until, Consumer<Reply> done) {
            this.until = until;
            this.done = done;
        }

        @Override
        public void accept(Reply reply) {
            Consumer<Reply> waiting = done;
            done = null;
            if (waiting != null) {
                waiting.accept(reply);
            }
        }
    }
}
