package dev.tallowpay.rpc;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Gate;
import dev.tallowpay.overload.QueueDelayLimit;
import dev.tallowpay.overload.StallGroup;
import dev.tallowpay.overload.Swamping;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tallowpay's overload control: a gate on every route out, and an admission filter on the way in. One for each node. */
public final class CoordinatedPolicy implements Policy {
    /** The edge should shed first: a call that is refused further in has already waited in the queues on its way. */
    private static final int BACKSTOP_FACTOR = 2;

    private @Nullable GateMetrics metrics;
    private final Map<Duration, Swamping> swampings = new HashMap<>();
    private final Map<Flow, StallGroup> stallGroups = new EnumMap<>(Flow.class);

    @Override
    public Service outbound(Node node, Tier to, Flow flow, int shard, Service wire) {
        boolean backstop = flow.live() && node.self().tier() != Tier.GATEWAY;
        var target = flow.queueTarget().multipliedBy(backstop ? BACKSTOP_FACTOR : 1);
        Swamping swamping = flow.live() && node.self().tier() == Tier.GATEWAY ? swampingOf(target, node.loop()) : null;
        var limit = new QueueDelayLimit(target, node.loop(), swamping);
        Clock clock = node.loop().roughClock();
        var gate = node.self().tier() == Tier.GATEWAY
                ? new Gate(limit, clock, stallGroups.computeIfAbsent(flow, _ -> new StallGroup(clock)))
                : new Gate(limit, clock);
        if (metrics == null) {
            metrics = new GateMetrics(node.metrics());
        }
        metrics.watch(to, flow, shard, gate);
        return new GatedRoute(gate, wire, node.self().tier() == Tier.GATEWAY);
    }

    @Override
    public void dismissed(Flow flow) {
        Swamping swamping = swampings.get(flow.queueTarget());
        if (swamping != null) {
            swamping.dismissed();
        }
    }

    @Override
    public List<Stall> stalls() {
        return metrics == null ? List.of() : metrics.stalls();
    }

    /** Flows with one target are one class. */
    private @Nullable Swamping swampingOf(Duration target, Clock clock) {
        if (swampings.isEmpty()) {
            Swamping above = null;
            for (Duration each : Flow.targetsLongestFirst()) {
                above = new Swamping(clock, above);
                swampings.put(each, above);
            }
        }
        return swampings.get(target);
    }

    @Override
    public Service inbound(Node node, Service handler) {
        return new AdmissionFilter(node, handler);
    }
}
