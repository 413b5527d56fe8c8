package dev.tallowpay.pricing;

import dev.tallowpay.domain.LentPrices;
import dev.tallowpay.domain.WantedPrices;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trace;
import java.time.Duration;

/**
 * Fills the copy of one shard's prices from another pricing node. All nodes ask the same one, so the store is
 * scanned once and not once for each of them. Nobody waits for this: while it fails, read-through fills the copy.
 */
final class Borrower {
    private static final Duration BUDGET = Duration.ofSeconds(1);
    private static final long RETRY_NANOS = Duration.ofMillis(250).toNanos();

    private final Node node;
    private final int shard;
    private final PriceCopy copy;
    private long from;
    private boolean asking;
    private long dueAt;

    Borrower(Node node, int shard, PriceCopy copy) {
        this.node = node;
        this.shard = shard;
        this.copy = copy;
        dueAt = node.loop().nanos();
    }

    /** Call at a miss, so that a node without traffic loads nothing. */
    void askIfDue() {
        if (asking
                || !copy.started()
                || copy.prefetchAfter() == null
                || node.loop().nanos() - dueAt < 0) {
            return;
        }
        asking = true;
        CallContext context = CallContext.of(Flow.PRICE_FEED, Deadline.after(BUDGET, node.loop()), Trace.NONE);
        WantedPrices wanted = copy.wanted(from);
        node.dependency(Tier.PRICING).call(new Call(context, shard, wanted.toByteArray()), this::replied);
    }

    private void replied(Reply reply) {
        asking = false;
        LentPrices lent =
                reply instanceof Reply.Answer answer ? answer.as(LentPrices.parser()) : LentPrices.getDefaultInstance();
        if (copy.keepLent(lent)) {
            from = lent.getNext();
            askIfDue();
        } else {
            dueAt = node.loop().nanos() + RETRY_NANOS;
        }
    }
}
