package dev.tallowpay.policies.rivals;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * {@link NetflixPolicy#aimd}, and a retry budget at the gateway, as a Finagle or Envoy proxy has. The gateway sends a
 * refused call again after a short, jittered wait. Those retries, and the ones that devices mark, share the budget.
 */
public final class RetryBudgetPolicy extends RivalPolicy {
    /** With two, even the last refusal is a quick one. */
    private static final int MAX_RETRIES = 2;

    private static final long BACKOFF_NANOS = Duration.ofMillis(15).toNanos();

    private final NetflixPolicy limits = NetflixPolicy.aimd();

    @Override
    Service guard(Node node, Flow flow, Service wire) {
        Service limited = limits.guard(node, flow, wire);
        return node.self().tier() == Tier.GATEWAY
                ? new Retrier(node.loop(), new WindowedBudget(node.loop()), limited)
                : limited;
    }

    private record Retrier(Loop loop, WindowedBudget budget, Service next) implements Service {
        @Override
        public void call(Call call, Consumer<Reply> done) {
            if (!call.context().retry()) {
                budget.deposit();
            } else if (!budget.tryWithdraw()) {
                done.accept(new Reply.Refused(Cause.RETRY_BUDGET));
                return;
            }
            send(call, 0, done);
        }

        private void send(Call call, int retries, Consumer<Reply> done) {
            next.call(call, reply -> {
                if (!(reply instanceof Reply.Refused) || retries == MAX_RETRIES) {
                    done.accept(reply);
                    return;
                }
                long waitNanos = ThreadLocalRandom.current().nextLong(BACKOFF_NANOS << retries);
                if (call.context().deadline().remainingNanos(loop.nanos()) > waitNanos && budget.tryWithdraw()) {
                    loop.after(Duration.ofNanos(waitNanos), () -> send(call, retries + 1, done));
                } else {
                    done.accept(reply);
                }
            });
        }
    }
}
