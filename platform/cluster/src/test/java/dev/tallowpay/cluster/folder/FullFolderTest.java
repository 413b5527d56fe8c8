package dev.tallowpay.cluster.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Founded;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Launch;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.SmallDisk;
import dev.tallowpay.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link #main} on a small file system of its own, mounted in a private namespace. */
class FullFolderTest {
    private static final int DISK_BYTES = 1 << 20;

    @Test
    void aNodeIsLaunchedAgainOnAFullDiskAndCanBeStopped(@TempDir Path disk) throws Exception {
        new SmallDisk(disk, DISK_BYTES).run(FullFolderTest.class);
    }

    public static void main(String[] args) throws IOException {
        Cluster made = Founded.from(Setup.init(Path.of(args[0], "cluster"), Topology.load("tiny")));
        Slot store = made.slot("store-1");
        Launch idle = new Launch("Unused", List.of(), Map.of(), List.of("sh", "-c", "exec sleep 600"));
        Cluster cluster = made.asHost(store.host().name()).launching(_ -> idle);
        Folder folder = new Folder(cluster.dir());
        try {
            new Startup(cluster).start(List.of(store));
            long first = cluster.pid(store).orElseThrow();
            cluster.kill(List.of(store));
            // It now has less room than the next one needs.
            Files.writeString(folder.manifest(), "{}");
            assertThatThrownBy(() -> Files.write(Path.of(args[0], "ballast"), new byte[DISK_BYTES]))
                    .hasMessageContaining("No space left");

            // As `up` does first.
            Setup.init(cluster.dir(), cluster.folder().topologies().wanted());
            new Startup(cluster).start(List.of(store));

            long second = cluster.pid(store).orElseThrow();
            assertThat(second).isNotEqualTo(first);
            assertThat(NodeConfig.read(folder.run(store, ".properties")).id()).isEqualTo(store.id());
            assertThat(new ObjectMapper().readTree(folder.manifest().toFile()).findValuesAsText("pid"))
                    .contains(Long.toString(second));
            try (Stream<Path> files = Files.walk(cluster.dir())) {
                assertThat(files).noneMatch(file -> file.toString().endsWith(".draft"));
            }
            assertThatThrownBy(() -> folder.publish(folder.manifest(), "x".repeat(DISK_BYTES)))
                    .isInstanceOf(ClusterException.class);
            assertThat(new ObjectMapper().readTree(folder.manifest().toFile()).has("nodes"))
                    .isTrue();
        } finally {
            cluster.kill(cluster.localDaemons());
        }
    }
}
