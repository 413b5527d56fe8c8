package dev.tallowpay.domain;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.wire.FieldReader;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Holds the answer to a top-up or a refund at the gateway until the shopper can spend the money, and that to a revocation until
 * its subject's shard has it.
 *
 * <p>The wait is a call of its own, in the flow of settlement and on the route to the shopper's shard. The payment's call has
 * ended by then, so a slow or stalled shopper's shard costs the operator's route neither room nor reputation.
 */
public final class CreditWait {
    private final Loop loop;
    private final Service pricing;
    private final Routing routing;

    public CreditWait(Node gateway) {
        loop = gateway.loop();
        pricing = new SecondChances(gateway.loop(), gateway.dependency(Tier.PRICING));
        routing = new Routing(gateway);
    }

    /** Whether the answer may not be given yet. */
    public static boolean isNeededBy(Reply.Answer answer) {
        return FieldReader.has(answer.body(), Response.AWAITED_FIELD_NUMBER);
    }

    /**
     * Ends, by the attempt's deadline, with an answer that may be given or with {@link Reply.Unknown}. It never refuses, since
     * the key is applied.
     */
    public void await(Reply.Answer answer, CallContext attempt, Consumer<Reply> done) {
        Response response = answer.as(Response.parser());
        if (response.getAwaited().getPayee().isEmpty()) {
            // Pricing has waited in vain. Had it said "unknown" itself, the way to this shard would look stalled.
            done.accept(new Reply.Unknown(Cause.UNAVAILABLE));
            return;
        }
        long earlyNanos = TimeUnit.MILLISECONDS.toNanos(response.getAwaited().getEarlyMs());
        if (earlyNanos <= 0) {
            ask(response, attempt, done);
        } else if (attempt.deadline().expiredAt(loop.nanos() + earlyNanos)) {
            done.accept(new Reply.Unknown(Cause.EXPIRED));
        } else {
            loop.after(Duration.ofNanos(earlyNanos), () -> ask(response, attempt, done));
        }
    }

    private void ask(Response response, CallContext attempt, Consumer<Reply> done) {
        SentCredit credit = response.getAwaited();
        Request request = Request.newBuilder()
                .setCaller(credit.getPayee())
                .setReadAccount(ReadAccount.newBuilder().setAwaited(credit))
                .build();
        Call call = new Call(
                CallContext.of(Flow.SETTLEMENT, attempt.deadline(), attempt.trace()),
                routing.shardOf(credit.getPayee()),
                request.toByteArray());
        pricing.call(call, reply -> done.accept(conclude(response, reply)));
    }

    private static Reply conclude(Response held, Reply ofWait) {
        return switch (ofWait) {
            case Reply.Answer answer
            when answer.as(Response.parser()).getCreditLost() ->
                Reply.Answer.of(
                        held.toBuilder().clearAwaited().setCreditLost(true).build());
            case Reply.Answer answer ->
                answer.as(Response.parser()).hasCreditArrived()
                        ? Reply.Answer.of(held.toBuilder().clearAwaited().build())
                        : new Reply.Unknown(Cause.UNAVAILABLE);
            case Reply.Refused(Cause cause) -> new Reply.Unknown(cause);
            case Reply.Unknown unknown -> unknown;
        };
    }
}
