package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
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
    private static final String MOUNT = "mount -t tmpfs -o size=" + DISK_BYTES + " tmpfs \"$0\"";

    @Test
    void aNodeIsLaunchedAgainOnAFullDiskAndCanBeStopped(@TempDir Path disk) throws Exception {
        Process probe = new ProcessBuilder("env", "unshare", "-rm", "sh", "-c", MOUNT, disk.toString()).start();
        assumeTrue(
                probe.waitFor() == 0 || System.getenv("TALLOWPAY_REQUIRE_TOOLS") != null,
                "needs user namespaces, to mount a small file system");

        Process run = new ProcessBuilder(
                        "unshare",
                        "-rm",
                        "sh",
                        "-c",
                        MOUNT + " && exec \"$@\"",
                        disk.toString(),
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        FullFolderTest.class.getName(),
                        disk.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(run.getInputStream().readAllBytes(), UTF_8);
        assertThat(run.waitFor()).as(output).isZero();
    }

    public static void main(String[] args) throws IOException {
        Cluster made = Cluster.init(Path.of(args[0], "cluster"), Topology.load("tiny"));
        Slot store = made.slot("store-1");
        Launch idle = new Launch("Unused", List.of(), Map.of(), List.of("sh", "-c", "exec sleep 600"));
        Cluster cluster = made.asHost(store.host().name()).launching(_ -> idle);
        Folder folder = new Folder(cluster.dir());
        try {
            cluster.start(List.of(store));
            long first = cluster.pid(store).orElseThrow();
            cluster.kill(List.of(store));
            // It now has less room than the next one needs.
            Files.writeString(folder.manifest(), "{}");
            assertThatThrownBy(() -> Files.write(Path.of(args[0], "ballast"), new byte[DISK_BYTES]))
                    .hasMessageContaining("No space left");

            cluster.start(List.of(store));

            long second = cluster.pid(store).orElseThrow();
            assertThat(second).isNotEqualTo(first);
            assertThat(cluster.runs(store)).isTrue();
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
            cluster.kill(List.of(store));
        }
    }
}
