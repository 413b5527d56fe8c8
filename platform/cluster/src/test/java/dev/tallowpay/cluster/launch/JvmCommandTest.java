package dev.tallowpay.cluster.launch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.process.Launch;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmCommandTest {
    @Test
    void aTopologysCollectorIsTheOnlyOne(@TempDir Path dir) throws IOException {
        Path topology = Files.writeString(
                dir.resolve("t.yaml"),
                "{gateway: 1, pricing: 1, ledger: 1, store: {nodes: 3, jvm_flags: ['-XX:+UseG1GC']}}");
        Cluster cluster = Setup.init(dir.resolve("d"), Topology.load(topology.toString()));

        assertThat(new JvmCommand(cluster)
                        .of(cluster.slot("store-0"), Launch.PRODUCTION)
                        .command())
                .filteredOn(word -> word.startsWith("-XX:+Use") && word.endsWith("GC"))
                .containsExactly("-XX:+UseG1GC");
    }

    @Test
    void aStoresHeapHasRoomForItsSegments(@TempDir Path dir) throws IOException {
        Path topology = Files.writeString(
                dir.resolve("t.yaml"),
                "{gateway: 1, pricing: 1, ledger: {nodes: 1, heap_mib: 40}, store: {nodes: 3, heap_mib: 40}}");
        Cluster cluster = Setup.init(dir.resolve("d"), Topology.load(topology.toString()));
        JvmCommand command = new JvmCommand(cluster);

        assertThat(command.of(cluster.slot("store-0"), Launch.PRODUCTION).command())
                .contains("-Xmx96m", "-Xms96m");
        assertThat(command.of(cluster.slot("ledger-0"), Launch.PRODUCTION).command())
                .contains("-Xmx40m");
    }

    /** journal/bugs/store-resident-memory-creeps.md shows what that is worth. */
    @Test
    void aStoreGivesFreedMemoryBack(@TempDir Path dir) {
        Cluster cluster = Setup.init(dir, Topology.load("tiny"));
        JvmCommand command = new JvmCommand(cluster);

        assertThat(command.of(cluster.slot("store-0"), Launch.PRODUCTION).command())
                .anyMatch(word -> word.matches("-XX:TrimNativeHeapInterval=[1-9][0-9]*"));
    }
}
