package dev.tallowpay.node.admin;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.DoubleSupplier;

/** The process's build, and its CPU and memory under their usual names, without the start-up time and memory that JMX costs. */
public final class ProcessMetrics {
    private static volatile Duration cpuOfRehearsal = Duration.ZERO;

    private ProcessMetrics() {}

    public static void countCpuFromNow() {
        cpuOfRehearsal = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    static void register(PrometheusRegistry registry) {
        Runtime runtime = Runtime.getRuntime();
        Info.builder()
                .name("tallowpay_build_info")
                .help("The release, and the commit or the sources that it was built from.")
                .labelNames("version")
                .register(registry)
                .setLabelValues(Build.VERSION);
        CounterWithCallback.builder()
                .name("process_cpu_seconds_total")
                .help("User and system CPU time.")
                .callback(out -> ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .ifPresent(cpu -> out.call(cpu.minus(cpuOfRehearsal).toNanos() / 1e9)))
                .register(registry);
        gauge(
                registry,
                "process_resident_memory_bytes",
                "Resident memory, shared pages included.",
                ProcessMetrics::residentBytes);
        gauge(registry, "tallowpay_heap_used_bytes", "Heap in use, garbage included.", () ->
                (double) (runtime.totalMemory() - runtime.freeMemory()));
        gauge(registry, "tallowpay_heap_limit_bytes", "The most heap that this node may use.", () ->
                (double) runtime.maxMemory());
    }

    private static void gauge(PrometheusRegistry registry, String name, String help, DoubleSupplier value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .callback(out -> out.call(value.getAsDouble()))
                .register(registry);
    }

    private static double residentBytes() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToDouble(line -> 1024 * Double.parseDouble(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
