package dev.tallowpay.gateway.api;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts and times answers. Each loop adds to plain arrays of its own, and a scrape sums them, perhaps a moment late. */
public final class ApiMetrics {
    private static final String RESPONSES = "tallowpay_http_responses";
    private static final String DURATIONS = "tallowpay_http_request_duration_seconds";
    private static final int UNROUTED = Route.ALL.length;
    private static final int STATUSES = 600;
    private static final double[] BOUNDS_SECONDS = {
        0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10, Double.POSITIVE_INFINITY
    };

    /** One loop's share. */
    static final class Tally {
        private final long[][] responses = new long[UNROUTED + 1][STATUSES];
        private final long[][] durations = new long[UNROUTED + 1][BOUNDS_SECONDS.length];
        private final long[] totalMicros = new long[UNROUTED + 1];

        /** For an answer that took no time of its own. */
        void count(@Nullable Route route, int status) {
            count(route, status, 1);
        }

        void count(@Nullable Route route, int status, int answers) {
            responses[indexOf(route)][status] += answers;
        }

        void answered(@Nullable Route route, int status, long elapsedNanos) {
            count(route, status);
            int bucket = 0;
            while (elapsedNanos * 1e-9 > BOUNDS_SECONDS[bucket]) {
                bucket++;
            }
            durations[indexOf(route)][bucket]++;
            totalMicros[indexOf(route)] += elapsedNanos / 1_000;
        }
    }

    /** One without a name is collected even by a scrape of other metrics, and the loop makes such scrapes. */
    private record Named(String name, Supplier<MetricSnapshot> figures) implements Collector {
        @Override
        public MetricSnapshot collect() {
            return figures.get();
        }

        @Override
        public String getPrometheusName() {
            return name;
        }
    }

    private final List<Tally> tallies = new CopyOnWriteArrayList<>();

    public ApiMetrics(PrometheusRegistry registry) {
        registry.register(new Named(RESPONSES, this::responses));
        registry.register(new Named(DURATIONS, this::durations));
    }

    Tally newTally() {
        Tally tally = new Tally();
        tallies.add(tally);
        return tally;
    }

    private CounterSnapshot responses() {
        var snapshot =
                CounterSnapshot.builder().name(RESPONSES).help("Answers to attempts, by operation and HTTP status.");
        IntStream.rangeClosed(0, UNROUTED)
                .forEach(route -> IntStream.range(0, STATUSES).forEach(status -> {
                    long count = sum(tally -> tally.responses[route][status]);
                    if (count > 0) {
                        snapshot.dataPoint(CounterDataPointSnapshot.builder()
                                .labels(labelsOf(route).add("code", Integer.toString(status)))
                                .value((double) count)
                                .build());
                    }
                }));
        return snapshot.build();
    }

    private HistogramSnapshot durations() {
        var snapshot = HistogramSnapshot.builder()
                .name(DURATIONS)
                .help("Time from reading a request to answering it.")
                .unit(Unit.SECONDS);
        IntStream.rangeClosed(0, UNROUTED).forEach(route -> {
            long[] counts = new long[BOUNDS_SECONDS.length];
            Arrays.setAll(counts, bucket -> sum(tally -> tally.durations[route][bucket]));
            if (Arrays.stream(counts).sum() > 0) {
                snapshot.dataPoint(HistogramDataPointSnapshot.builder()
                        .labels(labelsOf(route))
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, counts))
                        .sum(sum(tally -> tally.totalMicros[route]) / 1e6)
                        .build());
            }
        });
        return snapshot.build();
    }

    private long sum(ToLongFunction<Tally> figure) {
        long sum = 0;
        for (Tally tally : tallies) {
            sum += figure.applyAsLong(tally);
        }
        return sum;
    }

    private static int indexOf(@Nullable Route route) {
        return route == null ? UNROUTED : route.ordinal();
    }

    private static Labels labelsOf(int route) {
        return Labels.of("route", route == UNROUTED ? "none" : Route.ALL[route].label);
    }
}
