package dev.tallowpay.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The folder of a host that has only heard that d has taken over from c, and that there is a second ledger. */
class TopologyEditTest {
    private static final String OLD = "{gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: 20000,"
            + " hosts: {a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4}}";
    private static final String NEW =
            OLD.replace("c: 127.0.0.4", "d: 127.0.0.5").replace("ledger: 1", "ledger: 2");

    @TempDir
    Path dir;

    @BeforeEach
    void missTheChange() throws IOException {
        Cluster cluster = Cluster.init(dir, edit(OLD));
        new Folder(dir).keep(Planner.atOnce(cluster.map(), edit(NEW), _ -> 21_000));
    }

    @Test
    void anEditOfSettingsKeepsTheNewShape() throws IOException {
        String heap = "store: {nodes: 3, heap_mib: 777}";
        Topology expected = edit(NEW.replace("store: 3", heap));
        edit(OLD.replace("store: 3", heap));

        assertThat(Cluster.wantedTopology(dir)).isEqualTo(expected);
        Cluster.open(dir).requireEditToUndoNothing();
    }

    @Test
    void anEditOfTheOldShapeIsRefused() throws IOException {
        edit(OLD.replace("gateway: 1", "gateway: 2"));

        assertThatThrownBy(Cluster.open(dir)::requireEditToUndoNothing)
                .isInstanceOf(InputException.class)
                .hasMessageContaining("host c, host d, the number of ledger nodes");
    }

    @Test
    void anEditOfTheNewShapeIsTakenAsItIs() throws IOException {
        Topology next = edit(NEW.replace("gateway: 1", "gateway: 2").replace("ledger: 2", "ledger: 3"));

        Cluster.open(dir).requireEditToUndoNothing();
        assertThat(Cluster.wantedTopology(dir)).isEqualTo(next);
    }

    private Topology edit(String text) throws IOException {
        return Topology.load(
                Files.writeString(dir.resolve("topology.yaml"), text).toString());
    }
}
