package dev.tallowpay.node;

import dev.tallowpay.node.tracing.Tracing;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Policy;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Counts the calls that a node has received and answered, under whichever policy, so that it knows when it may stop. */
final class CallsInFlight implements Policy {
    /** Time for callers to hear that this node is draining, and for what they had already sent to arrive. */
    private static final Duration QUIET = Duration.ofMillis(200);

    private record Answering(CallsInFlight calls, Consumer<Reply> done) implements Consumer<Reply> {
        @Override
        public void accept(Reply reply) {
            calls.answered++;
            done.accept(reply);
        }
    }

    private final Policy policy;
    private final Tracing tracing;
    private long received;
    private long answered;

    CallsInFlight(Policy policy, Tracing tracing) {
        this.tracing = tracing;
        this.policy = policy;
    }

    /** Runs the action once every call has been answered and no new one has come for a while. */
    void whenQuiet(Loop loop, Runnable action) {
        long answeredBefore = answered;
        loop.after(QUIET, () -> {
            if (received == answeredBefore) {
                action.run();
            } else {
                whenQuiet(loop, action);
            }
        });
    }

    @Override
    public void dismissed(Flow flow) {
        policy.dismissed(flow);
    }

    @Override
    public Service inbound(Node node, Service handler) {
        Service guarded = tracing.around(policy.inbound(node, handler));
        return (call, done) -> {
            received++;
            guarded.call(call, new Answering(this, done));
        };
    }

    @Override
    public Service outbound(Node node, Tier to, Flow flow, int shard, Service wire) {
        return policy.outbound(node, to, flow, shard, wire);
    }

    @Override
    public List<Stall> stalls() {
        return policy.stalls();
    }

    @Override
    public boolean heedsSilence() {
        return policy.heedsSilence();
    }
}
