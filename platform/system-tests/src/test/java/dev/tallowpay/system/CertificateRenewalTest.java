package dev.tallowpay.system;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.node.config.KeyFiles;
import dev.tallowpay.node.tls.CertificateFile;
import dev.tallowpay.node.tls.TlsContexts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateRenewalTest {
    @TempDir
    Path dir;

    @Test
    void everyPortAndLinkMovesToANewAuthorityUnderLoadAndABadFileStopsNothing() throws IOException {
        Topology topology = Topology.load(Files.writeString(
                        dir.resolve("t.yaml"),
                        "{opening_credit: 100000000, gateway: 1, pricing: 1, ledger: 1, store: 3, tls: true}")
                .toString());
        Path fresh = Setup.init(dir.resolve("fresh"), topology).dir().resolve("tls");
        Cluster cluster = Setup.init(dir.resolve("d"), topology);
        Path tls = cluster.dir().resolve("tls");
        try (TestCluster running = TestCluster.up(cluster);
                Shoppers shoppers = new Shoppers(running)) {
            var pids = cluster.daemons().stream().map(cluster::pid).toList();
            Path old = dir.resolve("old");
            CommandTest.copy(tls, old);

            Files.writeString(tls.resolve("gateway.pem"), "half a file");
            copy(fresh, tls, "node.key", "node.pem");
            cluster.daemons().forEach(daemon -> awaitRefused(daemon, "link", 1));
            awaitRefused(running.gateway(0), "gateway", 1);
            awaitLinks(cluster, old);
            awaitGateway(cluster, old);

            // The shoppers trust only the first authority.
            Path renewed = Files.createDirectories(dir.resolve("renewed/tls"));
            copy(old, renewed, "ca.pem", "ca.key");
            Setup.init(dir.resolve("renewed"), topology);
            copy(renewed, tls, "gateway.key", "gateway.pem");
            copy(fresh, tls, "ca.pem");
            awaitLinks(cluster, fresh);
            awaitGateway(cluster, renewed);
            cluster.daemons().forEach(daemon -> awaitRefused(daemon, "link", 0));
            shoppers.awaitMore(20);
            shoppers.close();
            assertThat(cluster.daemons().stream().map(cluster::pid)).isEqualTo(pids);

            // Pricing must now dial, and the store accept, a node that knows only the new authority.
            copy(fresh, tls, "gateway.key", "gateway.pem");
            cluster.kill(List.of(cluster.slot("ledger-0")));
            new Startup(cluster).up();
        }
    }

    private static void awaitRefused(Daemon daemon, String use, int value) {
        String series = "tallowpay_certificate_refused{certificate=\"%s\"} %s".formatted(use, value);
        Eventually.until(
                daemon.name() + " to show " + series,
                () -> AdminClient.get(daemon, "/metrics").orElse("").contains(series));
    }

    private static void copy(Path from, Path to, String... names) throws IOException {
        for (String name : names) {
            Files.copy(from.resolve(name), to.resolve(name), REPLACE_EXISTING);
        }
    }

    private static void awaitLinks(Cluster cluster, Path tls) throws IOException {
        Certificate link = CertificateFile.read(tls.resolve("node.pem")).certificate();

        for (Daemon daemon : cluster.daemons()) {
            Eventually.until(daemon.name() + " to serve " + tls, () -> serves(tls, daemon.linkPort(), link));
        }
    }

    private static void awaitGateway(Cluster cluster, Path tls) throws IOException {
        Certificate gateway = CertificateFile.read(tls.resolve("gateway.pem")).certificate();
        Eventually.until(
                "the public port to serve " + tls,
                () -> serves(tls, cluster.slot("gateway-0").url().getPort(), gateway));
    }

    private static boolean serves(Path tls, int port, Certificate expected) {
        try {
            SSLContext client = TlsContexts.console(
                    tls.resolve("ca.pem"), new KeyFiles(tls.resolve("node.pem"), tls.resolve("node.key")));
            try (var socket = (SSLSocket) client.getSocketFactory().createSocket("127.0.0.1", port)) {
                return socket.getSession().getPeerCertificates()[0].equals(expected);
            }
        } catch (IOException refused) {
            return false;
        }
    }
}
