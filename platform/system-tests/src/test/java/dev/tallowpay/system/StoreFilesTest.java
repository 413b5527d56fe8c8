package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.FolderLock;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** What a store's files, and their backups, must not depend on: the locale, their path, or luck with a lock or a bit. */
class StoreFilesTest extends CommandTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    @Test
    void aRottenManifestCostsABackupNoWrite() throws IOException {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backups 💾/prod");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            Stores stores = new Stores(cluster);
            stores.topUp("first", 20);
            // Later writes go into another file of the journal, which the older state does not miss.
            stores.control().down();
            new Startup(stores.control()).up();
            tallowpay("backup", "--dir", d, "--out", b).ok();
            String source = contentsOf(b).at("/shards/0/source").asText();
            Path db = d.resolve(source).resolve("state/db");
            Path manifest = db.resolve(Files.readString(db.resolve("CURRENT")).strip());
            long lengthOfNextRecord = Files.size(manifest) + 5;
            stores.topUp("second", 20);
            tallowpay("backup", "--dir", d, "--out", b).ok();

            try (RandomAccessFile file = new RandomAccessFile(manifest.toFile(), "rw")) {
                file.seek(lengthOfNextRecord);
                file.write(0x10);
            }
            tallowpay("backup", "--dir", d, "--out", b).ok();

            assertThat(d.resolve("logs/" + source + ".log")).content(UTF_8).contains("The state is damaged");
        }
        Path restored = dir.resolve("restored 💾");
        tallowpay("restore", "--from", b, "--dir", restored).ok();
        try (TestCluster cluster = TestCluster.up(Cluster.open(restored))) {
            new Stores(cluster).assertKept("first", 20);
            new Stores(cluster).assertKept("second", 20);
        }
        aBackupThatHoldsLessThanItSaysIsRefused(b);
    }

    /** Release 0.4.0 made such backups, with every checksum right. */
    private void aBackupThatHoldsLessThanItSaysIsRefused(Path b) throws IOException {
        JsonNode contents = contentsOf(b);
        ObjectNode shard = (ObjectNode) contents.at("/shards/0");
        shard.put("index", shard.get("index").asLong() + 1);
        JSON.writeValue(
                b.resolve("backup.json").toFile(),
                JSON.createObjectNode()
                        .put("sha256", Sha256.of(contents.toString().getBytes(UTF_8)))
                        .set("contents", contents));

        Shell.Result restore = tallowpay("restore", "--from", b, "--dir", dir.resolve("lossy"));

        assertThat(restore.err()).contains("the backup is damaged in store group 0", "and not through");
        assertThat(restore.exitCode()).isEqualTo(1);
    }

    @Test
    void nodesRunInOneLocaleAndFindALogThatWasNamedInAnother() throws IOException {
        Path d = dir.resolve("d");
        Path launcher = Shell.ROOT.resolve("tallowpay");
        Shell.run(
                        "env",
                        "-u",
                        "LC_ALL",
                        "LANG=C.UTF-8",
                        "LANGUAGE=de",
                        launcher,
                        "up",
                        "--dir",
                        d,
                        "--topology",
                        "tiny")
                .ok();
        try (TestCluster cluster = TestCluster.up(Cluster.open(d))) {
            Stores stores = new Stores(cluster);
            long pid = process(stores.control(), "store-0").pid();
            assertThat(Files.readString(Path.of("/proc/" + pid + "/environ")).split("\0", -1))
                    .contains("LC_ALL=C.UTF-8")
                    .doesNotContain("LANGUAGE=de");

            stores.topUp("unflushed", 20);
            stores.control().kill(stores.control().slots(Tier.STORE));
            for (int i = 0; i < 3; i++) {
                Path segment = stores.folder(i).resolve("log/0000000000000001.log");
                Files.move(
                        segment, segment.resolveSibling(String.format(Locale.forLanguageTag("ar-EG"), "%016d.log", 1)));
            }
            new Startup(stores.control()).up();
            stores.assertKept("unflushed", 20);

            aFolderHasOneUser(stores);
        }
    }

    private static void aFolderHasOneUser(Stores stores) throws IOException {
        assertThatThrownBy(() -> FolderLock.take(stores.folder(0))).hasMessageContaining("in use");

        stores.stop(0);
        try (var _ = FolderLock.take(stores.folder(0))) {
            stores.start(0);
            Eventually.until(
                    "the node to give up",
                    () -> stores.control().pid(stores.get(0)).isEmpty());
            assertThat(stores.control().dir().resolve("logs/store-0.log"))
                    .content(UTF_8)
                    .contains("in use by another process");
        }
        stores.start(0);
        stores.awaitReady(0);
    }

    @Test
    void aUrlIsNoFolder() {
        assertRefused("'s3://bucket/prod' is a URL", "backup", "--dir", dir, "--out", "s3://bucket/prod");
        assertRefused("is a URL", "restore", "--from", "https://example.com/b", "--dir", dir.resolve("d"));
        assertRefused("is a URL", "init", "--dir", "file:/srv/prod", "--topology", "tiny");
        assertRefused("is a URL", "check", dir, "--out", "gs://bucket");

        assertThat(dir).isEmptyDirectory();
        assertThat(Shell.ROOT).isDirectoryNotContaining("glob:**:");
    }

    private static JsonNode contentsOf(Path backup) throws IOException {
        return JSON.readTree(backup.resolve("backup.json").toFile()).get("contents");
    }
}
