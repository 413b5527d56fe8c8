package dev.tallowpay.harness.drill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlacingTest {
    @Test
    void aDrillRefusesStoredDataUnlessItWasMadeForDrills(@TempDir Path root) throws IOException {
        Cluster cluster = Setup.init(root.resolve("cluster"), Topology.load("tiny"));
        Path data = root.resolve("data");
        Files.createDirectories(data.resolve("state"));
        Files.createSymbolicLink(cluster.dataDir(cluster.slot("store-0")), data);
        var machine = new DrillOptions.Machine(cluster.dir(), Host.LOCAL.name(), List.of(), null);

        assertThatThrownBy(() -> Placing.among(machine, root.resolve("out"))).hasMessageContaining("holds data");

        Files.createFile(data.resolve(Placing.MADE_FOR_DRILLS));
        Cluster placed = Placing.among(machine, root.resolve("out")).cluster();
        assertThat(placed.dataDir(placed.slot("store-0")).resolve("state")).isDirectory();
    }
}
