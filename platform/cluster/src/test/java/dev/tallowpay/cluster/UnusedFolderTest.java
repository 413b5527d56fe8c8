package dev.tallowpay.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder as the {@code init} of release 0.4.0 left it. */
class UnusedFolderTest {
    @TempDir
    Path dir;

    @BeforeEach
    void makeAsTheLastRelease() throws IOException {
        Cluster.init(dir, Topology.load("tiny"));
        Folders.delete(dir.resolve("founding"));
        editManifest("\"founds_by_permit\" : true,", "");
    }

    @Test
    void itBeginsOnce() throws IOException {
        assertThat(Launches.prepare(Cluster.init(dir, Topology.load("tiny")))).hasSize(3);

        for (String trace : new String[] {"seats", "run", "logs", "store-0", "store-1", "store-2"}) {
            Folders.delete(dir.resolve(trace));
        }
        assertThat(Launches.prepare(Cluster.init(dir, Topology.load("tiny")))).isEmpty();
    }

    @Test
    void oneThatNamesAProcessHasRunHoweverOftenItIsSetUp() throws IOException {
        editManifest("\"pid\" : null", "\"pid\" : 4711");

        Cluster.init(dir, Topology.load("tiny"));

        assertThat(Launches.prepare(Cluster.init(dir, Topology.load("tiny")))).isEmpty();
    }

    @Test
    void anImageOfItIsRefusedForWhatItIs() throws IOException {
        Path id = Files.setLastModifiedTime(dir.resolve("cluster.id"), FileTime.fromMillis(1_000_000));
        assumeTrue(!Files.getAttribute(id, "creationTime").equals(Files.getLastModifiedTime(id)), "no birth times");

        assertThatThrownBy(() -> Cluster.init(dir, Topology.load("tiny"))).hasMessageContaining("was copied");
    }

    private void editManifest(String from, String to) throws IOException {
        Path manifest = dir.resolve("cluster.json");
        Files.writeString(manifest, Files.readString(manifest).replace(from, to));
    }
}
