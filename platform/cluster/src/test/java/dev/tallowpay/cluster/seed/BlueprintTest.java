package dev.tallowpay.cluster.seed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Founded;
import dev.tallowpay.cluster.certificates.CertificateChecks;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Fork;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Origin;
import dev.tallowpay.files.Folders;
import dev.tallowpay.node.config.KeyFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlueprintTest {
    private static final Instant CUT = Instant.parse("2027-01-31T14:05:00Z");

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
        bringWrappingKey("machine/prod", "new");
        Folders.delete(machine);

        Seeding.begin(dir.resolve("new"), blueprint, "1", CUT, Optional.empty()).close();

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
        bringWrappingKey("machine/prod", "new");
        Folders.delete(dir.resolve("machine"));
        Seeding.begin(dir.resolve("new"), blueprint, "1", CUT, Optional.empty()).close();

        Folder renamed = new Folder(Files.move(dir.resolve("new"), dir.resolve("renamed")));

        KeyFiles restored =
                Objects.requireNonNull(renamed.topologies().inForce().gatewayCertificate());
        assertThat(restored.certificate()).exists();
        assertThat(restored.key()).exists();
        assertThat(renamed.topologies().isEdited()).isFalse();

        Seeding.begin(dir.resolve("second"), Blueprint.of(Cluster.open(renamed.dir())), "2", CUT, Optional.empty())
                .close();
        Folder second = new Folder(dir.resolve("second"));
        assertThat(second.topologies().inForce().gatewayCertificate()).isEqualTo(second.keptCertificate());
        assertThat(second.keptCertificate().key()).hasSameBinaryContentAs(restored.key());
    }

    @Test
    void anInterruptedRestoreIsNotFinishedWithAnotherTopology() throws IOException {
        Blueprint plain = Blueprint.of(init("plain", "tls: false"));
        Blueprint secure = Blueprint.of(init("secure", "tls: true"));
        Seeding.begin(dir.resolve("new"), plain, "1", CUT, Optional.empty()).close();

        assertThatThrownBy(() -> Seeding.begin(dir.resolve("new"), secure, "2", CUT, Optional.empty()))
                .hasMessageContaining("half restored");
        Seeding.begin(dir.resolve("new"), plain, "3", CUT, Optional.empty()).close();
    }

    @Test
    void aClusterThatReplaceHasLeftOnTwoStoreHostsIsRestored() throws IOException {
        Cluster prod = onTwoStoreHosts();
        try (Seeding seeding = Seeding.begin(dir.resolve("new"), Blueprint.of(prod), "1", CUT, Optional.empty())) {
            assertThat(seeding.stores()).hasSize(3);
        }

        Cluster restored = Cluster.open(dir.resolve("new"));
        assertThat(restored.folder().topologies().isEdited()).isFalse();
        assertThat(restored.folder().topologies().wanted()).isEqualTo(prod.topology());
    }

    @Test
    void itsOwnFolderStillOpensAfterAColdStart() throws IOException {
        Cluster prod = onTwoStoreHosts();

        Cluster again = Setup.init(prod.dir(), prod.folder().topologies().wanted());

        assertThat(again.slots()).isEqualTo(prod.slots());
        assertThat(again.folder().topologies().isEdited()).isFalse();
    }

    @Test
    void itHoldsNeitherKey() throws IOException {
        Cluster prod = init("prod", "tls: false");
        Blueprint blueprint = Blueprint.of(prod);

        assertThat(blueprint.secrets()).isEmpty();
        assertThat(blueprint.savedState().toString())
                .doesNotContain(Files.readString(prod.dir().resolve("token.key")))
                .doesNotContain(Files.readString(prod.dir().resolve("link.key")));
    }

    @Test
    void itsPrivateKeysAreOfNoUseWithoutTheWrappingKey() throws IOException {
        init("issuer", "tls: true");
        Cluster prod =
                init("prod", "gateway_certificate: {chain: issuer/tls/gateway.pem, key: issuer/tls/gateway.key}");
        Blueprint blueprint = Blueprint.of(prod);
        byte[] trusted = Files.readAllBytes(prod.authorityFile());
        bringWrappingKey("prod", "owner");
        Folders.delete(prod.dir());
        Folders.delete(dir.resolve("issuer"));

        assertThat(blueprint.secrets().values())
                .map(text -> new String(Base64.getDecoder().decode(text), ISO_8859_1))
                .noneMatch(contents -> contents.contains("PRIVATE KEY"));
        try (Seeding thief = Seeding.begin(dir.resolve("thief"), blueprint, "1", CUT, Optional.empty());
                Seeding owner = Seeding.begin(dir.resolve("owner"), blueprint, "1", CUT, Optional.empty())) {
            assertThat(thief.leavesAuthorityOf(blueprint)).isTrue();
            assertThat(owner.cluster().authorityFile()).hasBinaryContent(trusted);
        }
    }

    @Test
    void thePlainKeysOfAnEarlierReleaseAreRestored() throws IOException {
        Cluster prod = init("prod", "tls: true");
        Blueprint now = Blueprint.of(prod);
        Map<String, String> plain = new TreeMap<>();
        for (String name : List.of("tls/ca.pem", "tls/ca.key")) {
            plain.put(
                    name,
                    Base64.getEncoder()
                            .encodeToString(Files.readAllBytes(prod.dir().resolve(name))));
        }
        Blueprint earlier = new Blueprint(now.topology(), now.shards(), now.openingCredit(), plain, null, now.state());

        try (Seeding seeding = Seeding.begin(dir.resolve("new"), earlier, "1", CUT, Optional.empty())) {
            assertThat(seeding.cluster().authorityFile()).hasSameBinaryContentAs(prod.authorityFile());
        }
    }

    @Test
    void oneOfSeveralHostsGoesByItsOwnFolderAlone() throws IOException {
        Cluster prod = init("prod", "tls: true, hosts: {a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4}");
        Blueprint blueprint = Blueprint.of(prod);
        bringWrappingKey("prod", "told");

        for (String name : List.of("told", "untold")) {
            Path folder = Setup.init(dir.resolve(name), prod.topology()).dir();
            try (Seeding seeding = Seeding.begin(folder, blueprint, "1", CUT, Optional.of("a"))) {
                assertThat(seeding.leavesAuthorityOf(blueprint)).isEqualTo(name.equals("untold"));
            }
        }
    }

    @Test
    void hostsThatRestoreOneCutComeToOneCharter() throws IOException {
        String hosts = "base_port: 20000, hosts: {a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4}";
        Blueprint blueprint = Blueprint.of(init("prod", hosts));
        Setup.init(dir.resolve("a"), Topology.load(dir.resolve("t.yaml").toString()));
        Folders.copy(dir.resolve("a"), dir.resolve("b"));
        Folders.copy(dir.resolve("a"), dir.resolve("c"));

        Seeding.begin(dir.resolve("a"), blueprint, "1", CUT, Optional.of("a")).close();
        Seeding.begin(dir.resolve("b"), blueprint, "1", CUT, Optional.of("b")).close();
        Seeding.begin(dir.resolve("c"), blueprint, "2", CUT, Optional.of("c")).close();

        ClusterState charter = Cluster.open(dir.resolve("a")).view();
        assertThat(Cluster.open(dir.resolve("b")).view()).isEqualTo(charter);
        assertThat(Views.sameCluster(Cluster.open(dir.resolve("c")).view().getIdentity(), charter.getIdentity()))
                .isFalse();
    }

    @Test
    void aFolderFromInitGetsTheAuthorityThatClientsTrustUnlessItsCertificatesAreTheOperators() throws Exception {
        Cluster prod = init("prod", "tls: true");
        Cluster fresh = Setup.init(dir.resolve("fresh"), prod.topology());
        Cluster managed = Setup.init(dir.resolve("managed"), prod.topology());
        giveOperatorsAuthority(managed);
        String operators = Files.readString(managed.authorityFile());
        String issued = Files.readString(managed.folder().linkIdentity().certificate());

        for (Cluster target : List.of(fresh, fresh, managed)) {
            Seeding.begin(target.dir(), Blueprint.of(prod), "1", CUT, Optional.empty())
                    .close();
            CertificateChecks.requireOneSet(fresh.folder(), fresh.topology());
        }

        assertThat(fresh.authorityFile()).hasSameBinaryContentAs(prod.authorityFile());
        assertThat(managed.authorityFile()).hasContent(operators);
        assertThat(managed.folder().linkIdentity().certificate()).hasContent(issued);
    }

    @Test
    void aHostThatWasNotGivenTheAuthoritysKeyGetsTheSameAuthorityAndNoKey() throws IOException {
        Cluster prod = init("prod", "tls: true");
        Cluster withKey = Setup.init(dir.resolve("a"), prod.topology());
        Cluster without = Setup.init(dir.resolve("b"), prod.topology());
        for (Path file : withKey.folder().list(withKey.dir().resolve("tls"), "*")) {
            without.folder().write(without.dir().resolve("tls").resolve(file.getFileName()), Files.readAllBytes(file));
        }
        Files.delete(without.folder().authority().key());

        for (Cluster host : List.of(withKey, without)) {
            Seeding.begin(host.dir(), Blueprint.of(prod), "1", CUT, Optional.empty())
                    .close();
        }

        CertificateChecks.requireOneSet(without.folder(), without.topology());
        assertThat(without.authorityFile())
                .hasSameBinaryContentAs(withKey.authorityFile())
                .hasSameBinaryContentAs(prod.authorityFile());
        try (Stream<Path> files = Files.walk(without.dir())) {
            assertThat(files).noneMatch(file -> file.toString().endsWith("ca.key"));
        }
    }

    @Test
    void aRestoredClusterKnowsItsSourceAndItsCut() throws IOException {
        Cluster prod = init("prod", "tls: false");

        Seeding.begin(dir.resolve("new"), Blueprint.of(prod), "1", CUT, Optional.empty())
                .close();

        Origin origin = Cluster.open(dir.resolve("new")).view().getOrigin();
        assertThat(origin.getCluster()).isEqualTo(prod.view().getIdentity().getCluster());
        assertThat(origin.getTimeMs()).isEqualTo(CUT.toEpochMilli());

        Seeding.begin(
                        dir.resolve("again"),
                        Blueprint.of(Cluster.open(dir.resolve("new"))),
                        "2",
                        CUT.plusSeconds(1),
                        Optional.empty())
                .close();

        List<Fork> forks = Cluster.open(dir.resolve("again")).view().getForksList();
        assertThat(forks).map(Fork::getKeptThroughMs).containsExactly(CUT.toEpochMilli(), CUT.toEpochMilli() + 1_000);
        assertThat(forks).map(Fork::getHistory).doesNotHaveDuplicates().doesNotContain(0);
    }

    @ParameterizedTest
    @CsvSource({"DRAINING, 2", "DETACHING, 1", "CLOSING, 1"})
    void aRestoreSeedsALeavingGroupAndAsksForNoNewOne(Group.Stage stage, int groups) throws IOException {
        ClusterState.Builder view =
                Founded.from(Setup.init(dir.resolve("prod"), Topology.load("small"))).view().toBuilder();
        view.getGroupsBuilderList().stream()
                .filter(group -> group.getId() == 1)
                .forEach(group -> group.setStage(stage));

        try (Seeding seeding =
                Seeding.begin(dir.resolve("new"), Blueprint.of(view.build()), "1", CUT, Optional.empty())) {
            assertThat(seeding.cluster().topology().shards()).isEqualTo(groups);
            assertThat(seeding.stores()).hasSize(6);
        }
    }

    private static void giveOperatorsAuthority(Cluster cluster) throws Exception {
        KeyPair pair = KeyPairGenerator.getInstance("EC").generateKeyPair();
        X500Name name = new X500Name("CN=Operator");
        var draft = new JcaX509v3CertificateBuilder(
                name, BigInteger.ONE, Date.from(Instant.EPOCH), Date.from(CUT), name, pair.getPublic());
        try (var pem = new JcaPEMWriter(Files.newBufferedWriter(cluster.authorityFile()))) {
            pem.writeObject(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate())));
        }
    }

    private void bringWrappingKey(String from, String to) throws IOException {
        Files.copy(
                new Folder(dir.resolve(from)).wrappingKey(),
                new Folder(Files.createDirectory(dir.resolve(to))).wrappingKey());
    }

    private Cluster onTwoStoreHosts() throws IOException {
        List<Host> hosts = List.of(
                new Host("a", "127.0.0.2", Host.LOCAL.tiers(), ""), new Host("b", "127.0.0.3", Host.LOCAL.tiers(), ""));
        return Founded.from(
                Setup.init(dir.resolve("prod"), Topology.load("tiny").withHosts(hosts)));
    }

    private Cluster init(String name, String setting) throws IOException {
        Path file = Files.writeString(
                dir.resolve("t.yaml"), "{gateway: 1, pricing: 1, ledger: 1, store: 3, " + setting + "}");
        return Founded.from(Setup.init(dir.resolve(name), Topology.load(file.toString())));
    }
}
