package dev.tallowpay.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a shard may begin empty. */
class FoundingTest {
    private static final List<String> GROUP = List.of("store-0", "store-1", "store-2");

    @TempDir
    Path dir;

    @Test
    void aNewClusterBeginsOnceEvenIfEveryRecordOfThatIsLost() throws IOException {
        Cluster.init(dir.resolve("made"), Topology.load("tiny"));
        Path d = Files.move(dir.resolve("made"), dir.resolve("renamed"));
        assertThat(Launches.prepare(Cluster.open(d))).isEqualTo(GROUP);
        assertThat(Files.getPosixFilePermissions(d.resolve("store-0")))
                .allMatch(permission -> permission.name().startsWith("OWNER"));

        forget(d);

        assertThat(Launches.prepare(Cluster.init(d, Topology.load("tiny")))).isEmpty();
    }

    @Test
    void aFolderWithOnlyTheUsersOwnTopologyIsANewCluster() throws IOException {
        Files.writeString(dir.resolve("topology.yaml"), TopologyWriter.write(Topology.load("tiny")));

        assertThat(Launches.prepare(Cluster.init(dir, Cluster.wantedTopology(dir))))
                .isEqualTo(GROUP);
    }

    @Test
    void anImageOfAnUnstartedFolderFoundsNothing() throws IOException {
        Path d = Cluster.init(dir.resolve("d"), Topology.load("small")).dir();
        Folders.copy(d, dir.resolve("image"));
        Launches.prepare(Cluster.open(d));
        Folders.delete(d);
        Folders.copy(dir.resolve("image"), d);

        assertThatThrownBy(() -> Launches.prepare(Cluster.init(d, Topology.load("small"))))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("must not begin again");
        assertThat(d.resolve("store-0")).doesNotExist();

        Files.createDirectories(d.resolve("store-0/log"));
        assertThat(Launches.prepare(Cluster.open(d))).isEmpty();
    }

    @Test
    void onlyCopiesFromBeforeTheFirstLaunchFoundOtherHostsShards() throws IOException {
        Path app = initOnTwoHosts();
        Folders.copy(app, dir.resolve("early"));
        Launches.prepare(Cluster.open(app).onHost("app"));
        Path late = dir.resolve("late");
        Folders.copy(app, late);
        forget(late);

        assertThat(Launches.prepare(Cluster.open(dir.resolve("early")).onHost("db")))
                .isEqualTo(GROUP);
        assertThatThrownBy(() -> Launches.prepare(Cluster.open(late).onHost("db")))
                .hasMessageContaining("must not begin again");
    }

    @Test
    void aMachineThatIsGivenTheFirstCopyAgainFoundsNothing() throws IOException {
        Path master = initOnTwoHosts();
        Path db = dir.resolve("db");
        Folders.copy(master, db);
        assertThat(Launches.prepare(Cluster.open(db).onHost("db"))).isEqualTo(GROUP);

        Folders.delete(db);
        Folders.copy(master, db);

        assertThat(Launches.prepare(Cluster.open(db).onHost("db"))).isEmpty();
    }

    @Test
    void aNewClusterWithTheKeysOfAnEarlierOneBeginsOnTheSameMachine() throws IOException {
        Path master = initOnTwoHosts();
        Launches.prepare(Cluster.open(master).onHost("db"));
        byte[] linkKey = Files.readAllBytes(master.resolve("link.key"));
        Folders.delete(master);
        Files.write(Files.createDirectory(master).resolve("link.key"), linkKey);

        assertThat(Launches.prepare(Cluster.open(initOnTwoHosts()).onHost("db")))
                .isEqualTo(GROUP);
    }

    @Test
    void aPermitThatIsCopiedOverAFolderThatHasRunIsVoid() throws IOException {
        Path master = initOnTwoHosts();
        Path db = dir.resolve("db");
        Folders.copy(master, db);
        Launches.prepare(Cluster.open(db).onHost("db"));
        for (String store : GROUP) {
            Folders.delete(db.resolve(store));
        }

        Folders.copy(master.resolve("founding"), db.resolve("founding"));

        assertThat(Launches.prepare(Cluster.open(db).onHost("db"))).isEmpty();
    }

    @Test
    void oneGroupsDataShowsThatAnothersMissingVolumesAreNotNew() throws IOException {
        Cluster cluster = Cluster.init(dir, Topology.load("small"));
        Files.createDirectories(dir.resolve("store-5/log"));

        assertThat(Launches.prepare(cluster)).isEmpty();
    }

    @Test
    void nodesThatAreLaunchedOneByOneEachBegin() {
        Cluster cluster = Cluster.init(dir, Topology.load("tiny"));

        assertThat(cluster.slots().stream().flatMap(slot -> Launches.prepare(cluster, List.of(slot)).stream()))
                .isEqualTo(GROUP);
        assertThat(dir.resolve("founding")).doesNotExist();
    }

    @Test
    void aFurtherGroupBeginsAsOftenAsItIsPlannedAndNeverOnceItIsListed() throws IOException {
        Cluster cluster = Cluster.init(dir, Topology.load("tiny"));
        Launches.prepare(cluster);
        Folder folder = new Folder(dir);
        try (FreePorts ports = new FreePorts(cluster.topology())) {
            folder.keep(Planner.plan(cluster.map(), Topology.load("small"), ports.beside(cluster.map())));
        }
        cluster.reload();
        List<Slot> group = List.of(cluster.slot("store-3"), cluster.slot("store-4"), cluster.slot("store-5"));

        assertThat(Launches.prepare(cluster, group)).hasSize(3);
        Folders.delete(dir.resolve("store-3"));
        assertThat(Launches.prepare(cluster, group)).hasSize(3);

        folder.keep(cluster.map().listing(cluster.map().arrivals()));
        forget(dir);
        assertThat(Launches.prepare(Cluster.open(dir))).isEmpty();
    }

    private Path initOnTwoHosts() throws IOException {
        Path file = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, hosts: {
                  app: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, db: {address: 127.0.0.3, tiers: [store]}}}
                """);
        return Cluster.init(dir.resolve("app"), Topology.load(file.toString())).dir();
    }

    /** Leaves what the manual has a new host given. */
    private static void forget(Path folder) throws IOException {
        for (String name : List.of("seats", "run", "logs")) {
            Folders.delete(folder.resolve(name));
        }
        for (int store = 0; store < 6; store++) {
            Folders.delete(folder.resolve("store-" + store));
        }
    }
}
