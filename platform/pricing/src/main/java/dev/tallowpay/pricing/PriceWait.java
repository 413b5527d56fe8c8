package dev.tallowpay.pricing;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Response;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Trickle;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.RetryRoom;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Where attempts wait for the prices of another shard than their caller's. To the caller, the answer that there are none is a
 * refusal, so it is given early or not at all. Once it would be late, the attempt has been accepted: it begins again from time
 * to time, until it finds prices or its deadline passes. A write then calls its shard a second time, which is paid for as a retry.
 */
final class PriceWait {
    private static final Duration RECHECK = Duration.ofMillis(100);

    /** Bounds the memory. Further attempts are refused late. */
    private static final int MOST_WAITING = 2000;

    /** Second calls that all pricing nodes together may make at once, and again each minute. They fit beside a pending queue's. */
    private static final double FEW = 24;

    private final Loop loop;
    private final Trickle few;
    private final Consumer<Exchange> handler;
    private int waiting;

    PriceWait(Loop loop, int pricingNodes, Consumer<Exchange> handler) {
        this.loop = loop;
        double ownPart = Math.max(1, FEW / Math.max(1, pricingNodes));
        this.few = new Trickle(ownPart / 60, ownPart, loop.nanos());
        this.handler = handler;
    }

    long now() {
        return loop.roughClock().nanos();
    }

    /**
     * For an attempt that has found no prices.
     *
     * @param askedAt when it began to look for them
     * @param reject answers with {@link Lookup.Failed#ELSEWHERE}, unless the attempt's key has a result. It is run once at most.
     */
    void missed(Exchange exchange, long askedAt, Consumer<Exchange> reject) {
        if (exchange.done() instanceof Waiter waiter) {
            waiter.pause();
            return;
        }
        // A caller who can wait at the gateway lets any refusal come late, but this one would not make it wait there.
        Deadline refuseBy = exchange.call().context().refuseBy().earlierOf(CallContext.refuseByFor(askedAt));
        reject.accept(exchange.with(exchange.call(), reply -> {
            if (saysNoPrices(reply) && refuseBy.expiredAt(loop.nanos()) && waiting < MOST_WAITING) {
                new Waiter(exchange, refuseBy).pause();
            } else {
                exchange.done().accept(reply);
            }
        }));
    }

    /** For a write whose look-up has ended. If true it must do nothing now, and begins again when its second call is paid for. */
    static boolean defers(Exchange write, Lookup lookup) {
        return write.done() instanceof Waiter waiter && !(lookup instanceof Lookup.Failed) && waiter.awaitsRoom();
    }

    private static boolean saysNoPrices(Reply reply) {
        return reply instanceof Reply.Answer answer
                && answer.as(Response.parser()).getRejection().getReason() == Lookup.Failed.ELSEWHERE.getReason();
    }

    /** An attempt that is known to have done nothing so far. It takes the reply of its next try. */
    private final class Waiter implements Consumer<Reply> {
        private final Exchange first;
        private final Call again;
        private boolean paid;

        /** It goes on as a retry, so that the tiers below count it within the room for those, and do not refuse it. */
        Waiter(Exchange first, Deadline refuseBy) {
            this.first = first;
            Call call = first.call();
            this.again = new Call(call.context().withRefuseBy(refuseBy).asRetry(), call.shard(), call.body());
            waiting++;
        }

        void pause() {
            // Room that was saved up through a stall would all be spent at its end.
            paid = false;
            loop.after(RECHECK, this::begin);
        }

        boolean awaitsRoom() {
            if (paid || !(first.done() instanceof RetryRoom room) || few.tryTake(now())) {
                return false;
            }
            paid = true;
            if (!room.awaitTurn(this::begin)) {
                accept(new Reply.Refused(Cause.RETRY_BUDGET));
            }
            return true;
        }

        private void begin() {
            if (again.context().deadline().expiredAt(loop.nanos())) {
                accept(new Reply.Refused(Cause.EXPIRED));
            } else {
                handler.accept(first.with(again, this));
            }
        }

        @Override
        public void accept(Reply reply) {
            waiting--;
            first.done().accept(reply);
        }
    }
}
