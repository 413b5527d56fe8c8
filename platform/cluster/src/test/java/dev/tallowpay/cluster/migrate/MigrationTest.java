package dev.tallowpay.cluster.migrate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.layout.Ports;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.TierPlan;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.OldFolder;
import dev.tallowpay.files.Folders;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.gateway.auth.Issuer;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationTest {
    private static final String TOKEN_KEY = "t".repeat(64);
    private static final String TOPOLOGY =
            "{gateway: 2, pricing: 1, ledger: 1, store: 6, base_port: 1100, name: t, hosts: {a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4}}";

    @TempDir
    Path dir;

    @Test
    void everyHostComesToOneCharterWithTheOldIdKeysAndPorts() {
        Folder a = oldFolder("a");
        Folder b = oldFolder("b");
        assertThatThrownBy(() -> Cluster.open(a.dir())).hasMessageContaining("is of an earlier release");

        new Migration(a).run();
        new Migration(b).run();

        Cluster cluster = Cluster.open(a.dir());
        assertThat(Cluster.open(b.dir()).view()).isEqualTo(cluster.view());
        assertThat(cluster.id()).isEqualTo("00000000000000ab");
        assertThat(cluster.tokenKey()).asString().isEqualTo(TOKEN_KEY);
        assertThat(Keys.accepted(cluster.view().getTokenKeys())).hasSize(2);
        assertThat(cluster.slot("gateway-1").url()).hasToString("http://127.0.0.3:1101");
        assertThat(cluster.layout().isBeginning()).isFalse();
        assertThat(a.dir().resolve("map")).doesNotExist();
    }

    @Test
    void zonesThatAreDeclaredWhileTheClusterIsDownAreInItsCharter() {
        Folder folder = oldFolder("all");
        folder.write(
                folder.topologies().usersFile(),
                TOPOLOGY.replaceAll("127\\.0\\.0\\.([0-9])", "{address: $0, zone: z$1}"));

        new Migration(folder).run();

        assertThat(Cluster.open(folder.dir()).layout().hosts()).map(Host::zone).containsExactly("z2", "z3", "z4");
        assertThat(folder.topologies().isEdited()).isFalse();
    }

    @Test
    void hostsThatMissedAnApplyOrARotationComeToTheNewestCharter() {
        try (Ports.Lease lease = Ports.leaseAvoiding(64, new TreeSet<>())) {
            String before = TOPOLOGY.replace("1100", lease.basePort() + ", tls: false");
            String grown = before.replace("store: 6", "store: 9");
            Folder current = oldFolder("all", grown);
            OldFolder.Builder newest = OldFolder.newBuilder()
                    .setCluster(0xab)
                    .setMap(OldMap.first(current.topologies().inForce(), lease.basePort())
                            .text()
                            .replace("version 1", "version 2"))
                    .addAllTokenKeys(List.of(key("p"), key("t")))
                    .addLinkKeys(key("l"));
            OldFolder missedRotation = newest.clone()
                    .addHosts("b")
                    .clearTokenKeys()
                    .addTokenKeys(key("p"))
                    .build();
            // It has no gateway, and was never told that its issuer had been removed.
            Folder stale = oldFolder("c", withIssuers(before, "dropped"));
            stale.setHost("c");
            stale.rename(stale.dir().resolve("token.key.previous"), stale.tokenKey());
            OldFolder missedApply = newest.clone()
                    .addHosts("a")
                    .setMap(OldMap.first(stale.topologies().inForce(), lease.basePort())
                            .text())
                    .build();

            try (Rendezvous a = new Rendezvous(missedApply, Map.of(), null);
                    Rendezvous b = new Rendezvous(missedRotation, Map.of(), null);
                    ExecutorService hosts = Executors.newVirtualThreadPerTaskExecutor()) {
                List.of(a, b).forEach(host -> hosts.execute(() -> host.await(_ -> {})));
                new Migration(stale).run();
            }

            new Migration(current).run();
            Cluster migrated = Cluster.open(stale.dir());
            assertThat(migrated.view()).isEqualTo(Cluster.open(current.dir()).view());
            assertThat(migrated.topology().shards()).isEqualTo(3);
            assertThat(migrated.topology().access().issuers()).isEmpty();
            assertThat(migrated.tokenKey()).asString().isEqualTo(TOKEN_KEY);
        }
    }

    @Test
    void everyHostTakesATiersSettingsFromOneThatRunsIt() {
        try (Ports.Lease lease = Ports.leaseAvoiding(64, new TreeSet<>())) {
            String plain = TOPOLOGY.replace("1100", lease.basePort() + ", tls: false");
            String tuned =
                    plain.replace("gateway: 2", "gateway: {nodes: 2, heap_mib: %s, cpus: '0', jvm_flags: [-Dx=y]}");
            Folder store = oldFolder("c", plain);
            store.setHost("c");
            OldFolder.Builder other = OldFolder.newBuilder()
                    .setCluster(0xab)
                    .setMap(OldMap.first(store.topologies().inForce(), lease.basePort())
                            .text())
                    .addTokenKeys(key("t"))
                    .addLinkKeys(key("l"));
            List<String> notes = new ArrayList<>();

            try (Rendezvous a = new Rendezvous(
                            other.clone()
                                    .addHosts("a")
                                    .setTopology(tuned.formatted(700))
                                    .build(),
                            Map.of(),
                            null);
                    Rendezvous b = new Rendezvous(
                            other.addHosts("b")
                                    .setTopology(tuned.formatted(900))
                                    .build(),
                            Map.of(),
                            null);
                    ExecutorService hosts = Executors.newVirtualThreadPerTaskExecutor()) {
                List.of(a, b).forEach(host -> hosts.execute(() -> host.await(_ -> {})));
                new Migration(store).run(notes::add);
            }

            assertThat(store.topologies().wanted().tier(Tier.GATEWAY))
                    .extracting(TierPlan::heapMib, TierPlan::cpus, TierPlan::jvmFlags)
                    .containsExactly(700, List.of(0), List.of("-Dx=y"));
            assertThat(notes).anyMatch(note -> note.contains("differ in the settings of [gateway]"));
        }
    }

    @Test
    void noHostRevivesARetiredKeyAndAMinorityDecidesNothing() {
        String map = OldMap.first(oldFolder("a").topologies().inForce(), 1100).text();
        OldFolder.Builder a = OldFolder.newBuilder().setMap(map).addHosts("a").addTokenKeys(key("p"));
        OldFolder c = OldFolder.newBuilder()
                .setMap(map)
                .addHosts("c")
                .addTokenKeys(key("t"))
                .addReplacedTokenKeys(Sha256.of(key("p").toByteArray()).substring(0, 16))
                .build();

        assertThat(new OldFolders(List.of(a.build())).suffice()).isFalse();
        assertThat(new OldFolders(List.of(a.build(), c)).suffice()).isTrue();
        assertThat(new OldFolders(List.of(a.build(), c)).tokenKeys()).containsExactly(key("t"));
        assertThat(new OldFolders(List.of(a.addTokenKeys(key("t")).build(), c)).tokenKeys())
                .containsExactly(key("t"));
    }

    @Test
    void onlyTheIssuersOfAllHostsWithGatewaysAreKept() {
        String map = OldMap.first(oldFolder("any").topologies().inForce(), 1100).text();
        List<OldFolder> folders = Map.of(
                        "a", withIssuers(TOPOLOGY, "dropped", "kept"),
                        "b", withIssuers(TOPOLOGY, "kept"),
                        "c", withIssuers(TOPOLOGY, "dropped"))
                .entrySet()
                .stream()
                .map(host -> OldFolder.newBuilder()
                        .setMap(map)
                        .addHosts(host.getKey())
                        .putAllNodeSettings(oldFolder(host.getKey(), host.getValue())
                                .topologies()
                                .inForce()
                                .shared()
                                .toMap())
                        .build())
                .toList();

        assertThat(new OldFolders(folders)
                        .gatewaySettings()
                        .orElseThrow()
                        .access()
                        .issuers())
                .map(Issuer::issuer)
                .containsExactly("kept");
    }

    private static String withIssuers(String topology, String... names) {
        String issuers = Stream.of(names)
                .map("{issuer: %s, jwks_url: 'https://login.example/keys', audience: a, role: operator}"::formatted)
                .collect(Collectors.joining(", "));
        return topology.replace("name: t", "name: t, issuers: [" + issuers + "]");
    }

    private static ByteString key(String letter) {
        return ByteString.copyFromUtf8(letter.repeat(64));
    }

    /** A folder in a file's place stops it at that file. */
    @ParameterizedTest
    @ValueSource(strings = {"view/current", "view/plan"})
    void itGoesOnAfterAnInterruption(String file) throws IOException {
        Folder whole = oldFolder("whole");
        Folder folder = oldFolder("interrupted");
        Files.createDirectories(folder.dir().resolve(file, "in-the-way"));
        assertThatThrownBy(new Migration(folder)::run).isInstanceOf(ClusterException.class);
        assertThat(folder.topologies().appliedFile())
                .as("what shuts the earlier release out")
                .content()
                .contains("repair_after");
        Folders.delete(folder.dir().resolve(file));

        new Migration(folder).run();
        new Migration(whole).run();

        assertThat(Cluster.open(folder.dir()).view())
                .isEqualTo(Cluster.open(whole.dir()).view());
    }

    @Test
    void aWaitingKeyIsRefusedAndNothingChanges() {
        Folder folder = oldFolder("a");
        folder.write(folder.dir().resolve("token.key.next"), "n".repeat(64));

        assertThatThrownBy(new Migration(folder)::run).hasMessageContaining("token.key.next is waiting");

        assertThat(folder.topologies().appliedFile()).hasContent(TOPOLOGY);
        assertThat(folder.view().dir()).doesNotExist();
    }

    @Test
    void aFolderThatWasNeverStartedLosesItsTokenKey() {
        Folder folder = oldFolder("a");
        folder.write(folder.dir().resolve("founding/unstarted"), "");

        new Migration(folder).run();

        assertThat(Cluster.open(folder.dir()).view().hasIdentity()).isFalse();
        assertThat(folder.tokenKey()).doesNotExist();
    }

    private Folder oldFolder(String name) {
        return oldFolder(name, TOPOLOGY);
    }

    private Folder oldFolder(String name, String topology) {
        Folder folder = new Folder(dir.resolve(name));
        Map.of(
                        "applied-topology",
                        topology,
                        "topology.yaml",
                        topology,
                        "token.key",
                        TOKEN_KEY,
                        "token.key.previous",
                        "p".repeat(64),
                        "link.key",
                        "l".repeat(64),
                        "cluster.id",
                        "00000000000000ab\n")
                .forEach((file, text) -> folder.write(folder.dir().resolve(file), text));
        OldMap.first(
                        folder.topologies().inForce(),
                        folder.topologies().inForce().basePort().orElseThrow())
                .writeTo(folder, folder.dir().resolve("map"));
        return folder;
    }
}
