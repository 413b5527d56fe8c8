package dev.tallowpay.node.tls;

import dev.tallowpay.node.KeyFiles;
import dev.tallowpay.node.NodeConfig;
import dev.tallowpay.rpc.Tier;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The certificates that a node has loaded. It does not start with one that no peer would accept. One that runs out later is
 * reported, and the node serves on: its open connections still work, and a restart would not mend it.
 */
public final class CertificateWatch {
    private static final Duration NOTICE = Duration.ofDays(14);

    private final Map<String, CertificateFile> byUse = new LinkedHashMap<>();
    private final InstantSource clock;
    private Map<String, String> logged = Map.of();

    public CertificateWatch(NodeConfig.@Nullable Tls tls, Tier tier, InstantSource clock) throws IOException {
        this.clock = clock;
        if (tls != null) {
            byUse.put("authority", CertificateFile.read(tls.authority()));
            addWithKey("link", tls.link());
            if (tier == Tier.GATEWAY) {
                addWithKey("gateway", tls.gateway());
            }
        }
        for (CertificateFile file : byUse.values()) {
            file.requireValidAt(clock.instant());
        }
    }

    private void addWithKey(String use, KeyFiles files) throws IOException {
        CertificateFile file = CertificateFile.read(files.certificate());
        file.requireKey(files.key());
        byUse.put(use, file);
    }

    public void register(PrometheusRegistry metrics) {
        Gauge expiry = Gauge.builder()
                .name("tallowpay_certificate_expiry_timestamp_seconds")
                .help("When a certificate that this node has loaded expires.")
                .labelNames("certificate")
                .register(metrics);
        byUse.forEach((use, file) ->
                expiry.labelValues(use).set((double) file.expiry().getEpochSecond()));
    }

    /** For the node's status: the certificates that have expired, or soon will. */
    public Map<String, String> facts() {
        Instant now = clock.instant();
        Map<String, String> facts = new LinkedHashMap<>();
        byUse.forEach((use, file) -> {
            if (now.plus(NOTICE).isAfter(file.expiry())) {
                String state = now.isAfter(file.expiry()) ? "_certificate_EXPIRED" : "_certificate_expires";
                facts.put(use + state, file.expiry().toString());
            }
        });
        return facts;
    }

    /** Logs the facts if they have changed. */
    public void logNews() {
        Map<String, String> facts = facts();
        if (!facts.equals(logged)) {
            logged = facts;
            System.getLogger(CertificateWatch.class.getName())
                    .log(Level.WARNING, "replace these certificates, and restart this node: {0}", facts);
        }
    }
}
