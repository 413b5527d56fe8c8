package dev.tallowpay.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SetupTest {
    @TempDir
    Path dir;

    @Test
    void secretsAreRandomPrivateAndKept() throws IOException {
        Cluster first = Cluster.init(dir.resolve("a"), onHost("192.0.2.1"));
        byte[] key = first.tokenKey();

        assertThat(Cluster.init(dir.resolve("b"), Topology.load("tiny")).tokenKey())
                .isNotEqualTo(key);
        assertThat(Cluster.init(dir.resolve("a"), onHost("192.0.2.1")).tokenKey())
                .isEqualTo(key);
        for (String secret : List.of("token.key", "link.key", "tls/ca.key", "tls/node.key", "tls/gateway.key")) {
            assertThat(PosixFilePermissions.toString(
                            Files.getPosixFilePermissions(first.dir().resolve(secret))))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void aFolderThatHasLostItsPortsNeverCountsThemFromZero() throws IOException {
        Path pinned = dir.resolve("pinned");
        List<Slot> slots = Cluster.init(pinned, onHost("192.0.2.1")).slots();
        Folders.delete(pinned.resolve("map"));
        assertThat(Cluster.open(pinned).slots()).isEqualTo(slots);

        Path free = Cluster.init(dir.resolve("free"), Topology.load("tiny")).dir();
        Folders.delete(free.resolve("map"));
        Files.writeString(free.resolve("run/base-port"), "");
        Cluster cluster = Cluster.open(free);
        assertThatThrownBy(() -> cluster.start(cluster.slots()))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("run 'up'");
    }

    @Test
    void aHostThatMovesGetsANewCertificateFromTheSameAuthority() throws IOException, GeneralSecurityException {
        Path gateway = dir.resolve("d/tls/gateway.pem");
        X509Certificate authority =
                certificate(Cluster.init(dir.resolve("d"), onHost("192.0.2.1")).authorityFile());
        X509Certificate before = certificate(gateway);

        Cluster.init(dir.resolve("d"), onHost("192.0.2.1"));
        assertThat(certificate(gateway)).isEqualTo(before);

        Cluster.init(dir.resolve("d"), onHost("pay.example"));
        assertThat(certificate(gateway).getSubjectAlternativeNames()).containsExactly(List.of(2, "pay.example"));
        certificate(gateway).verify(authority.getPublicKey());
    }

    @Test
    void hostsThatEachTurnTlsOnTrustEachOtherUntilCertificatesAreReplaced()
            throws IOException, GeneralSecurityException {
        String text =
                "{gateway: 1, pricing: 1, ledger: 1, store: 3, hosts: {a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4}, tls: %s}";
        Path a = Cluster.init(dir.resolve("a"), topology(text.formatted(false))).dir();
        Folders.copy(a, dir.resolve("b"));

        X509Certificate ours =
                certificate(Cluster.init(a, topology(text.formatted(true))).authorityFile());
        X509Certificate theirs = certificate(
                Cluster.init(dir.resolve("b"), topology(text.formatted(true))).authorityFile());

        certificate(dir.resolve("b/tls/node.pem")).verify(ours.getPublicKey());
        assertThat(theirs.getSerialNumber()).isEqualTo(ours.getSerialNumber());
        Folders.delete(a.resolve("tls"));
        assertThat(certificate(Cluster.init(a, topology(text.formatted(true))).authorityFile())
                        .getPublicKey())
                .isNotEqualTo(ours.getPublicKey());
    }

    /** The store's folder is as release 0.4.0 left it after a rotation that it had no part in. */
    @Test
    void aHostWhoseTokenKeyMayBeOldMakesNoAuthorityOfItsOwn() throws IOException, GeneralSecurityException {
        String text = """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, tls: %s, hosts: {
                  app: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, db: {address: 127.0.0.3, tiers: [store]}}}
                """;
        Path app = Cluster.init(dir.resolve("app"), topology(text.formatted(false)))
                .dir();
        Path db = dir.resolve("db");
        Files.delete(app.resolve("token-key-standing"));
        Folders.copy(app, db);
        new Folder(app).setHost("app");
        new Folder(db).setHost("db");
        Files.writeString(app.resolve("token.key"), "n".repeat(64));
        Topology secure = topology(text.formatted(true));
        X509Certificate authority = certificate(Cluster.init(app, secure).authorityFile());

        assertThatThrownBy(() -> Cluster.init(db, secure)).hasMessageContaining("copy its tls/");

        Folders.copy(app.resolve("tls"), db.resolve("tls"));
        Cluster.init(db, secure);
        certificate(db.resolve("tls/node.pem")).verify(authority.getPublicKey());
    }

    @Test
    void statelessTiersMayGrowButShardsMayNot() throws IOException {
        Topology tiny = Topology.load("tiny");
        Launches.prepare(Cluster.init(dir, tiny));

        assertThat(Cluster.init(
                                dir,
                                tiny.withTier(
                                        Tier.LEDGER, tiny.tier(Tier.LEDGER).withNodes(5, 0)))
                        .slots(Tier.LEDGER))
                .hasSize(5);
        assertThatThrownBy(() -> Cluster.init(dir, Topology.load("small")))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("cannot be moved to 2");

        Files.writeString(dir.resolve("topology.yaml"), TopologyWriter.write(Topology.load("small")));
        assertThatThrownBy(() -> Cluster.init(dir, Cluster.wantedTopology(dir)))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("cannot be moved to 2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aGroupsReplicasMoveOneAtATime(boolean onlyABareDataFolder) throws IOException {
        Cluster cluster = Cluster.init(dir, onHosts("a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4"));
        if (onlyABareDataFolder) {
            Files.createDirectory(cluster.dataDir(cluster.slot("store-0")));
        } else {
            Launches.prepare(cluster.onHost("a"));
        }

        assertThatThrownBy(() -> Cluster.init(dir, onHosts("a: 127.0.0.2, d: 127.0.0.5, e: 127.0.0.6")))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("from [a, b, c] to [a, d, e]");
        assertThat(Cluster.init(dir, onHosts("b: 127.0.0.3, c: 127.0.0.4, a: 127.0.0.2"))
                        .slots())
                .isEqualTo(cluster.slots());
        assertThat(Cluster.init(dir, onHosts("a: 127.0.0.9, d: 127.0.0.5, c: 127.0.0.4"))
                        .slot("store-1")
                        .host()
                        .name())
                .isEqualTo("d");
    }

    @Test
    void aHostWithoutDataRefusesWhatAHostWithDataWould() throws IOException {
        String app = "app: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, ";
        Topology first = onHosts(app + stores("a", "b", "c"));
        Path ran = Cluster.init(dir.resolve("app"), first).dir();
        Launches.prepare(Cluster.open(ran).onHost("app"));
        Path fresh = dir.resolve("fresh");
        Folders.copy(ran, fresh);
        Folders.delete(fresh.resolve("run"));
        Topology moved = onHosts(app + stores("d", "e", "f"));
        Topology richer = Topology.load(Files.writeString(
                        dir.resolve("rich.yaml"), TopologyWriter.write(first).replace("credit: 0", "credit: 9"))
                .toString());

        for (Path folder : List.of(ran, fresh)) {
            assertThatThrownBy(() -> Cluster.init(folder, moved)).hasMessageContaining("from [a, b, c] to [d, e, f]");
            assertThatThrownBy(() -> Cluster.init(folder, richer)).hasMessageContaining("opening_credit 0");
            assertThat(Cluster.open(folder).map().version()).isEqualTo(1);
        }
    }

    @Test
    void movesThatHaveNotRunCountTogetherAndCanBeTakenBack() throws IOException {
        Launches.prepare(Cluster.init(dir, onHosts("a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4")));
        Topology one = onHosts("a: 127.0.0.2, d: 127.0.0.5, c: 127.0.0.4");
        Topology two = onHosts("a: 127.0.0.2, d: 127.0.0.5, e: 127.0.0.6");

        Cluster.init(dir, one);
        assertThatThrownBy(() -> Cluster.init(dir, two)).hasMessageContaining("from [a, b, c] to [a, d, e]");
        Cluster.init(dir, onHosts("a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4"));
        Launches.prepare(Cluster.init(dir, one));
        assertThat(Cluster.init(dir, two).slot("store-2").host().name()).isEqualTo("e");
    }

    @Test
    void aClusterThatHasNeverStartedMayHaveAnotherNumberOfShards() {
        Cluster.init(dir, Topology.load("tiny"));

        Cluster cluster = Cluster.init(dir, Topology.load("small"));

        assertThat(cluster.slotTable().foundingShards()).isEqualTo(2);
        assertThat(Launches.prepare(cluster)).hasSize(6);
    }

    @Test
    void aBareDataFolderOrAHandOutKeepsTheNumberOfShards() throws IOException {
        Cluster mounted = Cluster.init(dir.resolve("mounted"), Topology.load("tiny"));
        Files.createDirectory(mounted.dataDir(mounted.slot("store-0")));
        Topology three = onHosts("a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4");
        Cluster handedOut = Cluster.init(dir.resolve("handed-out"), three);
        Topology six = three.withTier(Tier.STORE, three.tier(Tier.STORE).withNodes(6, 0));

        assertThatThrownBy(() -> Cluster.init(mounted.dir(), Topology.load("small")))
                .hasMessageContaining("cannot be moved to 2");
        assertThatThrownBy(() -> Cluster.init(handedOut.dir(), six)).hasMessageContaining("cannot be moved to 2");
    }

    @Test
    void aStrayFileThatCannotBeReadStopsNoLaunch() throws IOException {
        Cluster cluster = Cluster.init(dir, Topology.load("tiny"));
        Path stray = Files.setPosixFilePermissions(Files.createFile(dir.resolve("token.key.bak")), Set.of());
        assumeFalse(Files.isReadable(stray), "this user can read every file");

        assertThat(Launches.prepare(cluster)).hasSize(3);
    }

    @Test
    void aBasePortThatIsChangedBackGivesEveryNodeItsOldPorts() throws IOException {
        String text = "{gateway: %d, pricing: 1, ledger: 1, store: 3, base_port: %d}";
        Cluster.init(dir, topology(text.formatted(1, 20_000)));
        List<Slot> grown =
                Cluster.init(dir, topology(text.formatted(2, 20_000))).slots();

        assertThat(Cluster.init(dir, topology(text.formatted(2, 21_000)))
                        .slot("gateway-0")
                        .url())
                .hasPort(21_000);
        assertThat(Cluster.init(dir, topology(text.formatted(2, 20_000))).slots())
                .isEqualTo(grown);
    }

    @Test
    void aProcessThatCouldNotBeRecordedNeverBecomesANode() throws IOException {
        Cluster cluster = Cluster.init(dir, Topology.load("tiny"));
        Files.createDirectories(dir.resolve("run/store-0.pid/in-the-way"));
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
        Cluster cluster = Cluster.init(dir, Topology.load("tiny"));
        Slot slot = cluster.slot("store-0");
        Path pidFile = dir.resolve("run/store-0.pid");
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

    private Topology onHost(String address) throws IOException {
        return onHosts("a: " + address);
    }

    private Topology onHosts(String hosts) throws IOException {
        return topology("{gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: 20000, hosts: {" + hosts + "}}");
    }

    private static String stores(String... names) {
        return Stream.of(names)
                .map(name -> "%s: {address: 127.0.1.%s, tiers: [store]}".formatted(name, (int) name.charAt(0)))
                .collect(Collectors.joining(", "));
    }

    private Topology topology(String text) throws IOException {
        return Topology.load(Files.writeString(dir.resolve("t.yaml"), text).toString());
    }

    private static X509Certificate certificate(Path file) throws IOException, GeneralSecurityException {
        try (InputStream in = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        }
    }
}
