package dev.tallowpay.node.admin;

import dev.tallowpay.node.config.NodeConfig;
import dev.tallowpay.node.tls.CertificateWatch;
import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.CpuTimes;
import dev.tallowpay.rpc.LinkPort;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a process says of itself. Readiness never depends on a dependency or on load: a supervisor that restarted nodes
 * for those would turn a stall elsewhere into a cold start here.
 */
public final class Health {
    public static final String CLOCK_FACT = "clock_ms";

    private final String name;
    private final String address;
    private final PrometheusRegistry metrics;
    private final CertificateWatch certificates;
    private final BooleanSupplier started;
    private final Supplier<Map<String, Object>> more;
    private final String folder = FolderMark.of(Path.of("."));
    private boolean draining;
    private @Nullable Thread renewing;

    /** The suppliers are asked on the loop. */
    public Health(
            String name,
            String address,
            PrometheusRegistry metrics,
            CertificateWatch certificates,
            BooleanSupplier started,
            Supplier<Map<String, Object>> more) {
        this.name = name;
        this.address = address;
        this.metrics = metrics;
        this.certificates = certificates;
        this.started = started;
        this.more = more;
        certificates.register(metrics);

        ProcessMetrics.register(metrics);
        gauge("tallowpay_node_ready", "1 if this node has started and is not draining.", this::ready);
    }

    public static InetSocketAddress adminAddress(NodeConfig config, int port) {
        return new InetSocketAddress(config.publicAdmin() ? config.link().address() : "127.0.0.1", port);
    }

    public Health gauge(String metric, String help, BooleanSupplier holds) {
        GaugeWithCallback.builder()
                .name(metric)
                .help(help)
                .callback(out -> out.call(holds.getAsBoolean() ? 1 : 0))
                .register(metrics);
        return this;
    }

    /** Opens the admin port and returns its address, and adds {@code status} to the console. Not for the loop. */
    public InetSocketAddress serve(LinkPort port, InetSocketAddress admin, Console console) throws IOException {
        if (certificates.links() != null) {
            certificates.renew();
            port.loop().execute(() -> port.loop().every(CertificateWatch.PERIOD, this::renewCertificates));
        }
        port.onCommand(words -> words.getFirst().equals("status")
                ? CompletableFuture.completedFuture(JsonLine.of(status()))
                : console.answer(words));
        return AdminPort.open(port.loop().netty(), metrics, this, admin);
    }

    /** Off the loop, and one at a time, since the files may be on a disk that hangs. */
    private void renewCertificates() {
        if (renewing == null || !renewing.isAlive()) {
            renewing = Thread.ofPlatform().name("certificates").daemon().start(certificates::renew);
        }
    }

    public void beginDraining() {
        draining = true;
    }

    public boolean ready() {
        return !draining && started.getAsBoolean();
    }

    String state() {
        if (draining) {
            return "draining";
        }
        return ready() ? "ready" : "starting";
    }

    Map<String, Object> status() {
        Map<String, Object> facts = new LinkedHashMap<>();
        facts.put("name", name);
        facts.put("pid", ProcessHandle.current().pid());
        facts.put(FolderMark.FACT, folder);
        facts.put("address", address);
        facts.put("state", state());
        facts.put("build", Build.VERSION);
        facts.put(CLOCK_FACT, System.currentTimeMillis());
        facts.putAll(certificates.facts());
        more.get().forEach(facts::putIfAbsent);
        cpuTotals().ifPresent(totals -> facts.put("cpu", totals));
        return facts;
    }

    /** Empty while the process can open no file, which is when its other facts matter most. */
    private static Optional<Map<String, Long>> cpuTotals() {
        try {
            CpuTimes times = CpuTimes.read(System.nanoTime());
            return Optional.of(
                    Map.of("at_ns", times.atNanos(), "loop_ns", times.wantedNanos(), "idle_ns", times.idleNanos()));
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
