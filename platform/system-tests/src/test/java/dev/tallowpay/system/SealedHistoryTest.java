package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.archive.LocalS3;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.cut.Backup;
import dev.tallowpay.cluster.cut.Books;
import dev.tallowpay.cluster.cut.Restore;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.history.HistoryFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** History once it is sealed: in an archive, in a backup, in a move, and on bad disks. */
class SealedHistoryTest extends CommandTest {
    private static final int ORDERS = 40;
    private static final String MERCHANT = "merchant:m";
    private static final String BASKET =
            "{\"merchant\": \"m\", \"items\": [{\"sku\": \"a\", \"quantity\": 2}], \"expected_total\": 10}";

    @Test
    void archivedPaymentsGiveTheSameAnswersThroughAnOutageAGrowthAndARestore() throws Exception {
        Path d = dir.resolve("d");
        Path b = dir.resolve("backup");
        List<JsonNode> answers;
        try (LocalS3 s3 = new LocalS3(Files.createDirectory(dir.resolve("s3")));
                TestCluster cluster = TestCluster.up(d, topology(3, "").toString())) {
            String archive = "archive: {url: '%s', endpoint: '%s', credentials_file: '%s', keep_local_mib: 0}"
                    .formatted(
                            s3.location().url(),
                            s3.location().endpoint(),
                            s3.location().credentialsFile());
            answers = payAndSeal(cluster);
            assertRefused(
                    "does not exist",
                    "apply",
                    "--dir",
                    d,
                    "--topology",
                    topology(3, "archive: " + dir.resolve("none")));
            tallowpay("apply", "--dir", d, "--topology", topology(3, archive)).ok();
            cluster.control().kill(List.of(cluster.leader(0)));
            new Startup(cluster.control()).up();
            Eventually.until(
                    "history to leave the replicas", () -> segments(cluster).isEmpty());
            assertRefused("archive cannot be removed", "apply", "--dir", d, "--topology", topology(3, ""));

            signal("STOP", s3.pid());
            assertThat(cluster.attempt(cluster.gateway(0), "shopper:s0", "POST /v1/checkouts", "k", BASKET)
                            .status())
                    .isEqualTo(503);
            assertThat(cluster.write("shopper:new", "POST /v1/checkouts", "during", BASKET)
                            .outcome())
                    .isEqualTo("applied");
            signal("CONT", s3.pid());
            assertThat(answers(cluster)).isEqualTo(answers);

            tallowpay("apply", "--dir", d, "--topology", topology(6, archive)).ok();
            cluster.control().reload();
            assertThat(answers(cluster)).isEqualTo(answers);
            tallowpay("backup", "--dir", d, "--out", b).ok();
        }

        Path restored = dir.resolve("restored");
        tallowpay("init", "--dir", restored, "--topology", topology(6, "")).ok();
        tallowpay("restore", "--from", b, "--dir", restored).ok();
        try (TestCluster cluster = TestCluster.up(Cluster.open(restored))) {
            assertThat(answers(cluster)).isEqualTo(answers);
            assertThat(Books.of(cluster.control()).balanced()).isTrue();
        }
    }

    @Test
    void aWrongOrMissingObjectIsNeverAnAnswerAndARebuiltReplicaNeedsNone() throws IOException {
        Path archive = Files.createDirectory(dir.resolve("archive"));
        Path topology = topology(3, "archive: {url: '%s', keep_local_mib: 0}".formatted(archive));
        try (TestCluster cluster = TestCluster.up(dir.resolve("d"), topology.toString())) {
            List<JsonNode> answers = payAndSeal(cluster);
            String refund = "{\"order_id\": %s, \"amount\": 9}"
                    .formatted(answers.getFirst().required("order_id"));
            Eventually.until(
                    "history to leave the replicas", () -> segments(cluster).isEmpty());
            Path object;
            try (Stream<Path> files = Files.walk(archive)) {
                object = files.filter(file -> file.toString().contains("/segments/"))
                        .findAny()
                        .orElseThrow();
            }
            byte[] right = Files.readAllBytes(object);

            Files.write(object, new byte[right.length]);
            assertUnanswered(cluster, refund);
            Files.delete(object);
            assertUnanswered(cluster, refund);

            Stores stores = new Stores(cluster);
            stores.stop(0);
            Folders.delete(stores.folder(0));
            stores.start(0);
            stores.awaitReady(0);

            Files.write(object, right);
            assertThat(answers(cluster)).isEqualTo(answers);
            assertThat(cluster.write(MERCHANT, "POST /v1/refunds", "r", refund).outcome())
                    .isEqualTo("applied");
        }
    }

    @Test
    void threeReplicasThatEachHaveABadBlockMendEachOtherWithoutTheirLogs() throws IOException {
        List<JsonNode> answers;
        try (TestCluster cluster =
                TestCluster.up(dir.resolve("first"), topology(3, "").toString())) {
            answers = payAndSeal(cluster);
            Backup.take(cluster.control(), dir.resolve("backup"));
            assertOnlyVerifyReadsOldFiles(cluster, dir.resolve("backup"));
        }
        Restore.run(dir.resolve("backup"), dir.resolve("d"), Optional.empty());
        try (TestCluster cluster = TestCluster.up(Cluster.open(dir.resolve("d")))) {
            List<Path> copies = segments(cluster);
            assertThat(copies).hasSize(3);
            for (int i = 0; i < 3; i++) {
                byte[] bytes = Files.readAllBytes(copies.get(i));
                bytes[bytes.length * (i + 1) / 3 - 1] ^= 1;
                Files.write(copies.get(i), bytes);
            }

            Eventually.until("all to be mended", () -> copies.stream().allMatch(HistoryFiles::isWhole));
            assertThat(answers(cluster)).isEqualTo(answers);
        }
    }

    private static void assertOnlyVerifyReadsOldFiles(TestCluster cluster, Path backup) throws IOException {
        byte[] right = Files.readAllBytes(segments(cluster).getFirst());
        Path blob;
        try (Stream<Path> blobs = Files.list(backup.resolve("blobs"))) {
            blob = blobs.filter(file -> file.toString().endsWith(Sha256.of(right)))
                    .findAny()
                    .orElseThrow();
        }
        Files.setLastModifiedTime(Files.write(blob, new byte[right.length]), FileTime.from(Instant.EPOCH));

        Backup.take(cluster.control(), backup);
        assertThat(blob).hasBinaryContent(new byte[right.length]);
        tallowpay("backup", "--dir", cluster.control().dir(), "--out", backup, "--verify")
                .ok();
        assertThat(blob).hasBinaryContent(right);
    }

    private void assertUnanswered(TestCluster cluster, String refund) {
        Slot gateway = cluster.gateway(0);
        assertThat(cluster.attempt(gateway, "shopper:s0", "POST /v1/checkouts", "k", BASKET)
                        .definite())
                .isFalse();
        assertThat(cluster.attempt(gateway, "shopper:s0", "GET /v1/events", "", "")
                        .definite())
                .isFalse();
        assertThat(cluster.attempt(gateway, MERCHANT, "POST /v1/refunds", "r", refund)
                        .outcome())
                .isNotEqualTo("applied");
        assertThatThrownBy(() -> Backup.take(cluster.control(), dir.resolve("backup")))
                .hasMessageContaining("segment");
    }

    private Path topology(int stores, String more) throws IOException {
        return Files.writeString(
                dir.resolve("t.yaml"),
                "gateway: 1\npricing: 1\nledger: 1\nopening_credit: 1000\nstore: %s\n%s".formatted(stores, more));
    }

    private static List<JsonNode> payAndSeal(TestCluster cluster) {
        cluster.write(MERCHANT, "PUT /v1/products/a", "p", "{\"price\": 5}");
        IntStream.range(0, ORDERS).forEach(i -> cluster.write("shopper:s" + i, "POST /v1/checkouts", "k", BASKET));
        List<JsonNode> answers = answers(cluster);
        new Stores(cluster).seal();
        Eventually.until("all to have sealed", () -> segments(cluster).size() == 3);
        // Once a command has searched the segment, the replicas no longer keep it in memory.
        cluster.write("shopper:new", "POST /v1/checkouts", "after", BASKET);
        return answers;
    }

    /** Of replays, look-ups and pages. */
    private static List<JsonNode> answers(TestCluster cluster) {
        List<JsonNode> answers = new ArrayList<>();
        for (int i = 0; i < ORDERS; i++) {
            TestCluster.Answer replay = cluster.write("shopper:s" + i, "POST /v1/checkouts", "k", BASKET);
            assertThat(replay.replayed()).isTrue();
            answers.add(replay.body());
            answers.add(cluster.read(
                            MERCHANT,
                            "/v1/orders/" + replay.body().required("order_id").asText())
                    .body()
                    .required("items"));
            answers.add(cluster.read("shopper:s" + i, "/v1/events").body().required("events"));
        }
        return answers;
    }

    private static List<Path> segments(TestCluster cluster) {
        return cluster.control().slots(Tier.STORE).stream()
                .map(store ->
                        cluster.control().dataDir(store).resolve("state/db").toFile())
                .flatMap(folder -> Stream.ofNullable(folder.listFiles()).flatMap(Stream::of))
                .filter(file -> file.getName().endsWith(".segment"))
                .map(File::toPath)
                .toList();
    }

    private static void signal(String signal, long pid) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid)
                        .start()
                        .waitFor())
                .isZero();
    }
}
