package dev.tallowpay.gateway.http;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import java.util.function.IntSupplier;

/** What all of a server's loops count. */
final class HttpMetrics {
    private final Counter dropped;
    private final Counter abandoned;

    HttpMetrics(PrometheusRegistry registry, IntSupplier connections, IntSupplier threads) {
        gauge(registry, "tallowpay_http_connections", "Open connections from callers.", connections);
        gauge(
                registry,
                "tallowpay_http_io_threads",
                "Threads that serve callers in place of the node's loop.",
                threads);
        this.dropped = Counter.builder()
                .name("tallowpay_http_connections_dropped_total")
                .help("Connections that the gateway closed to keep within a limit.")
                .labelNames("cause")
                .register(registry);
        this.abandoned = Counter.builder()
                .name("tallowpay_http_requests_abandoned_total")
                .help("Requests that waited through a pause of the gateway, and were too many to answer in time.")
                .register(registry);
    }

    void dropped(Connections.Drop cause) {
        dropped.labelValues(cause.name().toLowerCase(Locale.ROOT)).inc();
    }

    void abandoned() {
        abandoned.inc();
    }

    private static void gauge(PrometheusRegistry registry, String name, String help, IntSupplier value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .callback(out -> out.call(value.getAsInt()))
                .register(registry);
    }
}
