package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.cut.ArchiveCut;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The steps of "Every machine is gone" in docs/disasters.md. */
class LostRegionTest extends CommandTest {
    private static final List<String> HOSTS = List.of("a", "b", "c");
    private static final String CHECKOUT = """
            {"merchant": "m1", "items": [{"sku": "a", "quantity": 1}], "expected_total": 100}""";

    @Test
    void aCallerPaysAtNewAddressesWithTheTokenAndTrustThatItHad() throws IOException {
        Shell.require("curl");
        Path archive = Files.createDirectory(dir.resolve("archive"));
        Path old = dir.resolve("old");
        Path kit = dir.resolve("kit");
        Path trust = dir.resolve("callers-ca.pem");
        String token;
        try (TestCluster lost =
                TestCluster.up(old, topology(archive, "{x: 127.0.0.9}").toString())) {
            Files.createDirectories(kit.resolve("tls"));
            copy(old.resolve("tls/ca.pem"), kit.resolve("tls/ca.pem"));
            copy(old.resolve("tls/ca.key"), kit.resolve("tls/ca.key"));
            copy(old.resolve("token.key"), kit.resolve("token.key.next"));
            copy(old.resolve("tls/ca.pem"), trust);
            token = lost.control().token("shopper:ann", Duration.ofHours(1));
            lost.write("merchant:m1", "PUT /v1/products/a", "k", "{\"price\": 100}");
            lost.write("shopper:ann", "POST /v1/checkouts", "before", CHECKOUT);
            awaitCut(archive);
        }
        Folders.delete(old);

        Path first = dir.resolve("a");
        copy(kit, first);
        tallowpay("init", "--dir", first, "--topology", topology(archive, "{a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4}"))
                .ok();
        Stream.of("b", "c").forEach(host -> copy(first, dir.resolve(host)));
        together(HOSTS.stream()
                .map(host -> List.of("restore", "--from", archive, "--dir", dir.resolve(host), "--host", host))
                .toArray(List<?>[]::new));
        upOnHosts("a", "b", "c");
        tallowpay("rotate", "--dir", first, "token").ok();

        assertThat(pay(first, trust, token, "before")).contains(" 201", "idempotent-replayed: true");
        assertThat(pay(first, trust, token, "after")).contains(" 201").doesNotContain("idempotent-replayed");
        assertThat(tallowpay("books", "--dir", first).ok()).contains("The books balance.");
    }

    private Path topology(Path archive, String hosts) throws IOException {
        return Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, tls: true, opening_credit: 1000,
                 archive: '%s', hosts: %s, base_port: %s}""".formatted(archive, hosts, freeBasePort()));
    }

    private static void awaitCut(Path archive) {
        Instant now = Instant.now();
        Eventually.until("a cut with the payment", () -> {
            try (var cut = ArchiveCut.open(ArchiveLocation.of(archive), Optional.empty(), Optional.empty(), false)) {
                return cut.time().isAfter(now);
            } catch (IOException | InputException noneYet) {
                return false;
            }
        });
    }

    /** The head of the last answer. */
    private String pay(Path folder, Path trust, String token, String key) {
        String url = Cluster.open(folder).slots(Tier.GATEWAY).getFirst().url() + "/v1/checkouts";
        String heads = Shell.run(
                        "curl",
                        "-s",
                        "--http2",
                        "--noproxy",
                        "*",
                        "--retry",
                        "10",
                        "--cacert",
                        trust,
                        "-D",
                        "-",
                        "-o",
                        dir.resolve("answer"),
                        "--oauth2-bearer",
                        token,
                        "-H",
                        "Idempotency-Key: " + key,
                        "-H",
                        "Deadline-Ms: 30000",
                        "-d",
                        CHECKOUT,
                        url)
                .ok();
        return heads.substring(heads.lastIndexOf("HTTP/"));
    }
}
