package dev.tallowpay.cluster.seed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import dev.tallowpay.gateway.auth.Access;
import dev.tallowpay.node.config.SharedSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One cut is restored twice, into copies of one folder from {@code init}. */
class SeedingTest {
    private static final String HOSTS = ", hosts: {a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4}";

    @TempDir
    Path dir;

    @Test
    void eachRestoreOfAWholeClusterIsAnotherCluster() throws IOException {
        Blueprint saved = init("");

        assertThat(restore(saved, "real", Optional.empty())).isNotEqualTo(restore(saved, "trial", Optional.empty()));
    }

    @Test
    void theHostsOfOneRestoreAgree() throws IOException {
        Blueprint saved = init(HOSTS);

        assertThat(restore(saved, "a", Optional.of("a"))).isEqualTo(restore(saved, "b", Optional.of("b")));
    }

    @Test
    void anIdentityThatHasRunIsNotRestoredAgain() throws IOException {
        Path clusters = Files.createDirectories(dir.resolve("archive/clusters"));
        Blueprint saved = init(HOSTS + ", archive: " + dir.resolve("archive"));
        Files.createFile(clusters.resolve(HexFormat.of().toHexDigits(restore(saved, "trial", Optional.of("a")))));

        assertThatThrownBy(() -> restore(saved, "real", Optional.of("a")))
                .hasMessageContaining("'init' an empty folder");
        assertThatThrownBy(() -> new Folder(dir.resolve("real")).requireNoRestore())
                .isInstanceOf(InputException.class);
    }

    @Test
    void anArchiveThatIsGoneStopsNoRestore() throws IOException {
        assertThat(restore(init(HOSTS + ", archive: " + dir.resolve("gone")), "real", Optional.of("a")))
                .isNotZero();
    }

    @Test
    void aTopologyWithAnotherNameRestoresTheCutAgain() throws IOException {
        Path clusters = Files.createDirectories(dir.resolve("archive/clusters"));
        String keys = HOSTS + ", archive: " + dir.resolve("archive");
        Blueprint saved = init(keys);
        long first = restore(saved, "trial", Optional.of("a"));
        Files.createFile(clusters.resolve(HexFormat.of().toHexDigits(first)));
        init(keys + ", name: second");

        assertThat(restore(saved, "a", Optional.of("a")))
                .isNotEqualTo(first)
                .isEqualTo(restore(saved, "b", Optional.of("b")));
    }

    @Test
    void aTopologyThatIsSilentOnTheCutsGuardsGetsThemOnEveryHost() throws IOException {
        Blueprint saved = init(HOSTS + ", offers: required, limits: {'shopper:blocked': 0, 'merchant:m': 5}");
        init(HOSTS + ", limits: {'merchant:m': 9}");
        Access kept = new Access(List.of(), List.of(), Map.of("shopper:blocked", 0, "merchant:m", 9), true);

        restore(saved, "a", Optional.of("a"));
        restore(saved, "b", Optional.of("b"));
        Seeding.begin(dir.resolve("b"), saved, "cut", Instant.EPOCH, Optional.of("b"))
                .close();

        Cluster repeated = Cluster.open(dir.resolve("b"));
        assertThat(repeated.view()).isEqualTo(Cluster.open(dir.resolve("a")).view());
        assertThat(SharedSettings.of(repeated.view()).access()).isEqualTo(kept);
        assertThat(repeated.folder().topologies().wanted().access()).isEqualTo(kept);
    }

    private Blueprint init(String keys) throws IOException {
        Path topology = Files.writeString(
                dir.resolve("t.yaml"), "{gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: 1100" + keys + "}");
        return Blueprint.of(Setup.init(dir.resolve("kit"), Topology.load(topology.toString())));
    }

    private long restore(Blueprint saved, String name, Optional<String> host) throws IOException {
        Folders.copy(dir.resolve("kit"), dir.resolve(name));
        try (Seeding seeding = Seeding.begin(dir.resolve(name), saved, "cut", Instant.EPOCH, host)) {
            return seeding.cluster().view().getIdentity().getCluster();
        }
    }
}
