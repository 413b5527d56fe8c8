package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.TokenKeyFiles;
import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class RestoreTest extends CommandTest {
    private static final String CHECKOUT = """
            {"merchant": "m1", "items": [{"sku": "a", "quantity": 1}], "expected_total": 100}""";

    /** The sample has two groups and 40 checkouts. A leader was stopped during its cut, so one lineage is ahead of its data. */
    @Test
    void aBackupOfTheLastReleaseRestoresWholeAndOutlivesARestart() throws IOException {
        Path d = dir.resolve("d");
        tallowpay("restore", "--from", sample(), "--dir", d).ok();
        try (TestCluster cluster = TestCluster.up(Cluster.open(d))) {
            cluster.control().down();
            cluster.control().up();

            for (int i = 0; i < 40; i++) {
                TestCluster.Answer replay = cluster.write("shopper:s" + i, "POST /v1/checkouts", "k", CHECKOUT);
                assertThat(replay.status()).isEqualTo(201);
                assertThat(replay.replayed()).isTrue();
            }
            assertThat(cluster.balance("merchant:m1")).isEqualTo(4_000);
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
    void aRestoreAcceptsTheTokenKeysThatTheClusterLastDid() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        Path generation = dir.resolve("generation");
        TokenKeyFiles latest;
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            tallowpay("rotate", "--dir", d, "token").ok();
            tallowpay("backup", "--dir", d, "--out", b).ok();
            Shell.run("cp", "-al", b, generation).ok();
            TokenKeyFiles both = TokenKeyFiles.of(cluster.control());
            assertThat(both.byName()).hasSize(2);
            assertThat(restoredKeys(b, "during")).isEqualTo(both);

            tallowpay("rotate", "--dir", d, "token", "--retire").ok();
            latest = TokenKeyFiles.of(cluster.control());
            assertThat(latest.byName()).hasSize(1);
        }
        Path away = Files.move(b, dir.resolve("away"));
        assertThat(restoredKeys(generation, "by-the-folder")).isEqualTo(latest);
        Folders.delete(d);
        assertThat(restoredKeys(away, "by-itself")).isEqualTo(latest);
        Files.move(away, b);
        assertThat(restoredKeys(generation, "by-the-backup")).isEqualTo(latest);
    }

    /** With one group, nothing else knows of the rollback. */
    @Test
    void aBackupIsNotReplacedByOlderData() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            cluster.control().down();
            copy(d, dir.resolve("old"));
            cluster.control().up();
            for (int i = 0; i < 50; i++) {
                cluster.write("shopper:ann", "POST /v1/keys/k" + i + "/close", "", "");
            }
            tallowpay("backup", "--dir", d, "--out", b).ok();
            cluster.control().down();
            Folders.delete(d);
            Files.move(dir.resolve("old"), d);
            cluster.control().up();

            Shell.Result backup = tallowpay("backup", "--dir", d, "--out", b);

            assertThat(backup.err()).contains("store group 0 has older data");
            assertThat(backup.exitCode()).isEqualTo(1);
        }
    }

    private TokenKeyFiles restoredKeys(Path backup, String name) throws IOException {
        tallowpay("restore", "--from", backup, "--dir", dir.resolve(name)).ok();
        return TokenKeyFiles.of(Cluster.open(dir.resolve(name)));
    }

    private Path sample() throws IOException {
        Path backup = dir.resolve("sample");
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/backup-0.4.0.zip"))) {
            FormatSample.copyFiles(zip.getPath("backup"), backup);
        }
        return backup;
    }
}
