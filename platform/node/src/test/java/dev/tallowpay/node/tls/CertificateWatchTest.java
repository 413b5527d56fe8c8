package dev.tallowpay.node.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tallowpay.node.config.KeyFiles;
import dev.tallowpay.node.config.Tls;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.Algorithm;
import io.netty.pkitesting.X509Bundle;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateWatchTest {
    private static final String TRUST_STORE = "javax.net.ssl.trustStore";
    private static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

    @TempDir
    Path dir;

    private Instant now = day(1);

    @ParameterizedTest
    @CsvSource({"rsa2048,rsa2048", "ecp256,ecp256", "ecp384,rsa2048", "rsa2048,ecp256", "ed25519,ed25519"})
    void aGatewayStartsOnlyWithItsCertificatesKey(Algorithm renewedKind, Algorithm oldKind) throws Exception {
        KeyFiles link = issue("link", Algorithm.ecp256, 3_650);
        KeyFiles renewed = issue("renewed", renewedKind, 90);
        KeyFiles mixed =
                new KeyFiles(renewed.certificate(), issue("old", oldKind, 90).key());

        assertThat(watch(true, link, renewed).facts()).isEmpty();
        assertThatIOException()
                .isThrownBy(() -> watch(true, link, mixed))
                .withMessageContainingAll("renewed.pem", "old.key");
        assertThatCode(() -> watch(false, link, mixed)).doesNotThrowAnyException();
    }

    @Test
    void noNodeStartsWithACertificateThatIsOutOfDate() throws Exception {
        KeyFiles lasting = issue("lasting", Algorithm.ecp256, 3_650);
        KeyFiles brief = issue("brief", Algorithm.ecp256, 90);

        now = day(91);
        assertThatIOException()
                .isThrownBy(() -> watch(true, lasting, brief))
                .withMessageContaining("brief.pem expired");
        assertThatIOException()
                .isThrownBy(() -> watch(false, brief, lasting))
                .withMessageContaining("brief.pem expired");
        now = day(-1);
        assertThatIOException()
                .isThrownBy(() -> watch(false, lasting, lasting))
                .withMessageContaining("valid only from");
    }

    @Test
    void oneThatRunsOutLaterIsReportedBeforehandAndAfterwards() throws Exception {
        CertificateWatch watch = gatewayWith(issue("own", Algorithm.ecp256, 90));
        var metrics = new PrometheusRegistry();
        watch.register(metrics);

        now = day(77);
        assertThat(watch.facts()).isEqualTo(Map.of("gateway_certificate_expires", day(90).toString()));
        now = day(91);
        assertThat(watch.facts()).containsKeys("gateway_certificate_EXPIRED", "link_certificate_expires");
        assertThat(((GaugeSnapshot) metrics.scrape().get(0)).getDataPoints())
                .filteredOn(point -> "gateway".equals(point.getLabels().get("certificate")))
                .extracting(point -> Instant.ofEpochSecond((long) point.getValue()))
                .containsExactly(day(90));
    }

    @Test
    void anExpiredIssuerStopsAStart() throws Exception {
        X509Bundle root = draft("root", Algorithm.ecp256, 100).buildSelfSigned();
        X509Bundle issuer = draft("issuer", Algorithm.ecp256, 10).buildIssuedBy(root);
        KeyFiles own = save("own", draft("own", Algorithm.ecp256, 90).buildIssuedBy(issuer));
        Files.writeString(own.certificate(), issuer.getCertificatePEM(), StandardOpenOption.APPEND);

        now = day(11);
        assertThatIOException()
                .isThrownBy(() -> gatewayWith(own))
                .withMessageContainingAll("own.pem", "CN=issuer", "expired");
    }

    /** Without the root at hand, the same bytes could be an expired intermediate. */
    @Test
    void anExpiredCrossSignatureOfTheIssuingRootStopsAStartOnlyIfTheRootIsUnknown() throws Exception {
        X509Bundle root = draft("root", Algorithm.ecp256, 100).buildSelfSigned();
        X509Bundle crossSigned = draft("root", Algorithm.ecp256, 10)
                .keyPair(root.getKeyPair())
                .buildIssuedBy(draft("old", Algorithm.ecp256, 100).buildSelfSigned());
        X509Bundle leaf = draft("own", Algorithm.ecp256, 90).buildIssuedBy(root);
        KeyFiles own = save("own", leaf);
        Files.writeString(own.certificate(), crossSigned.getCertificatePEM(), StandardOpenOption.APPEND);

        now = day(11);
        assertThatIOException()
                .isThrownBy(() -> gatewayWith(own))
                .withMessageContainingAll("CN=root", "remove it from the file");
        X509Bundle namesake = draft("root", Algorithm.ecp256, 100).buildSelfSigned();
        try (var _ = trusting("namesake", namesake)) {
            assertThatIOException().isThrownBy(() -> gatewayWith(own)).withMessageContaining("expired");
        }
        try (var _ = trusting("root", root)) {
            assertThat(gatewayWith(own).facts()).containsOnlyKeys("gateway_certificate_EXPIRED");
        }
        assertThat(gatewayWith(save("own", leaf)).facts()).isEmpty();
    }

    @Test
    void theRestOfAChainIsReportedButStopsNoStart() throws Exception {
        X509Bundle intermediate = draft("intermediate", Algorithm.ecp256, 10).buildSelfSigned();
        KeyFiles own = save("own", draft("own", Algorithm.ecp256, 90).buildIssuedBy(intermediate));
        Files.writeString(own.certificate(), intermediate.getCertificatePEM(), StandardOpenOption.APPEND);

        now = day(11);
        assertThat(gatewayWith(own).facts()).isEqualTo(Map.of("gateway_certificate_EXPIRED", day(10).toString()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\ufeff",
                "Bag Attributes\r\n",
                "-----BEGIN DH PARAMETERS-----\nMAYCARcCAQI=\n-----END DH PARAMETERS-----\n"
            })
    void whatTheTlsLibraryPassesOverInAFileDoesNotMatter(String before) throws Exception {
        KeyFiles own = issue("own", Algorithm.rsa2048, 90);
        for (Path file : List.of(own.certificate(), own.key())) {
            Files.writeString(file, before + Files.readString(file));
        }

        assertThat(gatewayWith(own).facts()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"rsa2048", "ecp256", "ecp384"})
    void newFilesServeOnlyOnceTheyFitEachOther(Algorithm kind) throws Exception {
        KeyFiles own = issue("own", Algorithm.ecp256, 10);
        CertificateWatch watch = gatewayWith(own);
        KeyFiles renewed = issue("renewed", kind, 90);

        Files.write(own.certificate(), Files.readAllBytes(renewed.certificate()));
        watch.renew();
        assertThat(watch.facts()).containsOnlyKeys("gateway_certificate_expires", "gateway_certificate_REFUSED");

        Files.write(own.key(), Files.readAllBytes(renewed.key()));
        watch.renew();
        assertThat(watch.facts()).isEmpty();
        assertServes(watch, CertificateFile.read(renewed.certificate()));
    }

    @ParameterizedTest
    @CsvSource({"rsa2048,TLSv1.2", "ecp256,TLSv1.2", "ed25519,TLSv1.2", "ed25519,TLSv1.3"})
    void aGatewayShakesHands(Algorithm kind, String version) throws Exception {
        KeyFiles own = issue("own", kind, 90);
        CertificateWatch watch = gatewayWith(own);
        SslContext device = deviceTrusting(CertificateFile.read(own.certificate()))
                .sslProvider(SslProvider.JDK)
                .protocols(version)
                .build();

        assertShakesHands(device, watch);
    }

    @Nested
    class WhileAGatewayServes {
        private KeyFiles own;
        private CertificateFile old;
        private CertificateWatch watch;

        @BeforeEach
        void start() throws Exception {
            own = issue("own", Algorithm.ecp256, 90);
            old = CertificateFile.read(own.certificate());
            watch = gatewayWith(own);
        }

        @Test
        void aChainThatIsCutOffIsNotTakenUp() throws Exception {
            X509Bundle issuer = draft("issuer", Algorithm.ecp256, 100).buildSelfSigned();
            save("own", draft("own", Algorithm.ecp256, 95).buildIssuedBy(issuer));

            Files.writeString(
                    own.certificate(), issuer.getCertificatePEM().substring(0, 200), StandardOpenOption.APPEND);
            watch.renew();
            assertThat(watch.facts()).containsOnlyKeys("gateway_certificate_REFUSED");
            assertServes(watch, old);

            Files.writeString(own.certificate(), issuer.getCertificatePEM().substring(200), StandardOpenOption.APPEND);
            watch.renew();
            assertServes(watch, CertificateFile.read(own.certificate()));
        }

        @Test
        void aChainThatLacksALineBreakBetweenItsBlocksIsNotTakenUp() throws Exception {
            X509Bundle issuer = draft("issuer", Algorithm.ecp256, 100).buildSelfSigned();
            X509Bundle leaf = draft("own", Algorithm.ecp256, 95).buildIssuedBy(issuer);
            save("own", leaf);

            Files.writeString(own.certificate(), leaf.getCertificatePEM().strip() + issuer.getCertificatePEM());
            watch.renew();

            assertThat(watch.facts().get("gateway_certificate_REFUSED")).contains("own.pem", "line of its own");
            assertServes(watch, old);
        }

        @ParameterizedTest
        @CsvSource({
            "missing,cannot read",
            "empty,cannot read",
            "cut,cannot read",
            "huge,larger than",
            "expired,expired",
            "unsupported,cannot use"
        })
        void aBadNewFileIsReportedAndTheOldOneServes(String flaw, String report) throws Exception {
            switch (flaw) {
                case "missing" -> Files.delete(own.key());
                case "empty" -> Files.writeString(own.key(), "");
                case "cut" ->
                    Files.writeString(
                            own.certificate(),
                            Files.readString(own.certificate()).substring(0, 200));
                case "huge" -> Files.write(own.certificate(), new byte[2 << 20]);
                case "expired" -> issue("own", Algorithm.ecp256, 2);
                default -> issue("own", Algorithm.ed448, 90);
            }
            now = day(3);
            watch.renew();

            assertThat(watch.facts().get("gateway_certificate_REFUSED")).contains(report, "own.");
            assertServes(watch, old);
        }
    }

    private static void assertServes(CertificateWatch watch, CertificateFile file) throws IOException {
        assertShakesHands(deviceTrusting(file).build(), watch);
    }

    private static void assertShakesHands(SslContext device, CertificateWatch watch) {
        assertThatCode(() -> TrialHandshake.require(device, Objects.requireNonNull(watch.gateway())))
                .doesNotThrowAnyException();
    }

    private static SslContextBuilder deviceTrusting(CertificateFile file) {
        return SslContextBuilder.forClient().trustManager(file.certificate()).endpointIdentificationAlgorithm(null);
    }

    private CertificateWatch gatewayWith(KeyFiles own) throws Exception {
        return watch(true, issue("link", Algorithm.ecp256, 100), own);
    }

    private CertificateWatch watch(boolean isGateway, KeyFiles link, KeyFiles gateway) throws IOException {
        return new CertificateWatch(new Tls(link.certificate(), link, gateway), isGateway, () -> now);
    }

    private AutoCloseable trusting(String name, X509Bundle root) throws Exception {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setCertificateEntry(name, root.getCertificate());
        Path file = dir.resolve(name + ".jks");
        try (OutputStream out = Files.newOutputStream(file)) {
            store.store(out, name.toCharArray());
        }
        System.setProperty(TRUST_STORE, file.toString());
        return () -> System.clearProperty(TRUST_STORE);
    }

    private KeyFiles issue(String name, Algorithm kind, int days) throws Exception {
        return save(name, draft(name, kind, days).buildSelfSigned());
    }

    private static CertificateBuilder draft(String name, Algorithm kind, int days) {
        return new CertificateBuilder()
                .subject("CN=" + name)
                .algorithm(kind)
                .notBefore(START)
                .notAfter(day(days))
                .setIsCertificateAuthority(true);
    }

    private KeyFiles save(String name, X509Bundle bundle) throws IOException {
        return new KeyFiles(
                Files.writeString(dir.resolve(name + ".pem"), bundle.getCertificatePEM()),
                Files.writeString(dir.resolve(name + ".key"), bundle.getPrivateKeyPEM()));
    }

    private static Instant day(int number) {
        return START.plus(Duration.ofDays(number));
    }
}
