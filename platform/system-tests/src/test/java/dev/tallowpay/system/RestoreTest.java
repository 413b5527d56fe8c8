package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import dev.tallowpay.store.folder.LineageFile;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreTest extends CommandTest {
    private static final long SAMPLE_CREDIT = 100_000_000;
    private static final String CHECKOUT = """
            {"merchant": "m1", "items": [{"sku": "a", "quantity": 1}], "expected_total": 100}""";

    /** The sample has two groups and 40 checkouts. A leader was stopped during its cut, so one lineage is ahead of its data. */
    @Test
    void aBackupOfTheLastReleaseRestoresWholeAndOutlivesARestart() throws IOException {
        Path d = dir.resolve("d");
        tallowpay("restore", "--from", sample(), "--dir", d).ok();
        try (TestCluster cluster = TestCluster.up(Cluster.open(d))) {
            cluster.control().down();
            new Startup(cluster.control()).up();

            for (int i = 0; i < 40; i++) {
                TestCluster.Answer replay = cluster.write("shopper:s" + i, "POST /v1/checkouts", "k", CHECKOUT);
                assertThat(replay.status()).isEqualTo(201);
                assertThat(replay.replayed()).isTrue();
            }
            assertThat(cluster.balance("merchant:m1")).isEqualTo(4_000);
            assertThat(dir.resolve("sample/backup.json"))
                    .content()
                    .contains("token.key")
                    .doesNotContain(
                            Base64.getEncoder().encodeToString(cluster.control().tokenKey()));
            assertThat(tallowpay("books", "--dir", d).ok()).contains("The books balance.");
        }
    }

    @Test
    void aHalfRestoredFolderIsGivenNoTopology() throws IOException {
        Path d = Files.createDirectory(dir.resolve("d"));
        Files.createFile(d.resolve("restoring"));

        assertRefused("has not finished", "up", "--dir", d, "--topology", "tiny");
        assertRefused("has not finished", "init", "--dir", d);

        tallowpay("restore", "--from", sample(), "--dir", d).ok();
        assertThat(Cluster.open(d).topology().shards()).isEqualTo(2);
    }

    @Test
    void aBackupHoldsNoTokenKeySoNoRestoreRevivesOne() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        String token;
        JsonNode offer;
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            cluster.write("merchant:m1", "PUT /v1/products/a", "k", "{\"price\": 100}");
            token = cluster.control().token("shopper:ann", Duration.ofHours(1));
            tallowpay("backup", "--dir", d, "--out", b).ok();
            String contents = Files.readString(b.resolve("backup.json"));
            tallowpay("rotate", "--dir", d, "token").ok();
            assertThat(b.resolve("backup.json")).hasContent(contents).content().doesNotContain("token.key");
            String terms = """
                    {"shopper": "ann", "merchant": "m1", "items": [{"sku": "a", "quantity": 1}]}""";
            offer = cluster.write("operator:o", "POST /v1/offers", "", terms).body();
            assertThat(accept(cluster, offer)).isEqualTo(201);
        }

        tallowpay("restore", "--from", b, "--dir", dir.resolve("new")).ok();

        try (TestCluster restored = TestCluster.up(Cluster.open(dir.resolve("new")))) {
            assertThat(statuses(restored.control(), token)).containsExactly("401");

            // The operator, who has the newest key, can bring it along.
            copy(d.resolve("token.key"), dir.resolve("new/token.key.next"));
            tallowpay("rotate", "--dir", dir.resolve("new"), "token").ok();
            assertThat(statuses(restored.control(), Cluster.open(d).token("shopper:ann", Duration.ofHours(1))))
                    .containsExactly("200");
            assertThat(accept(restored, offer))
                    .as("an offer that paid after the cut")
                    .isEqualTo(403);
            assertThat(new Marketplace(restored, "operator:o").buy("shopper:ann", "merchant:m1", "a", "balance"))
                    .isNotEmpty();
        }
    }

    private static int accept(TestCluster cluster, JsonNode offer) {
        String checkout = "{\"offer\": %s}".formatted(offer.required("offer"));
        return cluster.write(
                        "shopper:ann",
                        "POST /v1/checkouts",
                        offer.required("id").asText(),
                        checkout)
                .status();
    }

    @Test
    void aFolderThatWasRestoredForAHostWithoutReplicasBeginsNoShard() throws IOException {
        Path app = dir.resolve("app");
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 6, opening_credit: %s, base_port: %s, hosts: {
                  app: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, db: {address: 127.0.0.3, tiers: [store]}}}
                """.formatted(SAMPLE_CREDIT, freeBasePort()));
        tallowpay("init", "--dir", app, "--topology", topology).ok();

        String said = tallowpay("restore", "--from", sample(), "--dir", app, "--host", "app")
                .ok();

        copy(app, dir.resolve("db"));
        Cluster db = Cluster.open(dir.resolve("db")).onHost("db");
        assertThatThrownBy(new Startup(db)::up).hasMessageContaining("are empty");
        assertThat(said).contains("0 of the 6 store nodes");
    }

    @Test
    void aBackupNeedsNoRoomInTheClustersFolder() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            cluster.control().stop(List.of(cluster.control().daemon("agent")));
            // Nothing can be written in the place of a folder, as on a full disk.
            Files.delete(d.resolve("view/current"));
            Files.createDirectories(d.resolve("view/current/in-the-way"));

            assertThat(tallowpay("backup", "--dir", d, "--out", b).ok()).contains("holds every write");
            tallowpay("restore", "--from", b, "--dir", dir.resolve("new")).ok();
        }
    }

    /** With one group, nothing else knows of the rollback. */
    @Test
    void aBackupIsNotReplacedByOlderData() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            cluster.control().down();
            copy(d, dir.resolve("old"));
            new Startup(cluster.control()).up();
            for (int i = 0; i < 50; i++) {
                cluster.write("shopper:ann", "POST /v1/keys/k" + i + "/close", "", "");
            }
            tallowpay("backup", "--dir", d, "--out", b).ok();
            cluster.control().down();
            Folders.delete(d);
            Files.move(dir.resolve("old"), d);
            new Startup(cluster.control()).up();

            Shell.Result backup = tallowpay("backup", "--dir", d, "--out", b);

            assertThat(backup.err()).contains("store group 0 has older data");
            assertThat(backup.exitCode()).isEqualTo(1);

            for (int i = 0; i < 100; i++) {
                cluster.write("shopper:bob", "POST /v1/keys/k" + i + "/close", "", "");
            }
            String[] blobs = b.resolve("blobs").toFile().list();
            Shell.Result later = tallowpay("backup", "--dir", d, "--out", b);

            assertThat(later.err()).contains("store group 0 has gone another way");
            assertThat(later.exitCode()).isEqualTo(1);
            assertThat(b.resolve("blobs").toFile().list())
                    .as("what the failed backup fetched is freed")
                    .containsExactlyInAnyOrder(blobs);

            // Machines that go back with their memory leave no mark in the lineage either.
            for (JsonNode file : new ObjectMapper()
                    .readTree(b.resolve("backup.json").toFile())
                    .findParents("blob")) {
                if (file.path("name").asText().equals(LineageFile.NAME)) {
                    Files.delete(b.resolve("blobs").resolve(file.path("blob").asText()));
                }
            }
            assertThat(tallowpay("backup", "--dir", d, "--out", b).err())
                    .contains("store group 0 has gone another way");
        }
    }

    private Path sample() throws IOException {
        Path backup = dir.resolve("sample");
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/backup-0.4.0.zip"))) {
            FormatSample.copyFiles(zip.getPath("backup"), backup);
        }
        return backup;
    }
}
