package dev.tallowpay.node.tls;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.node.config.KeyFiles;
import dev.tallowpay.node.config.Tls;
import dev.tallowpay.rpc.LinkTls;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The certificates of one process. It does not start with one that no peer would accept, and later takes up new files only if
 * they work. One that runs out is reported, and the node serves on, since its open connections still work.
 */
public final class CertificateWatch {
    /** How often to call {@link #renew}. */
    public static final Duration PERIOD = Duration.ofSeconds(5);

    private static final Duration NOTICE = Duration.ofDays(14);

    private final Map<String, CertificateFile> byUse = new ConcurrentSkipListMap<>();
    private final List<Renewal> renewals = new ArrayList<>();
    private final InstantSource clock;
    private @Nullable RenewableContext caller;
    private @Nullable RenewableContext callee;
    private @Nullable RenewableContext gateway;
    private Map<String, String> logged = Map.of();

    public CertificateWatch(@Nullable Tls tls, boolean isGateway, InstantSource clock) throws IOException {
        this.clock = clock;
        if (tls == null) {
            return;
        }
        renewals.add(new Renewal(
                "link",
                List.of(tls.authority(), tls.link().certificate(), tls.link().key()),
                unchanged -> renewLinks(tls, unchanged)));
        byUse.put("authority", valid(tls.authority()));
        byUse.put("link", valid(tls.link()));
        LinkTls links = TlsContexts.links(tls);
        caller = new RenewableContext(links.client());
        callee = new RenewableContext(links.server());
        if (isGateway) {
            renewals.add(new Renewal(
                    "gateway",
                    List.of(tls.gateway().certificate(), tls.gateway().key()),
                    unchanged -> renewGateway(tls, unchanged)));
            byUse.put("gateway", valid(tls.gateway()));
            gateway = new RenewableContext(TlsContexts.gateway(tls));
        }
    }

    /** Null without TLS. */
    public @Nullable LinkTls links() {
        return caller == null || callee == null ? null : new LinkTls(caller, callee);
    }

    /** For the public port. Null without TLS, and for any process but a gateway. */
    public @Nullable SslContext gateway() {
        return gateway;
    }

    /** Takes up files that have changed, and logs what is new. It reads the disk, so it is not for the loop. */
    public synchronized void renew() {
        renewals.forEach(Renewal::check);
        Map<String, String> expiring = expiring();
        if (!expiring.isEmpty() && !expiring.equals(logged)) {
            System.getLogger(CertificateWatch.class.getName())
                    .log(Level.WARNING, "replace these certificates: {0}", expiring);
        }
        logged = expiring;
    }

    private void renewLinks(Tls tls, Renewal.Step unchanged) throws IOException {
        Map<String, CertificateFile> files = Map.of(
                "authority",
                valid(tls.authority()).requireWhole(),
                "link",
                valid(tls.link()).requireWhole());
        LinkTls next = TlsContexts.links(tls);
        prove(tls.link(), next.client(), next.server(), unchanged);
        requireNonNull(caller).renew(next.client());
        requireNonNull(callee).renew(next.server());
        byUse.putAll(files);
    }

    private void renewGateway(Tls tls, Renewal.Step unchanged) throws IOException {
        CertificateFile file = valid(tls.gateway()).requireWhole();
        // Which authorities and names devices accept cannot be known here.
        SslContext device = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(file.certificate())
                .endpointIdentificationAlgorithm(null)
                .build();
        SslContext next = TlsContexts.gateway(tls);
        prove(tls.gateway(), device, next, unchanged);
        requireNonNull(gateway).renew(next);
        byUse.put("gateway", file);
    }

    private static void prove(KeyFiles files, SslContext client, SslContext server, Renewal.Step unchanged)
            throws IOException {
        try {
            TrialHandshake.require(client, server);
            unchanged.run();
        } catch (IOException e) {
            ReferenceCountUtil.release(client);
            ReferenceCountUtil.release(server);
            Throwable cause = e instanceof SSLException && e.getCause() != null ? e.getCause() : e;
            throw new IOException("cannot use %s: %s".formatted(files.certificate(), cause.getMessage()), e);
        }
    }

    private CertificateFile valid(KeyFiles files) throws IOException {
        CertificateFile file = valid(files.certificate());
        file.requireKey(files.key());
        return file;
    }

    private CertificateFile valid(Path path) throws IOException {
        CertificateFile file = CertificateFile.read(path);
        file.requireValidAt(clock.instant());
        return file;
    }

    public void register(PrometheusRegistry metrics) {
        GaugeWithCallback.builder()
                .name("tallowpay_certificate_expiry_timestamp_seconds")
                .help("When a certificate that this node has loaded expires.")
                .labelNames("certificate")
                .callback(out -> byUse.forEach(
                        (use, file) -> out.call((double) file.expiry().getEpochSecond(), use)))
                .register(metrics);
        GaugeWithCallback.builder()
                .name("tallowpay_certificate_refused")
                .help("1 while a certificate's files cannot be used, and the earlier ones serve.")
                .labelNames("certificate")
                .callback(
                        out -> renewals.forEach(each -> out.call(each.problem().isEmpty() ? 0 : 1, each.use())))
                .register(metrics);
    }

    /** For the node's status: the certificates that have expired or soon will, and new files that are refused. */
    public Map<String, String> facts() {
        Map<String, String> facts = expiring();
        renewals.forEach(each -> facts.put(each.use() + "_certificate_REFUSED", each.problem()));
        facts.values().removeIf(String::isEmpty);
        return facts;
    }

    private Map<String, String> expiring() {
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
}
