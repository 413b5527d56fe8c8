package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** TLS as stock tools see it. */
class TlsTest {
    private static final String TINY = "gateway: 1\npricing: 1\nledger: 1\nstore: 3\nhosts: {a: 127.0.0.2}\n";
    private static final int CURL_UNTRUSTED = 60;

    @TempDir
    Path dir;

    @Test
    void gatewaysServeBothHttpVersionsAndLinksNeedTheClustersCertificate() throws IOException {
        Shell.require("curl");
        Shell.require("openssl");
        selfSigned("stranger");
        try (TestCluster running = up(TINY + "tls: true")) {
            Cluster cluster = running.control();
            String url = running.gateway(0).url() + "/v1/account";

            assertThat(curl(cluster, url, "--cacert", cluster.authorityFile(), "--http2")
                            .ok())
                    .isEqualTo("{\"balance\":0}2");
            assertThat(curl(cluster, url, "--cacert", cluster.authorityFile(), "--http1.1")
                            .ok())
                    .isEqualTo("{\"balance\":0}1.1");
            assertThat(curl(cluster, url).exitCode()).isEqualTo(CURL_UNTRUSTED);
            assertThat(curl(cluster, url.replace("https", "http")).out()).doesNotContain("balance");

            assertThat(dialLink(
                            cluster,
                            "-cert",
                            cluster.dir().resolve("tls/node.pem"),
                            "-key",
                            cluster.dir().resolve("tls/node.key")))
                    .contains("Verification: OK")
                    .doesNotContain("alert");
            assertThat(dialLink(cluster)).contains("alert");
            assertThat(dialLink(cluster, "-cert", dir.resolve("stranger.pem"), "-key", dir.resolve("stranger.key")))
                    .contains("alert");
        }
    }

    @Test
    void aUsersOwnCertificateIsServedButOnlyWithItsKey() throws IOException {
        Shell.require("curl");
        Shell.require("openssl");
        selfSigned("own");
        try (TestCluster running = up(TINY + "gateway_certificate: {chain: own.pem, key: own.key}")) {
            String name = "pay.example:" + running.gateway(0).url().getPort();

            assertThat(curl(
                                    running.control(),
                                    "https://" + name + "/v1/account",
                                    "--cacert",
                                    dir.resolve("own.pem"),
                                    "--resolve",
                                    name + ":127.0.0.2")
                            .ok())
                    .startsWith("{\"balance\":0}");

            Cluster control = running.control();
            control.stop(control.slots(Tier.GATEWAY));
            selfSigned("renewed");
            Files.copy(dir.resolve("renewed.pem"), dir.resolve("own.pem"), StandardCopyOption.REPLACE_EXISTING);
            assertThatThrownBy(new Startup(control)::up)
                    .hasMessageContaining("own.key is not the key of the certificate");
        }
    }

    private TestCluster up(String topology) throws IOException {
        return TestCluster.up(
                dir.resolve("d"),
                Files.writeString(dir.resolve("t.yaml"), topology).toString());
    }

    private void selfSigned(String name) {
        Shell.run(
                        "openssl",
                        "req",
                        "-x509",
                        "-newkey",
                        "rsa:2048",
                        "-nodes",
                        "-subj",
                        "/CN=pay.example",
                        "-addext",
                        "subjectAltName=DNS:pay.example",
                        "-keyout",
                        dir.resolve(name + ".key"),
                        "-out",
                        dir.resolve(name + ".pem"))
                .ok();
    }

    private static Shell.Result curl(Cluster cluster, String url, Object... options) {
        String authorization = "Authorization: Bearer " + cluster.token("shopper:ann", Duration.ofHours(1));
        return Shell.run(Stream.concat(
                        Stream.of(
                                "curl",
                                "-s",
                                "--noproxy",
                                "*",
                                "--retry",
                                "5",
                                "-w",
                                "%{http_version}",
                                "-H",
                                authorization,
                                url),
                        Stream.of(options))
                .toArray());
    }

    /** In TLS 1.3 a client hears that it was refused only after its own handshake has ended, so it stays to listen. */
    private static String dialLink(Cluster cluster, Object... identity) {
        Slot store = cluster.slot("store-0");
        Stream<Object> dial = Stream.of(
                "timeout",
                "5",
                "openssl",
                "s_client",
                "-brief",
                "-ign_eof",
                "-CAfile",
                cluster.authorityFile(),
                "-connect",
                store.host().address() + ":" + store.linkPort());
        return Shell.run(Stream.concat(dial, Stream.of(identity)).toArray()).err();
    }
}
