package dev.tallowpay.rpc;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToDoubleFunction;

/** Gauges that are read, at each scrape, from every one of a growing set of objects. */
public final class GaugeTable<T> {
    private record Row<T>(T source, List<String> labels) {}

    private final PrometheusRegistry registry;
    private final String[] labelNames;
    private final List<Row<T>> rows = new CopyOnWriteArrayList<>();

    public GaugeTable(PrometheusRegistry registry, String... labelNames) {
        this.registry = registry;
        this.labelNames = labelNames;
    }

    public void gauge(String name, String help, ToDoubleFunction<T> value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames(labelNames)
                .callback(out -> rows.forEach(
                        row -> out.call(value.applyAsDouble(row.source), row.labels.toArray(String[]::new))))
                .register(registry);
    }

    public void watch(T source, String... labels) {
        rows.add(new Row<>(source, List.of(labels)));
    }
}
