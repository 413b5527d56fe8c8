package dev.tallowpay.policies.broken;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Breaks {@code amplification}: below the gate, where no budget sees it, a ledger call without an answer
 * is sent again every few milliseconds, as a proxy with a short timeout would.
 */
public final class InnerRetry extends ProductWithAFlaw {
    private static final Duration FIRST_WAIT = Duration.ofMillis(200);
    private static final Duration LATER_WAITS = Duration.ofMillis(20);

    @Override
    public Service outbound(Node node, Tier to, Flow flow, int shard, Service wire) {
        Service resending = (call, done) -> new Copies(node.loop(), wire, call, done).send(FIRST_WAIT);
        return super.outbound(node, to, flow, shard, to == Tier.LEDGER ? resending : wire);
    }

    @Override
    public boolean heedsSilence() {
        return false;
    }

    private static final class Copies {
        private final Loop loop;
        private final Service wire;
        private final Call call;
        private final Consumer<Reply> done;
        private int sent;
        private boolean ended;

        Copies(Loop loop, Service wire, Call call, Consumer<Reply> done) {
            this.loop = loop;
            this.wire = wire;
            this.call = call;
            this.done = done;
        }

        void send(Duration wait) {
            if (!ended) {
                sent++;
                wire.call(call, this::end);
                loop.after(wait, () -> send(LATER_WAITS));
            }
        }

        private void end(Reply reply) {
            if (!ended) {
                ended = true;
                // One copy's refusal says nothing of the others.
                done.accept(sent > 1 && reply instanceof Reply.Refused ? new Reply.Unknown(Cause.EXPIRED) : reply);
            }
        }
    }
}
