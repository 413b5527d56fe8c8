package dev.tallowpay.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.files.Folders;
import dev.tallowpay.node.KeyFiles;
import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlueprintTest {
    @TempDir
    Path dir;

    @Test
    void theUsersOwnCertificateOutlivesItsMachine() throws IOException {
        Path machine = dir.resolve("machine");
        init("machine/issuer", "tls: true");
        Blueprint blueprint = Blueprint.of(init(
                "machine/prod",
                "gateway_certificate: {chain: machine/issuer/tls/gateway.pem, key: machine/issuer/tls/gateway.key}"));
        String chain = Files.readString(machine.resolve("issuer/tls/gateway.pem"));
        String key = Files.readString(machine.resolve("issuer/tls/gateway.key"));
        Folders.delete(machine);

        Seeding.begin(dir.resolve("new"), blueprint, "1", Optional.empty()).close();

        KeyFiles restored = Objects.requireNonNull(
                Cluster.open(dir.resolve("new")).topology().gatewayCertificate());
        assertThat(restored.certificate()).hasContent(chain);
        assertThat(restored.key()).hasContent(key);
    }

    @Test
    void theBackupsCopyOfACertificateMovesWithItsFolder() throws IOException {
        init("machine/issuer", "tls: true");
        Blueprint blueprint = Blueprint.of(init(
                "machine/prod",
                "gateway_certificate: {chain: machine/issuer/tls/gateway.pem, key: machine/issuer/tls/gateway.key}"));
        Folders.delete(dir.resolve("machine"));
        Seeding.begin(dir.resolve("new"), blueprint, "1", Optional.empty()).close();

        Folder renamed = new Folder(Files.move(dir.resolve("new"), dir.resolve("renamed")));

        KeyFiles restored = Objects.requireNonNull(renamed.settings().gatewayCertificate());
        assertThat(restored.certificate()).exists();
        assertThat(restored.key()).exists();
        assertThat(renamed.topologyEdited()).isFalse();

        Seeding.begin(dir.resolve("second"), Blueprint.of(Cluster.open(renamed.dir())), "2", Optional.empty())
                .close();
        Folder second = new Folder(dir.resolve("second"));
        assertThat(second.settings().gatewayCertificate()).isEqualTo(second.keptCertificate());
        assertThat(second.keptCertificate().key()).hasSameBinaryContentAs(restored.key());
    }

    @Test
    void anInterruptedRestoreIsNotFinishedWithAnotherTopology() throws IOException {
        Blueprint plain = Blueprint.of(init("plain", "tls: false"));
        Blueprint secure = Blueprint.of(init("secure", "tls: true"));
        Seeding.begin(dir.resolve("new"), plain, "1", Optional.empty()).close();

        assertThatThrownBy(() -> Seeding.begin(dir.resolve("new"), secure, "2", Optional.empty()))
                .hasMessageContaining("half restored");
        Seeding.begin(dir.resolve("new"), plain, "3", Optional.empty()).close();
    }

    @Test
    void aClusterThatReplaceHasLeftOnTwoStoreHostsIsRestored() throws IOException {
        Cluster prod = onTwoStoreHosts();
        try (Seeding seeding = Seeding.begin(dir.resolve("new"), Blueprint.of(prod), "1", Optional.empty())) {
            assertThat(seeding.stores()).hasSize(3);
        }

        Cluster restored = Cluster.open(dir.resolve("new"));
        assertThat(restored.topologyEdited()).isFalse();
        assertThat(Cluster.wantedTopology(restored.dir())).isEqualTo(prod.topology());
    }

    @Test
    void itsOwnFolderStillOpensAfterAColdStart() throws IOException {
        Cluster prod = onTwoStoreHosts();

        Cluster again = Cluster.init(prod.dir(), Cluster.wantedTopology(prod.dir()));

        assertThat(again.slots()).isEqualTo(prod.slots());
        assertThat(again.topologyEdited()).isFalse();
    }

    private Cluster onTwoStoreHosts() throws IOException {
        Cluster cluster = init("prod", "hosts: {a: 127.0.0.2}");
        ClusterMap map = cluster.map();
        Machine b = new Host("b", "127.0.0.3", Host.LOCAL.tiers()).asMachine();
        try (FreePorts ports = new FreePorts(cluster.topology())) {
            ClusterMap moved =
                    Planner.reseat(map, Map.of(cluster.slot("store-1").posting(), b), ports.beside(map));
            new Folder(cluster.dir())
                    .keep(map.with(List.of(map.machines().getFirst(), b), moved.postings(), map.slots()));
        }
        return Cluster.open(cluster.dir());
    }

    private Cluster init(String name, String setting) throws IOException {
        Path file = Files.writeString(
                dir.resolve("t.yaml"), "{gateway: 1, pricing: 1, ledger: 1, store: 3, " + setting + "}");
        return Cluster.init(dir.resolve(name), Topology.load(file.toString()));
    }
}
