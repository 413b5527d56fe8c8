package dev.tallowpay.rpc;

import dev.tallowpay.overload.Gate;
import dev.tallowpay.overload.QueueDelayLimit;
import dev.tallowpay.overload.Swamping;
import org.jspecify.annotations.Nullable;

/** Tallowpay's overload control: a gate on every route out, and a door on the way in. One for each node. */
public final class CoordinatedPolicy implements Policy {
    /** The edge should shed first: a call that is refused further in has already waited in the queues on its way. */
    private static final int BACKSTOP_FACTOR = 2;

    private @Nullable GateMetrics metrics;
    private @Nullable Swamping swamping;

    @Override
    public Service outbound(Node node, Tier to, Flow flow, int shard, Service wire) {
        boolean backstop = flow.live() && node.self().tier() != Tier.GATEWAY;
        var target = flow.queueTarget().multipliedBy(backstop ? BACKSTOP_FACTOR : 1);
        if (swamping == null && node.self().tier() == Tier.GATEWAY) {
            swamping = new Swamping(node.loop());
        }
        var gate = new Gate(new QueueDelayLimit(target, node.loop(), swamping), node.loop());
        if (metrics == null) {
            metrics = new GateMetrics(node.metrics());
        }
        metrics.watch(to, flow, shard, gate);
        return new GatedRoute(gate, wire);
    }

    @Override
    public Service inbound(Node node, Service handler) {
        return new Door(node, handler);
    }
}
