package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.cut.Books;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.system.FormatSample.Exchange;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** If this fails, the change would strand existing data. It needs a new format version, not a new sample. */
class StoredFormatTest {
    private static final String SHOPPER = "shopper:ann";
    private static final String MERCHANT = "merchant:m1";
    private static final int NEW_ORDERS = 40;

    @ParameterizedTest
    @ValueSource(strings = {"1", "2", "3-391be1ff", "3-5835c905"})
    void dataFoldersGiveTheAnswersTheyGaveWhenWrittenAndGoOnFromThere(String format, @TempDir Path dir)
            throws IOException {

        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/format-" + format + ".zip"))) {
            Cluster control = FormatSample.migrated(zip, dir);
            try (TestCluster cluster = TestCluster.up(control)) {
                assertSameAnswers(cluster, zip);
                assertGoesOn(cluster);
                Stores stores = new Stores(cluster);
                stores.assertAgree();
                stores.all()
                        .forEach(store -> assertThat(control.dataDir(store).resolve("outvoted"))
                                .doesNotExist());
                assertThat(Books.of(control).balanced()).isTrue();
            }
        }
    }

    /** Format 1 had no backups, and the command of a019218 fails at any journal. */
    @ParameterizedTest
    @ValueSource(strings = {"391be1ff", "5835c905"})
    void backupsDoTheSame(String commit, @TempDir Path dir) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/format-3-" + commit + ".zip"))) {
            FormatSample.copyFiles(zip.getPath("backup"), dir.resolve("backup"));
            Shell.tallowpay("restore", "--from", dir.resolve("backup"), "--dir", dir.resolve("d"))
                    .ok();
            try (TestCluster cluster = TestCluster.up(Cluster.open(dir.resolve("d")))) {
                assertSameAnswers(cluster, zip.getPath("backup-exchanges.json"));
                assertGoesOn(cluster);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "4, cluster",
        "4, backup",
        "4, archive",
        "5, cluster",
        "5, backup",
        "5, archive",
        "6, cluster",
        "6, backup",
        "6, archive",
        "7, cluster",
        "7, backup",
        "7, archive",
        "8, cluster",
        "8, backup",
        "8, archive"
    })
    void allThatLaterFormatsKeepDoesTheSame(int format, String part, @TempDir Path dir) throws IOException {
        Path folder = dir.resolve("cluster");
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/format-" + format + ".zip"))) {
            FormatSample.copyFiles(zip.getPath(part), dir.resolve(part));
            if (!part.equals("cluster")) {
                Shell.tallowpay("init", "--dir", folder, "--topology", FormatSample.topologyIn(dir, ""))
                        .ok();
                Shell.tallowpay("restore", "--from", dir.resolve(part), "--dir", folder)
                        .ok();
            }
            try (TestCluster cluster = TestCluster.up(Cluster.open(folder))) {
                assertSameAnswers(
                        cluster, zip.getPath((part.equals("archive") ? "archive-" : "") + FormatSample.EXCHANGES));
                assertGoesOn(cluster);
                assertThat(Books.of(cluster.control()).balanced()).isTrue();
            }
        }
    }

    /** Release 0.3.0 leaves such a folder if a replica is rebuilt from a snapshot, and takes no write. */
    @Test
    void aReplicaOfFormat1WhoseLogHasNoCommandIsKnownByItsState(@TempDir Path dir) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/format-1-rebuilt.zip"));
                TestCluster cluster = TestCluster.up(FormatSample.migrated(zip, dir))) {
            assertSameAnswers(cluster, zip);
            new Stores(cluster).assertAgree();
        }
    }

    /** Balances, histories and orders begin in the old data, and continue in the current format. */
    private static void assertGoesOn(TestCluster cluster) {
        long balance = cluster.balance(SHOPPER);
        List<JsonNode> before = events(cluster);
        String checkout = """
                {"merchant": "m1", "items": [{"sku": "flushed", "quantity": 1}], "expected_total": 1299}""";
        for (int i = 0; i < NEW_ORDERS; i++) {
            cluster.write(SHOPPER, "POST /v1/checkouts", "new" + i, checkout);
        }
        String refund = "{\"order_id\": " + before.getFirst().required("order_id") + ", \"amount\": 2598}";
        assertThat(cluster.write(MERCHANT, "POST /v1/refunds", "all", refund).outcome())
                .isEqualTo("applied");
        cluster.control().down();
        new Startup(cluster.control()).up();

        assertThat(cluster.write(MERCHANT, "POST /v1/refunds", "more", refund).outcome())
                .isEqualTo("not_applied");
        assertThat(cluster.balance(SHOPPER)).isEqualTo(balance - NEW_ORDERS * 1299 + 2598);
        List<JsonNode> after = events(cluster);
        assertThat(after).hasSize(before.size() + NEW_ORDERS + 1).startsWith(before.toArray(JsonNode[]::new));
        assertThat(after.stream()
                        .mapToLong(event -> event.required("change").asLong())
                        .sum())
                .isEqualTo(cluster.balance(MERCHANT));
        assertThat(new FeedFollower(1).assertHasAllOf(cluster, "m1")).isGreaterThan(NEW_ORDERS + 1);
    }

    private static List<JsonNode> events(TestCluster cluster) {
        return cluster.read(MERCHANT, "/v1/events?limit=500")
                .body()
                .required("events")
                .valueStream()
                .toList();
    }

    static void assertSameAnswers(TestCluster cluster, FileSystem sample) throws IOException {
        assertSameAnswers(cluster, sample.getPath(FormatSample.EXCHANGES));
    }

    private static void assertSameAnswers(TestCluster cluster, Path file) throws IOException {
        Exchange[] exchanges = new ObjectMapper().readValue(Files.readAllBytes(file), Exchange[].class);
        assertThat(exchanges).hasSizeGreaterThan(100);
        for (Exchange then : exchanges) {
            TestCluster.Answer now = cluster.write(then.subject(), then.request(), then.key(), then.body());
            assertThat(now.status()).as("%s", then).isEqualTo(then.status());
            assertThat(now.replayed()).as("%s", then).isEqualTo(!then.key().isEmpty());
            assertHolds(now.body(), then.answer(), then);
        }
    }

    /** A cursor that had no digest may have gained one. */
    private static JsonNode asThen(JsonNode now, JsonNode then, String field) {
        return field.equals("next") && !now.path(field).equals(then.path(field))
                ? TextNode.valueOf(now.path(field).asText().replaceFirst("-[0-9a-f]{16}$", ""))
                : now.path(field);
    }

    /** Later versions may add fields, and a feed is complete through a later time. */
    private static void assertHolds(JsonNode now, JsonNode then, Exchange exchange) {
        if (then.isObject()) {
            then.properties().stream()
                    .filter(field -> !field.getKey().equals("complete_through"))
                    .forEach(field -> assertHolds(asThen(now, then, field.getKey()), field.getValue(), exchange));
        } else if (then.isArray() && now.size() == then.size() && !then.isEmpty()) {
            for (int i = 0; i < then.size(); i++) {
                assertHolds(now.path(i), then.get(i), exchange);
            }
        } else {
            assertThat(now).as("%s", exchange).isEqualTo(then);
        }
    }
}
