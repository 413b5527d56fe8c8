package dev.tallowpay.cluster.start;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.folder.HandOut;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundingPermitTest {
    @TempDir
    Path dir;

    /** A new machine's clock may be far behind. */
    @ParameterizedTest
    @ValueSource(ints = {2, -2})
    void anOldFolderFoundsNothingUntilItIsRenewed(int hoursOld) throws IOException {
        Cluster cluster = init("", Instant.now().minus(Duration.ofHours(hoursOld)));

        assertThatThrownBy(new Founding(cluster)::alone).hasMessageContaining("init --renew");
        assertThat(cluster.folder().view().read()).isEmpty();

        new HandOut(cluster.folder()).issue(Instant.now());
        assertThat(new FoundingPermit(cluster).take()).isEmpty();
    }

    @Test
    void theArchiveLetsOneCopyFoundAsOftenAsItTriesAndNoOther() throws IOException {
        Path archive = dir.resolve("archive");
        Cluster first = init(", archive: {url: " + archive + "}", Instant.now());
        Folders.copy(first.dir(), dir.resolve("copy"));
        Cluster copy = Cluster.open(dir.resolve("copy"));
        assertThatThrownBy(new Founding(first)::alone)
                .isInstanceOf(ClusterException.class)
                .hasMessageContaining("once its archive can be written");
        Files.createDirectory(archive);

        assertThat(new FoundingPermit(first).take()).isEmpty();
        assertThat(new FoundingPermit(first).take()).isEmpty();

        new HandOut(copy.folder()).issue(Instant.now());
        assertThatThrownBy(new Founding(copy)::alone).hasMessageContaining("has begun its cluster");
    }

    @Test
    void aHostThatLosesTheRaceIsToldThatAnotherFounds() throws IOException {
        Path archive = Files.createDirectory(dir.resolve("archive"));
        Cluster first = init(
                ", hosts: {a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4}, archive: {url: " + archive + "}", Instant.now());
        Folders.copy(first.dir(), dir.resolve("copy"));

        assertThat(new FoundingPermit(first.onHost("a")).take()).isEmpty();

        assertThat(new FoundingPermit(Cluster.open(dir.resolve("copy")).onHost("b"))
                        .take()
                        .orElseThrow())
                .startsWith("another host is founding the cluster");
    }

    private Cluster init(String keys, Instant at) throws IOException {
        Path topology = Files.writeString(
                dir.resolve("t.yaml"), "{gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: 1100" + keys + "}");
        Cluster cluster = Setup.init(dir.resolve("first"), Topology.load(topology.toString()));
        new HandOut(cluster.folder()).issue(at);
        return cluster;
    }
}
