package dev.tallowpay.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnHostsTest {
    private static final String THREE_HERE = "a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4";

    @TempDir
    Path dir;

    @Test
    void aFolderWithoutAHostsNameDoesNotTakeOtherMachinesNodesForItsOwn() throws IOException {
        Cluster cluster = Cluster.init(dir.resolve("d"), topology("a: localhost, b: 127.0.0.3, c: 127.0.0.4"));
        assertThat(cluster.localSlots()).hasSize(6);

        Folder folder = new Folder(cluster.dir());
        folder.keep(cluster.map()
                .changing(
                        cluster.slot("store-2").posting(),
                        cluster.slot("store-2")
                                .posting()
                                .withMachine(new Host("c", "192.0.2.1", Host.LOCAL.tiers()).asMachine())));
        cluster.reload();

        assertThat(cluster.localSlots()).extracting(Slot::name).hasSize(5).doesNotContain("store-2");
    }

    @Test
    void runningOneNodeDoesNotMakeAFolderOneOfTheHostsThatItPlays() throws IOException {
        Cluster cluster = Cluster.init(dir.resolve("d"), topology(THREE_HERE));
        assertThat(cluster.hosting(cluster.slot("ledger-0")).host()).contains("a");

        NodeConfigs.write(new Folder(cluster.dir()), cluster.topology(), List.of(cluster.slot("store-1")));

        assertThat(cluster.hosting(cluster.slot("ledger-0")).host()).isEmpty();
    }

    @Test
    void aNodeThatTheMapListsIsNoStrayWhicheverHostTheFolderIsTakenFor() throws IOException {
        Cluster cluster = Cluster.init(dir.resolve("d"), topology(THREE_HERE));
        Folder folder = new Folder(cluster.dir());
        Slot slot = cluster.slot("store-1");
        NodeConfigs.write(folder, cluster.topology(), List.of(slot));
        Process node = new ProcessBuilder(
                        "sh",
                        "-c",
                        "read line",
                        "-cp",
                        NodeConfigs.file(folder, slot).toString())
                .directory(cluster.dir().toFile())
                .start();
        try {
            new Processes(folder).record(slot, node.pid());

            cluster.onHost("a").stopStrays(Duration.ZERO);
            assertThat(cluster.pid(slot)).hasValue(node.pid());

            folder.keep(cluster.map().changing(slot.posting(), slot.posting().withGeneration(2)));
            cluster.onHost("a").stopStrays(Duration.ZERO);
            assertThat(cluster.pid(slot)).isEmpty();
        } finally {
            node.destroyForcibly();
        }
    }

    private Topology topology(String hosts) throws IOException {
        String text = "{gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: 20000, hosts: {" + hosts + "}}";
        return Topology.load(Files.writeString(dir.resolve("t.yaml"), text).toString());
    }
}
