package dev.tallowpay.gateway.api;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import org.jspecify.annotations.Nullable;

/** Counts and times answers. Series are looked up once, since that costs more than updating them. */
final class ApiMetrics {
    private static final int UNROUTED = Route.ALL.length;
    private static final int STATUSES = 600;

    private final Counter responses;
    private final Histogram durations;
    private final @Nullable CounterDataPoint[] responseSeries = new CounterDataPoint[(UNROUTED + 1) * STATUSES];
    private final @Nullable DistributionDataPoint[] durationSeries = new DistributionDataPoint[UNROUTED + 1];

    ApiMetrics(PrometheusRegistry registry) {
        responses = Counter.builder()
                .name("tallowpay_http_responses_total")
                .help("Answers to attempts, by operation and HTTP status.")
                .labelNames("route", "code")
                .withoutExemplars()
                .register(registry);
        durations = Histogram.builder()
                .name("tallowpay_http_request_duration_seconds")
                .help("Time from reading a request to answering it.")
                .unit(Unit.SECONDS)
                .labelNames("route")
                .classicOnly()
                .classicUpperBounds(0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)
                .withoutExemplars()
                .register(registry);
    }

    /** For an answer that took no time of its own. */
    void count(@Nullable Route route, int status) {
        int index = indexOf(route);
        CounterDataPoint count = responseSeries[index * STATUSES + status];
        if (count == null) {
            count = responses.labelValues(labelOf(route), Integer.toString(status));
            responseSeries[index * STATUSES + status] = count;
        }
        count.inc();
    }

    void answered(@Nullable Route route, int status, long elapsedNanos) {
        count(route, status);
        int index = indexOf(route);
        DistributionDataPoint duration = durationSeries[index];
        if (duration == null) {
            duration = durations.labelValues(labelOf(route));
            durationSeries[index] = duration;
        }
        duration.observe(Unit.nanosToSeconds(elapsedNanos));
    }

    private static int indexOf(@Nullable Route route) {
        return route == null ? UNROUTED : route.ordinal();
    }

    private static String labelOf(@Nullable Route route) {
        return route == null ? "none" : route.label;
    }
}
