package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.admission.Attempt;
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
 * So is a new request, such as an offer, that would keep its long body until the helper has time for its answer.
 */
final class LongAnswers {
    private static final int LEAST_BYTES = 4 << 10;
    private static final long ROOM_BYTES = Runtime.getRuntime().maxMemory() / 48;
    static final Verdict NO_ROOM = new Verdict(new Reply.Refused(Cause.OVERLOADED), TimeUnit.SECONDS.toNanos(1), null);

    private final AtomicLong onTheirWay = new AtomicLong();
    private final Executor helper;

    LongAnswers(Executor helper) {
        this.helper = helper;
    }

    /** Or 0, if it is short. */
    static int bytesOf(Verdict verdict) {
        return verdict.reply() instanceof Reply.Answer(byte[] body) && body.length >= LEAST_BYTES ? body.length : 0;
    }

    /** What stays until the attempt's answer is worded, whatever that is. Or 0, if it is little. */
    static int bytesKeptFor(Attempt attempt) {
        return attempt.keptBytes() > 0 && attempt.body().length >= LEAST_BYTES
                ? attempt.keptBytes() + attempt.body().length
                : 0;
    }

    boolean isFull() {
        return onTheirWay.get() > ROOM_BYTES;
    }

    /** Call on the node's loop. A write's answer is never refused, since it has taken effect. */
    void deliver(Verdict heard, boolean ofAWrite, int keptBytes, Consumer<Verdict> done) {
        Verdict verdict = !ofAWrite && bytesOf(heard) > 0 && isFull() ? NO_ROOM : heard;
        int bytes = bytesOf(verdict) + keptBytes;
        onTheirWay.addAndGet(bytes);
        helper.execute(() -> {
            onTheirWay.addAndGet(-bytes);
            done.accept(verdict);
        });
    }
}
