package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Consoles;
import dev.tallowpay.cluster.NodeStatus;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.files.RotatingKey;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RotationTest extends CommandTest {
    private static final String NEW_KEY = "n".repeat(64);
    private static final String TOP_UP = "{\"shopper\": \"ann\", \"amount\": 1}";

    @Test
    void bothKeysRotateUnderLoadWithNoTokenRefusedAndNoLinkClosed() throws IOException {
        Path d = dir.resolve("d");
        try (TestCluster cluster = TestCluster.up(d, "small");
                Shoppers shoppers = new Shoppers(cluster)) {
            Cluster control = cluster.control();
            String oldToken = control.token("shopper:ann", Duration.ofHours(1));
            String oldLinkKey = Files.readString(d.resolve("link.key"));
            shoppers.awaitMore(50);

            together(List.of("rotate", "--dir", d, "token"), List.of("rotate", "--dir", d, "link"));
            assertThat(statuses(control, oldToken)).containsOnly("200");
            assertRefused("--retire first", "rotate", "--dir", d, "link");
            shoppers.awaitMore(50);
            together(
                    List.of("rotate", "--dir", d, "token", "--retire"),
                    List.of("rotate", "--dir", d, "link", "--retire"));
            assertThat(statuses(control, oldToken)).containsOnly("401");
            assertThat(d.resolve("link.key")).content().isNotEqualTo(oldLinkKey);
            shoppers.awaitMore(50);

            // Nodes that have only ever known the new keys fit in.
            control.stop(Stream.of("gateway-1", "pricing-0", "store-0")
                    .map(control::slot)
                    .toList());
            control.up();
            shoppers.awaitMore(50);
            assertThat(Shell.run("grep", "-r", "closing the link", d.resolve("logs"))
                            .out())
                    .isEmpty();
        }
    }

    @Test
    void aRetirementOutlastsTheLeaseOfAGatewayThatNoMapHas() throws IOException {
        Path d = dir.resolve("d");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            String old = RotatingKey.fingerprint(Files.readAllBytes(d.resolve("token.key")));
            tallowpay("rotate", "--dir", d, "token").ok();
            String both = old + " " + RotatingKey.fingerprint(Files.readAllBytes(d.resolve("token.key")));
            Cluster control = cluster.control();
            long askedAt = System.nanoTime();
            // As a gateway asks that has the new key, and still uses the old one.
            try (var replica = new Consoles(control).connect(control.slot("store-0"), Duration.ofSeconds(30))) {
                assertThat(replica.ask("membership", "0", old, both, ""))
                        .asString()
                        .isEqualTo("SAME");
            }

            tallowpay("rotate", "--dir", d, "token", "--retire").ok();

            // A slow machine can only lengthen this.
            assertThat(Duration.ofNanos(System.nanoTime() - askedAt)).isGreaterThanOrEqualTo(Duration.ofSeconds(5));
        }
    }

    @Test
    void aNewKeyWaitsUntilEveryHostHasIt() throws IOException {
        initThreeHosts(1);
        upOnHosts("a", "b", "c");
        Path a = dir.resolve("a");
        try (TestCluster cluster = TestCluster.up(Cluster.open(a));
                Shoppers shoppers = new Shoppers(cluster)) {
            byte[] old = cluster.control().tokenKey();

            Shell.Result early = tallowpay("rotate", "--dir", a, "token");
            assertThat(early.err())
                    .contains("[gateway-1, ", "store-2] have not confirmed", "token.key.next to every other host");
            assertThat(early.exitCode()).isEqualTo(1);
            assertThat(cluster.control().tokenKey()).isEqualTo(old);

            copy(a.resolve("token.key.next"), dir.resolve("b/token.key.next"));
            Shell.Result withoutC = tallowpay("rotate", "--dir", a, "token");
            assertThat(withoutC.err()).contains("because [store-2] have not confirmed");
            assertThat(withoutC.exitCode()).isEqualTo(1);
            assertThat(cluster.control().tokenKey()).isEqualTo(old);

            copy(a.resolve("token.key.next"), dir.resolve("c/token.key.next"));
            tallowpay("rotate", "--dir", a, "token").ok();
            assertThat(cluster.control().tokenKey()).isNotEqualTo(old);
            shoppers.awaitMore(50);
            tallowpay("rotate", "--dir", dir.resolve("b"), "token").ok();
            assertThat(dir.resolve("b/token.key")).hasSameBinaryContentAs(a.resolve("token.key"));

            tallowpay("rotate", "--dir", a, "token", "--retire").ok();
            assertThat(tallowpay("status", "--dir", a).err()).contains("gateway-1 on host b still accepts");
            tallowpay("rotate", "--dir", dir.resolve("b"), "token", "--retire").ok();
            assertThat(tallowpay("status", "--dir", a).err()).doesNotContain("still accepts");
        }
    }

    @Test
    void statusNamesARunningSpareThatStillTakesTheRetiredKey() throws IOException {
        Path a = dir.resolve("a");
        Path b = dir.resolve("b");
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: {nodes: 1, spare: 1}, pricing: 2, ledger: 1, store: 3, base_port: %s,
                 hosts: {a: 127.0.0.2, b: {address: 127.0.0.3, tiers: [gateway, pricing]}}}
                """.formatted(freeBasePort()));
        tallowpay("init", "--dir", a, "--topology", topology).ok();
        Files.writeString(a.resolve("token.key.previous"), "o".repeat(64));
        copy(a, b);
        upOnHosts("a", "b");
        tallowpay("start", "--dir", b, "gateway-1").ok();
        Cluster spares = Cluster.open(b);
        Eventually.until(
                "the spare to be ready",
                () -> spares.status().stream().allMatch(node -> node.state() == NodeStatus.State.READY));

        tallowpay("rotate", "--dir", a, "token", "--retire").ok();

        assertThat(tallowpay("status", "--dir", a).err()).contains("gateway-1 on host b still accepts");
    }

    @Test
    void aSpareThatSleptThroughARotationJudgesNoTokenUntilItsHostHasTheKey() throws IOException {
        Path a = dir.resolve("a");
        Path b = dir.resolve("b");
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: {nodes: 1, spare: 1}, pricing: 1, ledger: 1, store: 3, base_port: %s,
                 hosts: {a: 127.0.0.2, b: {address: 127.0.0.3, tiers: [gateway]}}}
                """.formatted(freeBasePort()));
        tallowpay("init", "--dir", a, "--topology", topology).ok();
        copy(a, b);
        upOnHosts("a", "b");
        tallowpay("start", "--dir", b, "gateway-1").ok();
        Cluster front = Cluster.open(a);
        String old = front.token("shopper:ann", Duration.ofHours(1));
        String oldKey = Files.readString(a.resolve("token.key"));
        Cluster spares = Cluster.open(b);
        Eventually.until(
                "the spare to be ready", () -> spares.status().getFirst().state() == NodeStatus.State.READY);
        assertThat(statuses(front, old)).containsExactly("200", "200");
        ProcessHandle spare = process(spares, "gateway-1");
        Shell.run("kill", "-STOP", spare.pid()).ok();
        try {
            Files.writeString(a.resolve("token.key.next"), NEW_KEY);
            tallowpay("rotate", "--dir", a, "token").ok();
            tallowpay("rotate", "--dir", a, "token", "--retire").ok();
        } finally {
            Shell.run("kill", "-CONT", spare.pid()).ok();
        }

        Eventually.until(
                "the spare to refuse", () -> spares.status().getFirst().facts().has("refusing"));

        Files.writeString(b.resolve("token.key.next"), NEW_KEY);
        tallowpay("rotate", "--dir", b, "token").ok();
        tallowpay("rotate", "--dir", b, "token", "--retire").ok();
        assertThat(statuses(front, front.token("shopper:ann", Duration.ofHours(1))))
                .containsExactly("200", "200");
        assertThat(statuses(front, old)).containsExactly("401", "401");

        // The retired key is left as the spare's next one. Then the operator chooses it again.
        tallowpay("stop", "--dir", b, "gateway-1").ok();
        Files.writeString(b.resolve("token.key.next"), oldKey);
        tallowpay("start", "--dir", b, "gateway-1").ok();
        String current = front.token("shopper:ann", Duration.ofHours(1));
        Eventually.until(
                "the spare to be ready", () -> spares.status().getFirst().state() == NodeStatus.State.READY);
        Eventually.until("the spare to serve", () -> statuses(front, current).equals(List.of("200", "200")));
        assertThat(statuses(front, old)).containsExactly("401", "401");
        Files.writeString(a.resolve("token.key.next"), oldKey);
        tallowpay("rotate", "--dir", a, "token").ok();
        assertThat(statuses(front, old)).containsExactly("200", "200");
    }

    @Test
    void aGatewayWhoseHostMissedARetirementDoesNotTakeTheOldKey() throws IOException {
        initThreeHosts(1);
        upOnHosts("a", "b", "c");
        Path a = dir.resolve("a");
        Cluster front = Cluster.open(a);
        String old = front.token("shopper:ann", Duration.ofHours(1));
        List<Path> hosts = List.of(a, dir.resolve("b"), dir.resolve("c"));
        for (Path host : hosts) {
            Files.writeString(host.resolve("token.key.next"), NEW_KEY);
        }
        for (Path host : hosts) {
            tallowpay("rotate", "--dir", host, "token").ok();
        }
        tallowpay("down", "--dir", hosts.get(1)).ok();
        upOnHosts("b");
        assertThat(statuses(front, old)).as("before the retirement").containsExactly("200", "200");

        tallowpay("down", "--dir", hosts.get(1)).ok();
        tallowpay("rotate", "--dir", a, "token", "--retire").ok();
        upOnHosts("b");

        assertThat(statuses(front, front.token("shopper:ann", Duration.ofHours(1))))
                .containsExactly("200", "200");
        assertThat(statuses(front, old)).containsExactly("401", "401");
    }

    @Test
    void aGatewayThatSleptThroughItsRemovalAndARotationIsNotPutBackIntoService() throws IOException {
        Path a = dir.resolve("a");
        String shape = "{gateway: %d, pricing: 1, ledger: 1, store: 3, base_port: %d, hosts: {a: 127.0.0.2%s}}";
        int port = freeBasePort();
        Path small = Files.writeString(dir.resolve("small.yaml"), shape.formatted(1, port, ""));
        Path large = Files.writeString(
                dir.resolve("large.yaml"), shape.formatted(2, port, ", d: {address: 127.0.0.3, tiers: [gateway]}"));
        tallowpay("init", "--dir", a, "--topology", small).ok();
        copy(a, dir.resolve("d"));
        upOnHosts("a");
        killOnceItSays("To add", "apply", "--dir", a, "--topology", large);
        killOnceItSays("Starting gateway-1", "apply", "--dir", dir.resolve("d"), "--host", "d", "--topology", large);
        Cluster d = Cluster.open(dir.resolve("d")).onHost("d");
        d.start(d.localSlots());
        Eventually.until("the new gateway", () -> d.status().getFirst().state() == NodeStatus.State.READY);
        ProcessHandle gateway = process(d, "gateway-1");
        Shell.run("kill", "-STOP", gateway.pid()).ok();
        try {
            tallowpay("apply", "--dir", a, "--topology", small).ok();
            tallowpay("rotate", "--dir", a, "token").ok();
            tallowpay("rotate", "--dir", a, "token", "--retire").ok();
            killOnceItSays("To add", "apply", "--dir", a, "--topology", large);
        } finally {
            Shell.run("kill", "-CONT", gateway.pid()).ok();
        }

        killOnceItSays("Waiting for gateway-1 on d (not up)", "apply", "--dir", a, "--topology", large);

        Eventually.until("the gateway with the retired key to end", () -> !gateway.isAlive());
        assertThat(d.logTail(d.slot("gateway-1"))).contains("another token.key");
        assertThat(Cluster.open(a).slots(Tier.GATEWAY)).hasSize(1);
    }

    @Test
    void aGatewayAsksFromItsOwnAddressAndSaysWhyItRefusesMeanwhile() throws IOException {
        initThreeHosts(1);
        Cluster a = Cluster.open(dir.resolve("a")).onHost("a");
        Slot replica = a.slot("store-1");
        try (ServerSocket store = new ServerSocket()) {
            store.bind(new InetSocketAddress(replica.host().address(), replica.linkPort()));
            store.setSoTimeout(120_000);
            a.start(List.of(a.slot("gateway-0")));
            try (Socket question = store.accept()) {
                assertThat(question.getInetAddress().getHostAddress()).isEqualTo("127.0.0.2");
            }
        }
        Eventually.until(
                "status to say why",
                () -> tallowpay("status", "--dir", a.dir()).out().contains("refusing=until two replicas"));
    }

    @Test
    void aHostThatNeverGetsTheKeyStopsNeitherTheRotationNorAGateway() throws IOException {
        initThreeHosts(1);
        upOnHosts("a", "b", "c");
        Path a = dir.resolve("a");
        Path b = dir.resolve("b");
        Cluster c = Cluster.open(dir.resolve("c"));
        try (TestCluster cluster = TestCluster.up(Cluster.open(a))) {
            c.kill(c.localSlots());
            for (Path host : List.of(a, b)) {
                Files.writeString(host.resolve("token.key.next"), NEW_KEY);
            }
            together(List.of("rotate", "--dir", a, "token"), List.of("rotate", "--dir", b, "token"));
            together(
                    List.of("rotate", "--dir", a, "token", "--retire"),
                    List.of("rotate", "--dir", b, "token", "--retire"));
            assertThat(List.of(a.resolve("token.key"), b.resolve("token.key")))
                    .allSatisfy(key -> assertThat(key).hasContent(NEW_KEY));

            c.start(c.localSlots());
            Eventually.until("host c to be back", () -> c.status().getFirst().state() == NodeStatus.State.READY);
            Cluster hostB = Cluster.open(b);
            hostB.kill(List.of(hostB.slot("store-1")));
            cluster.control().kill(List.of(cluster.gateway(0)));
            cluster.control().start(List.of(cluster.gateway(0)));

            assertThat(cluster.write("operator:o", "POST /v1/top-ups", "k", TOP_UP)
                            .status())
                    .isEqualTo(201);
        }
    }

    @Test
    void aStoreHostThatARotationSkippedKeepsNoOtherHostFromStarting() throws IOException {
        initThreeHosts(1);
        upOnHosts("a", "b", "c");
        Cluster c = Cluster.open(dir.resolve("c"));
        c.kill(c.localSlots());
        List<Path> others = List.of(dir.resolve("a"), dir.resolve("b"));
        for (Path host : others) {
            Files.writeString(host.resolve("token.key.next"), NEW_KEY);
        }
        others.forEach(host -> tallowpay("rotate", "--dir", host, "token").ok());
        others.forEach(host -> tallowpay("down", "--dir", host).ok());
        c.start(c.localSlots());
        Eventually.until("host c to answer", () -> c.status().getFirst().facts().has("map"));

        upOnHosts("a", "b");

        assertThat(tallowpay("status", "--dir", dir.resolve("a")).err())
                .contains("store-2 on host c runs with another token.key");
    }

    /** The folders are as release 0.4.0 left them after a rotation that the store's host had no part in. */
    @Test
    void aStoreHostThatWasLeftWithARetiredKeyGoesByTheGateways() throws IOException {
        Path app = dir.resolve("app");
        Path db = dir.resolve("db");
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: %s, hosts: {
                  app: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, db: {address: 127.0.0.3, tiers: [store]}}}
                """.formatted(freeBasePort()));
        tallowpay("init", "--dir", app, "--topology", topology).ok();
        Files.deleteIfExists(app.resolve("token-key-standing"));
        copy(app, db);
        Files.writeString(app.resolve("token.key"), NEW_KEY);

        upOnHosts("app", "db");
        tallowpay("down", "--dir", db).ok();
        upOnHosts("db");
        Cluster front = Cluster.open(app);
        Slot gateway = front.slot("gateway-0");
        assertThat(statuses(front, front.token("shopper:ann", Duration.ofHours(1))))
                .containsOnly("200");

        assertRefused("lacks the token key that the gateways use", "apply", "--dir", db);

        front.kill(List.of(gateway));
        copy(db.resolve("token.key"), app.resolve("token.key"));
        front.start(List.of(gateway));
        Eventually.until(
                "the gateway with the retired key to end",
                () -> front.pid(gateway).isEmpty());
        assertThat(front.logTail(gateway)).contains("another token.key");
    }

    private List<String> statuses(Cluster cluster, String token) {
        return cluster.slots(Tier.GATEWAY).stream()
                .map(gateway -> curl(gateway, token).ok())
                .toList();
    }

    /** Before a retry curl truncates its output, and fails if that is /dev/null. */
    private Shell.Result curl(Slot gateway, String token) {
        Shell.require("curl");
        return Shell.run(
                "curl",
                "-s",
                "--insecure",
                "--noproxy",
                "*",
                "--retry",
                "10",
                "-o",
                dir.resolve("answer"),
                "-w",
                "%{http_code}",
                "--oauth2-bearer",
                token,
                gateway.url() + "/v1/account");
    }
}
