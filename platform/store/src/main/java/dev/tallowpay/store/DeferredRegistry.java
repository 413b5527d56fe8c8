package dev.tallowpay.store;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.List;

/** Holds the metrics of a start that may fail and be repeated. A registry takes each name only once. */
final class DeferredRegistry extends PrometheusRegistry {
    private final List<Collector> collectors = new ArrayList<>();

    @Override
    public void register(Collector collector) {
        collectors.add(collector);
    }

    void moveTo(PrometheusRegistry registry) {
        collectors.forEach(registry::register);
    }
}
