package dev.tallowpay.rpc;

import dev.tallowpay.overload.Gate;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Shows the state of every route's gate. */
final class GateMetrics {
    private final GaugeTable<Gate> gates;
    private final Map<Gate, Policy.Stall> routes = new ConcurrentHashMap<>();

    GateMetrics(PrometheusRegistry registry) {
        gates = new GaugeTable<>(registry, "to", "flow", "shard");
        gates.gauge("tallowpay_route_limit", "The concurrency limit of a route.", Gate::limit);
        gates.gauge("tallowpay_route_in_flight", "The calls in flight on a route.", Gate::inFlight);
        gates.gauge(
                "tallowpay_route_stalled", "1 while a route lets only probes through.", gate -> gate.stalled() ? 1 : 0);
    }

    void watch(Tier to, Flow flow, int shard, Gate gate) {
        gates.watch(gate, to.label(), flow.label(), Integer.toString(shard));
        routes.put(gate, new Policy.Stall(to, flow, shard));
    }

    List<Policy.Stall> stalls() {
        return routes.entrySet().stream()
                .filter(route -> route.getKey().stalled())
                .map(Map.Entry::getValue)
                .toList();
    }
}
