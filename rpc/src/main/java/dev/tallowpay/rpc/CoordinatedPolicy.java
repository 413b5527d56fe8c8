package dev.tallowpay.rpc;

import dev.tallowpay.overload.Gate;
import dev.tallowpay.overload.QueueDelayLimit;
import org.jspecify.annotations.Nullable;

/** Tallowpay's overload control: a gate on every route out, and a door on the way in. One for each node. */
public final class CoordinatedPolicy implements Policy {
    private @Nullable GateMetrics metrics;

    @Override
    public Service outbound(Node node, Tier to, Flow flow, int shard, Service wire) {
        var gate = new Gate(new QueueDelayLimit(flow.queueTarget(), node.loop()), node.loop());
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
