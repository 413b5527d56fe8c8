package dev.tallowpay.cluster.start;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Founded;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.layout.TopologySpec;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.plan.Specs;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Spec;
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
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetupTest {
    @TempDir
    Path dir;

    @Test
    void secretsAreRandomPrivateAndKept() throws IOException {
        Cluster first = Setup.init(dir.resolve("a"), onHost("192.0.2.1"));
        String key = Files.readString(first.dir().resolve("link.key"));

        assertThat(first.dir().resolve("token.key")).doesNotExist();
        assertThat(Setup.init(dir.resolve("b"), Topology.load("tiny")).dir().resolve("link.key"))
                .content()
                .isNotEqualTo(key);
        byte[] tokenKey = Founded.from(first).tokenKey();
        assertThat(Setup.init(dir.resolve("a"), onHost("192.0.2.1")).tokenKey()).isEqualTo(tokenKey);
        assertThat(first.dir().resolve("link.key")).hasContent(key);
        for (String secret : List.of("token.key", "link.key", "tls/ca.key", "tls/node.key", "tls/gateway.key")) {
            assertThat(PosixFilePermissions.toString(
                            Files.getPosixFilePermissions(first.dir().resolve(secret))))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void aHostThatMovesGetsANewCertificateFromTheSameAuthority() throws IOException, GeneralSecurityException {
        Path gateway = dir.resolve("d/tls/gateway.pem");
        X509Certificate authority =
                certificate(Setup.init(dir.resolve("d"), onHost("192.0.2.1")).authorityFile());
        X509Certificate before = certificate(gateway);

        Setup.init(dir.resolve("d"), onHost("192.0.2.1"));
        assertThat(certificate(gateway)).isEqualTo(before);

        Setup.init(dir.resolve("d"), onHost("pay.example"));
        assertThat(certificate(gateway).getSubjectAlternativeNames()).containsExactly(List.of(2, "pay.example"));
        certificate(gateway).verify(authority.getPublicKey());
    }

    @Test
    void aHostThatIsLeavingKeepsItsAddressInTheCertificates() throws IOException, GeneralSecurityException {
        String text =
                "{gateway: 1, pricing: 1, ledger: 1, store: 3, tls: true, hosts: {%s, b: 127.0.0.3, c: 127.0.0.4}}";
        Founded.from(Setup.init(dir, topology(text.formatted("a: 127.0.0.2"))));

        Setup.init(dir, topology(text.formatted("d: 127.0.0.5")));

        for (String file : List.of("tls/gateway.pem", "tls/node.pem")) {
            assertThat(certificate(dir.resolve(file)).getSubjectAlternativeNames())
                    .contains(List.of(7, "127.0.0.2"), List.of(7, "127.0.0.5"));
        }
    }

    @Test
    void hostsThatEachTurnTlsOnTrustEachOtherUntilCertificatesAreReplaced()
            throws IOException, GeneralSecurityException {
        String text =
                "{gateway: 1, pricing: 1, ledger: 1, store: 3, hosts: {a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4}, tls: %s}";
        Path a = Setup.init(dir.resolve("a"), topology(text.formatted(false))).dir();
        Folders.copy(a, dir.resolve("b"));

        X509Certificate ours =
                certificate(Setup.init(a, topology(text.formatted(true))).authorityFile());
        X509Certificate theirs = certificate(
                Setup.init(dir.resolve("b"), topology(text.formatted(true))).authorityFile());

        certificate(dir.resolve("b/tls/node.pem")).verify(ours.getPublicKey());
        assertThat(theirs.getSerialNumber()).isEqualTo(ours.getSerialNumber());
        Folders.delete(a.resolve("tls"));
        assertThat(certificate(Setup.init(a, topology(text.formatted(true))).authorityFile())
                        .getPublicKey())
                .isNotEqualTo(ours.getPublicKey());
    }

    @Test
    void aStoppedClusterKeepsAnEditForTheControlGroupButLosesNoShard() {
        Topology small = Topology.load("small");
        Founded.from(Setup.init(dir, small));

        assertThatThrownBy(() -> Setup.init(dir, Topology.load("tiny")))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("only 'apply' removes groups");
        assertThat(new Folder(dir).topologies().awaitsApply()).isFalse();

        Cluster edited = Setup.init(dir, small.withNodes(Map.of(Tier.LEDGER, 5)));
        assertThat(edited.topology().tier(Tier.LEDGER).nodes()).isEqualTo(5);
        assertThat(edited.folder().topologies().awaitsApply()).isTrue();
    }

    @Test
    void noEditOfAStoppedClusterMovesAReplicaAwayFromItsData() throws IOException {
        Cluster cluster = Founded.from(Setup.init(dir, onHosts("a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4")));

        assertThat(Setup.init(dir, onHosts("a: 127.0.0.2, d: 127.0.0.5, e: 127.0.0.6"))
                        .slots())
                .isEqualTo(cluster.slots());
    }

    @Test
    void aHostWithoutDataRefusesWhatAHostWithDataWould() throws IOException {
        Topology first =
                onHosts("app: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, " + stores("a", "b", "c"));
        Founded.from(Setup.init(dir, first)).folder().setHost("app");
        Topology richer = topology(first.text().replace("credit: 0", "credit: 9"));

        assertThatThrownBy(() -> Setup.init(dir, richer)).hasMessageContaining("opening_credit 0");
        assertThat(Cluster.open(dir).topology()).isEqualTo(first);
    }

    @Test
    void aClusterThatHasNeverStartedMayHaveAnotherNumberOfShards() {
        Setup.init(dir, Topology.load("tiny"));

        assertThat(Setup.init(dir, Topology.load("small")).slotTable().foundingShards())
                .isEqualTo(2);
    }

    @Test
    void aFolderThatHasLostItsViewDoesNotBeginAgain() throws IOException {
        Founded.from(Setup.init(dir, Topology.load("tiny")));
        Folders.delete(dir.resolve("view"));
        Folders.delete(dir.resolve("logs"));

        assertThatThrownBy(new Startup(Setup.init(dir, Topology.load("tiny")))::up)
                .hasMessageContaining("must not begin again");
    }

    @Test
    void anEarlyCopyDoesNotBeginAgainOnTheMachineWhereItsClusterRan() throws IOException {
        Cluster planned = Setup.init(dir.resolve("d"), Topology.load("tiny"));
        Folders.copy(planned.dir(), dir.resolve("copy"));
        Founded.from(planned);

        assertThatThrownBy(new Startup(Cluster.open(dir.resolve("copy")))::up)
                .hasMessageContaining("must not begin again");
    }

    @Test
    void aBasePortThatIsChangedBackGivesEveryNodeItsOldPorts() throws IOException {
        String text = "{gateway: 2, pricing: 1, ledger: 1, store: 3, base_port: %s}";
        List<Slot> first =
                Founded.from(Setup.init(dir, topology(text.formatted(20_000)))).slots();

        assertThat(Setup.init(dir, topology(text.formatted(21_000)))
                        .slot("gateway-0")
                        .url())
                .hasPort(21_000);
        assertThat(Setup.init(dir, topology(text.formatted(20_000))).slots()).isEqualTo(first);
    }

    @Test
    void anEditFromBeforeAnotherHostsChangeIsSetAside() throws IOException {
        Topology tiny = Topology.load("tiny");
        Cluster cluster = Founded.from(Setup.init(dir, tiny));
        String edit = tiny.withNodes(Map.of(Tier.PRICING, 2)).text();
        Files.writeString(dir.resolve("topology.yaml"), edit);
        Topology applied = tiny.withNodes(Map.of(Tier.LEDGER, 3));
        Draft draft = new Draft(cluster.view());
        Specs.adopt(draft, TopologySpec.of(applied, applied.text(), cluster.view(), 20_000));

        cluster.learn(draft.edit().build());

        assertThat(cluster.folder().topologies().wanted()).isEqualTo(applied);
        assertThat(dir.resolve("topology.yaml.outdated")).hasContent(edit);
    }

    @Test
    void aHostKeepsItsOwnSettingsWhenHostsAreAddedUnlessItHasMissedAnApply() throws IOException {
        String text = "{gateway: 1, pricing: 1, ledger: 1, store: {nodes: 3, heap_mib: %s}, base_port: 20000,"
                + " hosts: {a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4%s}}";
        Cluster cluster = Founded.from(Setup.init(dir, topology(text.formatted(320, ""))));
        Topology others = topology(text.formatted(160, ", d: 127.0.0.5"));
        ClusterState view = adopted(cluster.view(), TopologySpec.addingHosts(others, others.text(), cluster.view()));

        cluster.folder().topologies().follow(view);
        assertThat(cluster.folder().topologies().wanted()).isEqualTo(topology(text.formatted(320, ", d: 127.0.0.5")));

        ClusterState missed = adopted(view, TopologySpec.of(others, others.text(), view, 20_000));
        Topology more = topology(text.formatted(160, ", d: 127.0.0.5, e: 127.0.0.6"));

        cluster.folder().topologies().follow(adopted(missed, TopologySpec.addingHosts(more, more.text(), missed)));
        assertThat(cluster.folder().topologies().wanted()).isEqualTo(more);
    }

    private static ClusterState adopted(ClusterState view, Spec spec) {
        Draft draft = new Draft(view);
        Specs.adopt(draft, spec);
        return draft.edit().build();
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
