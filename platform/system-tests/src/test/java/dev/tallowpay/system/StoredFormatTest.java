package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.cluster.Topology;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.state.SavedState;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.system.FormatSample.Exchange;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** If this fails, the change would strand existing data. It needs a new format version, not a new sample. */
class StoredFormatTest {
    private static final String SHOPPER = "shopper:ann";
    private static final String MERCHANT = "merchant:m1";
    private static final int NEW_ORDERS = 40;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void dataFoldersGiveTheAnswersTheyGaveWhenWrittenAndGoOnFromThere(int format, @TempDir Path dir)
            throws IOException {
        Cluster control = Cluster.init(dir, Topology.load("tiny"));
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/format-" + format + ".zip"))) {
            if (format > 1) {
                Files.write(
                        dir.resolve(FormatSample.CLUSTER_ID), Files.readAllBytes(zip.getPath(FormatSample.CLUSTER_ID)));
            }
            for (Slot store : control.slots(Tier.STORE)) {
                FormatSample.copyFiles(zip.getPath(store.name()), control.dataDir(store));
            }
            try (TestCluster cluster = TestCluster.up(control)) {
                assertSameAnswers(cluster, zip);
                assertGoesOn(cluster);
                Stores stores = new Stores(cluster);
                stores.assertAgree();
                stores.all()
                        .forEach(store -> assertThat(control.dataDir(store).resolve("outvoted"))
                                .doesNotExist());
                assertSavedBalances(cluster);
            }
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
        cluster.control().up();

        assertThat(cluster.write(MERCHANT, "POST /v1/refunds", "more", refund).outcome())
                .isEqualTo("not_applied");
        assertThat(cluster.balance(SHOPPER)).isEqualTo(balance - NEW_ORDERS * 1299 + 2598);
        List<JsonNode> after = events(cluster);
        assertThat(after).hasSize(before.size() + NEW_ORDERS + 1).startsWith(before.toArray(JsonNode[]::new));
        assertThat(after.stream()
                        .mapToLong(event -> event.required("change").asLong())
                        .sum())
                .isEqualTo(cluster.balance(MERCHANT));
    }

    /** As the trial balance reads them. The operator's has not moved since the old data was written. */
    private static void assertSavedBalances(TestCluster cluster) throws IOException {
        List<Map.Entry<String, Long>> expected = Stream.of(SHOPPER, MERCHANT, "operator:op")
                .map(owner -> Map.entry(owner, cluster.balance(owner)))
                .toList();
        Path state = cluster.control().dataDir(cluster.leader(0)).resolve("state");
        cluster.control().down();
        List<Map.Entry<String, Long>> found = new ArrayList<>();
        try (SavedState saved = SavedState.open(StateFiles.live(state), 0, 1)) {
            saved.balances(List.of(), (owner, balance) -> found.add(Map.entry(owner, balance)));
        }
        assertThat(found).containsExactlyInAnyOrderElementsOf(expected);
    }

    private static List<JsonNode> events(TestCluster cluster) {
        return cluster.read(MERCHANT, "/v1/events?limit=500")
                .body()
                .required("events")
                .valueStream()
                .toList();
    }

    static void assertSameAnswers(TestCluster cluster, FileSystem sample) throws IOException {
        Exchange[] exchanges = new ObjectMapper()
                .readValue(Files.readAllBytes(sample.getPath(FormatSample.EXCHANGES)), Exchange[].class);
        assertThat(exchanges).hasSizeGreaterThan(100);
        for (Exchange then : exchanges) {
            TestCluster.Answer now = cluster.write(then.subject(), then.request(), then.key(), then.body());
            assertThat(now.status()).as("%s", then).isEqualTo(then.status());
            assertThat(now.replayed()).as("%s", then).isEqualTo(!then.key().isEmpty());
            // Later versions may add fields.
            assertThat(now.body().properties()).containsAll(then.answer().properties());
        }
    }
}
