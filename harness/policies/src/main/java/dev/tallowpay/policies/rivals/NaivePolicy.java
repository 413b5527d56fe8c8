package dev.tallowpay.policies.rivals;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * What three teams build when each makes its own layer reliable: device, gateway and pricing each try three
 * times, so one checkout can reach the ledger 27 times. Nothing is limited and no deadline is carried.
 */
public final class NaivePolicy extends TimeoutPolicy {
    public static final int TRIES = 3;
    public static final Duration BACKOFF = Duration.ofMillis(100);

    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    @Override
    Service guard(Node node, Flow flow, Service wire) {
        Service once = timed(node.loop(), TIMEOUT, wire);
        if (node.self().tier() == Tier.LEDGER) {
            return once;
        }
        return (call, done) -> new Tries(node.loop(), once, call, done).run();
    }

    private static final class Tries implements Runnable, Consumer<Reply> {
        private final Loop loop;
        private final Service once;
        private final Call call;
        private final Consumer<Reply> done;
        private int made;
        private boolean inDoubt;

        Tries(Loop loop, Service once, Call call, Consumer<Reply> done) {
            this.loop = loop;
            this.once = once;
            this.call = call;
            this.done = done;
        }

        @Override
        public void run() {
            made++;
            once.call(call, this);
        }

        @Override
        public void accept(Reply reply) {
            inDoubt |= reply instanceof Reply.Unknown;
            if (!(reply instanceof Reply.Answer) && made < TRIES) {
                loop.after(BACKOFF, this);
            } else if (inDoubt && reply instanceof Reply.Refused refused) {
                // Naive about load, not about money: an earlier try may still take effect.
                done.accept(new Reply.Unknown(refused.cause()));
            } else {
                done.accept(reply);
            }
        }
    }
}
