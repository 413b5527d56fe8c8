package dev.tallowpay.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Founded;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.launch.Launching;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessesTest {
    @TempDir
    Path dir;

    @Test
    void aProcessThatCouldNotBeRecordedNeverBecomesANode() throws IOException {
        Cluster cluster = Setup.init(dir, Topology.load("tiny"));
        Files.createDirectories(
                cluster.folder().run(cluster.slot("store-0"), ".pid").resolve("in-the-way"));
        Processes processes = new Processes(new Folder(dir));

        assertThatThrownBy(() -> processes.launch(cluster.slot("store-0"), new ProcessBuilder("touch", "unrecorded")))
                .isInstanceOf(ClusterException.class);
        processes.launch(cluster.slot("store-1"), new ProcessBuilder("touch", "recorded"));
        ProcessHandle.current().children().forEach(child -> child.onExit().join());

        assertThat(dir.resolve("recorded")).exists();
        assertThat(dir.resolve("unrecorded")).doesNotExist();
    }

    @Test
    void aStrangerWithARecycledPidIsLeftAlone() throws IOException {
        Cluster cluster = Setup.init(dir, Topology.load("tiny"));
        Slot slot = cluster.slot("store-0");
        Path pidFile = cluster.folder().run(slot, ".pid");
        Process stranger =
                new ProcessBuilder("sleep", "600").directory(dir.toFile()).start();
        try {
            ProcessId real = ProcessId.of(stranger.pid()).orElseThrow();
            Files.writeString(pidFile, new ProcessId(real.pid(), real.birth() + "0").format());
            assertThat(cluster.pid(slot)).isEmpty();
            cluster.down();
            cluster.kill(List.of(slot));
            assertThat(real.alive()).isTrue();

            Files.writeString(pidFile, real.format());
            cluster.down();
            assertThat(real.alive()).isFalse();
        } finally {
            stranger.destroyForcibly();
        }
    }

    @Test
    void aStrayFileThatCannotBeReadStopsNoLaunch() throws IOException {
        Cluster cluster = idle();
        Path stray = Files.setPosixFilePermissions(Files.createFile(dir.resolve("token.key.bak")), Set.of());
        Assumptions.assumeFalse(Files.isReadable(stray), "this user can read every file");
        try {
            assertThat(new Launching(cluster).launch(Slot.class::isInstance)).hasSize(6);
        } finally {
            cluster.kill(cluster.slots());
        }
    }

    @Test
    void aNodeThatWasKilledOnPurposeStartsOnlyByName() {
        Cluster cluster = idle();
        Slot victim = cluster.slot("ledger-0");
        Launching launching = new Launching(cluster);
        try {
            launching.launch(victim::equals);
            cluster.kill(List.of(victim));

            assertThat(launching.launchUnlessHeld(victim::equals)).isEmpty();
            assertThat(launching.launch(victim::equals)).containsExactly(victim);
        } finally {
            cluster.kill(cluster.slots());
        }
    }

    private Cluster idle() {
        return Founded.from(Setup.init(dir, Topology.load("tiny")))
                .launching(_ -> new Launch("Unused", List.of(), Map.of(), List.of("sh", "-c", "exec sleep 600")));
    }
}
