package dev.tallowpay.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.files.Folders;
import dev.tallowpay.store.state.StateFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica's files rot, or are half copied. It must rebuild itself from its peers, with no operator. */
class DamagedFolderTest {
    private static final int WRITES = 300;

    @TempDir
    Path dir;

    @Test
    void damageAtRestIsFoundAndRepaired() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("cluster"), "tiny")) {
            Stores stores = withColdData(cluster);
            long balance = cluster.balance("shopper:ada");
            int leader = cluster.leader(0).index();

            flipABit(largest(stores.folder(leader).resolve("state/db"), ".sst"));

            awaitRepair(stores, leader);

            // This time a look-up meets the damage, long before the scrub's first pass.
            stores.stop(0, 1, 2);
            new Startup(stores.control()).up();
            int reader = cluster.leader(0).index();
            OptionalLong pid = stores.control().pid(stores.get(reader));
            flipABit(largest(stores.folder(reader).resolve("state/db"), ".sst"));
            stores.assertKept("cold", WRITES);
            awaitRepair(stores, reader);

            assertThat(stores.control().pid(stores.get(reader))).isEqualTo(pid);
            assertThat(cluster.balance("shopper:ada")).isEqualTo(balance);
            assertSound(stores);
        }
    }

    private static void awaitRepair(Stores stores, int index) {
        Eventually.until(
                "a repair",
                () -> AdminClient.get(stores.get(index), "/metrics")
                        .filter(metrics -> metrics.contains("tallowpay_store_snapshots_installed_total 1"))
                        .isPresent());
        stores.awaitReady(index);
    }

    @Test
    void replacingBothFollowersDoesNotSpreadTheLeadersDamage() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("cluster"), "tiny")) {
            Stores stores = withColdData(cluster);
            // As in a shard that has run for long, no log reaches back to the beginning, so a rebuild takes a snapshot.
            stores.stop(0, 1, 2);
            for (int i = 0; i < 3; i++) {
                Files.delete(largest(stores.folder(i).resolve("log"), ".log"));
            }
            new Startup(stores.control()).up();
            int leader = cluster.leader(0).index();

            flipABit(largest(stores.folder(leader).resolve("state/db"), ".sst"));
            for (int follower : List.of((leader + 1) % 3, (leader + 2) % 3)) {
                stores.stop(follower);
                Folders.delete(stores.folder(follower));
                stores.start(follower);
                stores.awaitReady(follower);
            }

            stores.awaitReady(leader);
            stores.assertKept("cold", WRITES);
            assertSound(stores);
        }
    }

    @Test
    void aLeaderWhoseLogHasRottedSendsItsStateInstead() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("cluster"), "tiny")) {
            Stores stores = withColdData(cluster);
            int leader = cluster.leader(0).index();
            int follower = (leader + 1) % 3;
            stores.stop(follower);
            Folders.delete(stores.folder(follower));

            // Either may lead by the time that the follower is up, and a sound log would need no snapshot.
            for (int source : List.of(leader, (leader + 2) % 3)) {
                rotEntry(largest(stores.folder(source).resolve("log"), ".log"), "cold" + WRITES / 3);
            }
            stores.start(follower);

            awaitRepair(stores, follower);
            stores.stop(leader);
            stores.assertKept("cold", WRITES);
        }
    }

    /** Each entry has a checksum of its own, so the log still serves. The scrub finds the rest. */
    @Test
    void aRottedFrameHeaderStopsNoRebuildAndItsSegmentIsDropped() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("cluster"), "tiny")) {
            Stores stores = withColdData(cluster);
            stores.stop(0);
            Folders.delete(stores.folder(0));
            List<Path> rotted = List.of(
                    largest(stores.folder(1).resolve("log"), ".log"),
                    largest(stores.folder(2).resolve("log"), ".log"));
            for (Path segment : rotted) {
                flipABit(segment, 0);
            }

            stores.start(0);

            Eventually.until("the damaged segments to go", () -> rotted.stream().allMatch(Files::notExists));
            for (int i = 0; i < 3; i++) {
                stores.awaitReady(i);
            }
            stores.stop(0, 1, 2);
            new Startup(stores.control()).up();
            stores.assertKept("cold", WRITES);
        }
    }

    @Test
    void aFolderThatIsDamagedOrHalfCopiedAtAStartIsRebuilt() throws IOException {
        List<Mishap> mishaps = List.of(
                folder -> flipABit(largest(folder.resolve("log"), ".log")),
                folder -> Files.delete(largest(folder.resolve("state/db"), ".sst")),
                folder -> flipABit(folder.resolve("state/db/lineage")),
                folder -> Folders.delete(folder.resolve("log")),
                folder -> Folders.delete(folder.resolve("state")));
        try (TestCluster cluster = TestCluster.up(dir.resolve("cluster"), "tiny")) {
            Stores stores = withColdData(cluster);
            for (Mishap mishap : mishaps) {
                Eventually.until(
                        "store-1 to have applied all",
                        () -> stores.status(1).facts().path("lag").asLong() == 0);
                stores.stop(1);
                mishap.befall(stores.folder(1));
                stores.start(1);
                stores.awaitReady(1);
                Eventually.until(
                        "the old data to go",
                        () -> !Files.exists(stores.folder(1).resolve("damaged")));
            }

            assertThat(Files.readAllLines(stores.control().logFile(stores.get(1))))
                    .filteredOn(line -> line.matches(
                            ".*(will be (dropped|written again)|does not open|Rebuilding from the peers).*"))
                    .hasSameSizeAs(mishaps);
            stores.assertKept("cold", WRITES);
            assertSound(stores);
        }
    }

    @Test
    void damageThatAllThreeFindAtOneStartCostsNoReplicaItsLog() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("cluster"), "tiny")) {
            Stores stores = withColdData(cluster);
            stores.stop(0, 1, 2);
            flipABit(largest(stores.folder(0).resolve("log"), ".log"));
            Files.delete(largest(stores.folder(1).resolve("state/db"), ".sst"));
            Files.writeString(stores.folder(2).resolve("state/db/CURRENT"), "MANIFEST-999999\n");

            for (int i = 0; i < 3; i++) {
                stores.start(i);
            }

            for (int i = 0; i < 3; i++) {
                stores.awaitReady(i);
                assertThat(stores.control().logFile(stores.get(i))).content().doesNotContain("Rebuilding");
            }
            stores.assertKept("cold", WRITES);
            assertSound(stores);
        }
    }

    @Test
    void threeStatesThatDoNotOpenAreBuiltAgainFromAWholeLog() throws IOException {
        try (TestCluster cluster = TestCluster.up(dir.resolve("cluster"), "tiny")) {
            Stores stores = withColdData(cluster);
            long balance = cluster.balance("shopper:ada");
            stores.stop(0, 1, 2);
            for (int i = 0; i < 3; i++) {
                Files.delete(largest(stores.folder(i).resolve("state/db"), ".sst"));
            }

            for (int i = 0; i < 3; i++) {
                stores.start(i);
            }

            for (int i = 0; i < 3; i++) {
                stores.awaitReady(i);
            }
            stores.assertKept("cold", WRITES);
            assertThat(cluster.balance("shopper:ada")).isEqualTo(balance);
            assertSound(stores);
        }
    }

    private interface Mishap {
        void befall(Path folder) throws IOException;
    }

    /** A restart puts all that was written into table files, and none of it in a cache. */
    private static Stores withColdData(TestCluster cluster) {
        Stores stores = new Stores(cluster);
        stores.topUp("cold", WRITES);
        stores.stop(0, 1, 2);
        new Startup(stores.control()).up();
        return stores;
    }

    private static void assertSound(Stores stores) throws IOException {
        stores.stop(0, 1, 2);
        for (int i = 0; i < 3; i++) {
            for (Path table : files(stores.folder(i).resolve("state/db"), ".sst")) {
                StateFiles.verify(table);
            }
        }
    }

    private static Path largest(Path folder, String suffix) throws IOException {
        return files(folder, suffix).stream()
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    }

    private static List<Path> files(Path folder, String suffix) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(suffix)).toList();
        }
    }

    /** A bit between two entries would not do: the leader checks and sends only the entries. */
    private static void rotEntry(Path segment, String key) throws IOException {
        int at = Files.readString(segment, ISO_8859_1).indexOf(key);
        assertThat(at).as("where the log has " + key).isPositive();
        flipABit(segment, at);
    }

    private static void flipABit(Path path) throws IOException {
        flipABit(path, Files.size(path) / 3);
    }

    private static void flipABit(Path path, long at) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(at);
            int old = file.read();
            file.seek(at);
            file.write(old ^ 1);
        }
    }
}
