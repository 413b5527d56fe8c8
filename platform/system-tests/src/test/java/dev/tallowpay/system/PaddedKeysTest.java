package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Readiness;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Release 0.3.0 wrote the sample, and was killed before it had flushed the last key. It took a checkout of 100 under each
 * of {@link #PAID} and under "other x", and declined one that expected 99 under "declined ".
 */
class PaddedKeysTest {
    private static final String ANN = "shopper:ann";
    private static final List<String> PAID = List.of("after ", "  before", "  both   ", "in-the-log ");

    @Test
    void aKeyThatWasStoredWithSpacesIsFoundWithoutThem(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = upOnSample(dir, "format-1-padded.zip")) {
            assertFoundBare(cluster);
            cluster.control().down();
            new Startup(cluster.control()).up();
            assertFoundBare(cluster);

            assertThat(checkout(cluster, "other", 100).replayed()).isFalse();
            cluster.write(ANN, "POST /v1/keys/%22new%20%22/close", "", "");
            assertThat(checkout(cluster, "new", 100).status())
                    .as("a key that was quoted since is another key")
                    .isEqualTo(201);
        }
    }

    @Test
    void replicasThatAreRebuiltFromTheLogTellOldKeysFromQuotedOnes(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = upOnSample(dir, "format-1-padded.zip")) {
            Cluster control = cluster.control();
            cluster.write(ANN, "POST /v1/keys/%22new%20%22/close", "", "");
            assertThat(stateOf(cluster, "new")).isEqualTo("open");
            for (Slot store : control.slots(Tier.STORE)) {
                control.stop(List.of(store));
                Folders.delete(control.dataDir(store));
                new Startup(control).start(List.of(store));
                new Readiness(control, Duration.ofMinutes(2)).await();
            }

            assertFoundBare(cluster);
            assertThat(stateOf(cluster, "new")).isEqualTo("open");
        }
    }

    @Test
    void aKeyThatIsQuotedWithSpacesAfterTheConversionIsAnotherKey(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = upOnSample(dir, "format-1.zip")) {
            assertThat(cluster.write(ANN, "POST /v1/keys/unused/close", "", "").status())
                    .isEqualTo(200);

            String longest = "k".repeat(254);
            cluster.write(ANN, "POST /v1/keys/%22" + longest + "%20%22/close", "", "");
            assertThat(stateOf(cluster, "%22" + longest + "%20%22")).isEqualTo("not_applied");
            assertThat(stateOf(cluster, longest)).isEqualTo("open");
            cluster.control().down();
            new Startup(cluster.control()).up();
            assertThat(stateOf(cluster, longest)).isEqualTo("open");
        }
    }

    private static void assertFoundBare(TestCluster cluster) {
        for (String padded : PAID) {
            String bare = padded.strip();
            JsonNode receipt = checkout(cluster, '"' + padded + '"', 100).body();
            for (String question : List.of("GET /v1/keys/" + bare, "POST /v1/keys/" + bare + "/close")) {
                JsonNode state = cluster.write(ANN, question, "", "").body();
                assertThat(state.path("state").asText()).as(question).isEqualTo("applied");
                assertThat(state.path("request_id")).isEqualTo(receipt.required("request_id"));
            }
            TestCluster.Answer replay = checkout(cluster, bare, 100);
            assertThat(replay.replayed()).isTrue();
            assertThat(replay.body()).isEqualTo(receipt);
            assertThat(checkout(cluster, bare, 101).status()).isEqualTo(422);
        }
        assertThat(checkout(cluster, "declined", 99).replayed()).isTrue();
        assertThat(cluster.balance(ANN)).isEqualTo(100_000_000 - 500);
    }

    private static String stateOf(TestCluster cluster, String key) {
        return cluster.write(ANN, "GET /v1/keys/" + key, "", "")
                .body()
                .path("state")
                .asText();
    }

    private static TestCluster.Answer checkout(TestCluster cluster, String key, int total) {
        return cluster.write(ANN, "POST /v1/checkouts", key, """
                {"merchant": "m1", "items": [{"sku": "a", "quantity": 1}], "expected_total": %s}""".formatted(total));
    }

    private static TestCluster upOnSample(Path dir, String name) throws IOException {

        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources", name))) {
            return TestCluster.up(FormatSample.migrated(zip, dir));
        }
    }
}
