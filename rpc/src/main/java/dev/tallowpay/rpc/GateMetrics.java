package dev.tallowpay.rpc;

import dev.tallowpay.overload.Gate;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToDoubleFunction;

/** Shows the state of every route's gate. */
final class GateMetrics {
    private record Watched(Gate gate, String[] labels) {}

    private final List<Watched> gates = new CopyOnWriteArrayList<>();

    GateMetrics(PrometheusRegistry registry) {
        gauge(registry, "tallowpay_route_limit", "The concurrency limit of a route.", Gate::limit);
        gauge(registry, "tallowpay_route_in_flight", "The calls in flight on a route.", Gate::inFlight);
        gauge(
                registry,
                "tallowpay_route_stalled",
                "1 while a route lets only probes through.",
                gate -> gate.stalled() ? 1 : 0);
    }

    void watch(Tier to, Flow flow, int shard, Gate gate) {
        gates.add(new Watched(gate, new String[] {to.label(), flow.label(), Integer.toString(shard)}));
    }

    private void gauge(PrometheusRegistry registry, String name, String help, ToDoubleFunction<Gate> value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames("to", "flow", "shard")
                .callback(out -> gates.forEach(watched -> out.call(value.applyAsDouble(watched.gate), watched.labels)))
                .register(registry);
    }
}
