package dev.tallowpay.rpc;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** Counters for a node's hot paths, which cannot afford to sample exemplars. */
public final class Counters {
    private Counters() {}

    public static Counter register(PrometheusRegistry registry, String name, String help, String... labels) {
        return Counter.builder()
                .name(name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }
}
