package dev.tallowpay.policies.rivals;

import dev.tallowpay.domain.CreditWait;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** A gateway that books nothing: every attempt goes to the rival's guard, and hints are jittered. */
public final class OpenEdge implements Edge {
    /** With a constant second, stock clients return in waves, and use up their retries within the stall. */
    private static final int LONGEST_HINT_S = 4;

    private final Service pricing;
    private final CreditWait credits;

    public OpenEdge(Node node) {
        pricing = node.dependency(Tier.PRICING);
        credits = new CreditWait(node);
    }

    @Override
    public void submit(Attempt attempt, Consumer<Verdict> done) {
        CallContext context =
                CallContext.of(attempt.head().flow(), attempt.head().deadline(), attempt.trace());
        Consumer<Reply> end = reply -> done.accept(new Verdict(reply, hintNanos(), null));
        pricing.call(
                new Call(
                        attempt.head().number() > 1 ? context.asRetry() : context,
                        attempt.head().shard(),
                        attempt.body()),
                reply -> {
                    if (reply instanceof Reply.Answer answer && CreditWait.isNeededBy(answer)) {
                        credits.await(answer, context, end);
                    } else {
                        end.accept(reply);
                    }
                });
    }

    private static long hintNanos() {
        return Duration.ofSeconds(ThreadLocalRandom.current().nextInt(1, LONGEST_HINT_S + 1))
                .toNanos();
    }
}
