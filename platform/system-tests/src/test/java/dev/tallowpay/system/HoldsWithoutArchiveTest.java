package dev.tallowpay.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An outage of the archive costs no merchant its holds. */
class HoldsWithoutArchiveTest extends CommandTest {
    private static final Duration HOLD = Duration.ofMinutes(4);

    @Test
    void aHoldOutlastsTheOutageThatHidItsOrderAndIsCapturedDuringIt() throws IOException {
        try (TestCluster cluster = start()) {
            String hidden = sell(cluster, "m");
            sell(cluster, "idle");
            Instant sold = Instant.now();
            new Stores(cluster).seal();
            Eventually.until("the segment to be archived", () -> holdsASegment(dir.resolve("archive")));
            Eventually.until("history to leave the replicas", () -> {
                cluster.write("shopper:other", "POST /v1/keys/" + System.nanoTime() + "/close", "", "");
                return cluster.control().slots(Tier.STORE).stream()
                        .flatMap(store -> Stream.of(Objects.requireNonNull(cluster.control()
                                .dataDir(store)
                                .resolve("state/db")
                                .toFile()
                                .list())))
                        .noneMatch(name -> name.endsWith(".segment"));
            });
            Files.move(dir.resolve("archive"), dir.resolve("away"));

            for (int attempt = 0; attempt < 3; attempt++) {
                assertThat(cluster.balance("merchant:m")).isZero();
                assertThat(cluster.attempt(cluster.gateway(0), "merchant:m", "GET " + hidden, "", "")
                                .definite())
                        .isFalse();
            }
            new Stores(cluster).passTimeTo(sold.plus(HOLD));

            assertThat(cluster.balance("shopper:ann"))
                    .as("the other hold has expired")
                    .isEqualTo(995);
            assertCaptured(cluster, hidden);
        }
    }

    @Test
    void aHoldOutlastsAColdStartThatWaitedForTheArchive() throws IOException {
        try (TestCluster cluster = start()) {
            String order = sell(cluster, "m");
            Instant sold = Instant.now();
            Cluster control = cluster.control();
            control.down();
            Files.move(dir.resolve("archive"), dir.resolve("away"));
            new Startup(control).start(control.localDaemons());
            Eventually.until(
                    "each replica to miss the archive",
                    () -> control.slots(Tier.STORE).stream().allMatch(store -> hasMissedItsMark(control, store)));

            Files.move(dir.resolve("away"), dir.resolve("archive"));
            new Stores(cluster).passTimeTo(sold.plus(HOLD));

            assertCaptured(cluster, order);
        }
    }

    private TestCluster start() throws IOException {
        Path topology =
                Files.writeString(dir.resolve("t.yaml"), """
                gateway: 1
                pricing: 1
                ledger: 1
                store: 3
                opening_credit: 1000
                archive: {url: '%s', keep_local_mib: 0}
                """.formatted(Files.createDirectory(dir.resolve("archive"))));
        return TestCluster.up(dir.resolve("d"), topology.toString());
    }

    /** Returns the order's path. */
    private static String sell(TestCluster cluster, String merchant) {
        String product = "{\"price\": 5, \"hold_s\": %s}".formatted(HOLD.toSeconds());
        String basket = "{\"merchant\": \"%s\", \"items\": [{\"sku\": \"a\", \"quantity\": 1}], \"expected_total\": 5}"
                .formatted(merchant);
        cluster.write("merchant:" + merchant, "PUT /v1/products/a", "p", product);
        return "/v1/orders/"
                + cluster.write("shopper:ann", "POST /v1/checkouts", merchant, basket)
                        .body()
                        .required("order_id")
                        .asText();
    }

    private static void assertCaptured(TestCluster cluster, String order) {
        assertThat(cluster.write("merchant:m", "POST " + order + "/capture", "c", "{\"amount\": 5}")
                        .status())
                .isEqualTo(201);
        assertThat(cluster.balance("merchant:m")).isEqualTo(5);
    }

    private static boolean holdsASegment(Path archive) {
        return Stream.of(Objects.requireNonNull(archive.toFile().listFiles()))
                .anyMatch(cluster -> Files.exists(cluster.toPath().resolve("0/segments")));
    }

    private static boolean hasMissedItsMark(Cluster cluster, Slot store) {
        try {
            return Files.readString(cluster.logFile(store)).contains("mark from the archive");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
