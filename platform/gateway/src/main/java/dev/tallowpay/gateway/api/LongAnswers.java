package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The long answers that are on their way to one helper loop. Admission is done with them and no connection has them yet,
 * and wording one takes longer than receiving it. So beyond a share of the heap, a read is refused in their place.
 */
final class LongAnswers {
    private static final int LEAST_BYTES = 4 << 10;
    private static final long ROOM_BYTES = Runtime.getRuntime().maxMemory() / 48;
    private static final Verdict NO_ROOM =
            new Verdict(new Reply.Refused(Cause.OVERLOADED), TimeUnit.SECONDS.toNanos(1), null);

    private final AtomicLong onTheirWay = new AtomicLong();
    private final Executor helper;

    LongAnswers(Executor helper) {
        this.helper = helper;
    }

    /** Or 0, if it is short. */
    static int bytesOf(Verdict verdict) {
        return verdict.reply() instanceof Reply.Answer(byte[] body) && body.length >= LEAST_BYTES ? body.length : 0;
    }

    /** Call on the node's loop. A write's answer is never refused, since it has taken effect. */
    void deliver(Verdict verdict, boolean ofAWrite, Consumer<Verdict> done) {
        if (!ofAWrite && onTheirWay.get() > ROOM_BYTES) {
            helper.execute(() -> done.accept(NO_ROOM));
            return;
        }
        int bytes = bytesOf(verdict);
        onTheirWay.addAndGet(bytes);
        helper.execute(() -> {
            onTheirWay.addAndGet(-bytes);
            done.accept(verdict);
        });
    }
}
