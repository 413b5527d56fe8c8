package dev.tallowpay.policies.rivals;

import dev.tallowpay.policies.record.LimitSampler;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Policy;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntSupplier;

/**
 * What all rivals share. Each guards every route of live traffic separately, as the product does, so that a
 * slow shard or flow trips nothing else. Settlement and the price feed go unguarded.
 */
public abstract class RivalPolicy implements Policy {
    private final Map<Flow, List<IntSupplier>> limits = new ConcurrentHashMap<>();

    /** Wraps the wire of one route. */
    abstract Service guard(Node node, Flow flow, Service wire);

    @Override
    public final Service outbound(Node node, Tier to, Flow flow, int shard, Service wire) {
        return flow.live() ? guard(node, flow, wire) : wire;
    }

    /** Adds a route's limit to the metric under which the product shows its own. */
    final void showLimit(Node node, Flow flow, IntSupplier limit) {
        if (limits.isEmpty()) {
            GaugeWithCallback.builder()
                    .name(LimitSampler.METRIC)
                    .labelNames("flow")
                    .callback(out -> limits.forEach((shown, routes) -> out.call(
                            routes.stream().mapToInt(IntSupplier::getAsInt).sum(), shown.label())))
                    .register(node.metrics());
        }
        limits.computeIfAbsent(flow, _ -> new CopyOnWriteArrayList<>()).add(limit);
    }

    /** Drops expired calls, and nothing else. */
    @Override
    public Service inbound(Node node, Service handler) {
        return (call, done) -> {
            long now = node.loop().nanos();
            if (call.context().deadline().expiredAt(now)) {
                done.accept(new Reply.Refused(Cause.EXPIRED));
            } else {
                node.observer().started(WorkObserver.Work.HANDLER, call.context(), now);
                handler.call(call, done);
            }
        };
    }
}
