package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.system.TestCluster.Answer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RotationTest extends CommandTest {
    private static final String ANN = "shopper:ann";

    @Test
    void bothKeysRotateUnderLoadWithNoTokenRefusedAndNoLinkClosed() throws IOException {
        Path d = dir.resolve("d");
        try (TestCluster cluster = TestCluster.up(d, "small");
                Shoppers shoppers = new Shoppers(cluster);
                Bearer old = new Bearer(cluster.control(), ANN)) {
            Cluster control = cluster.control();
            String oldLinkKey = Files.readString(d.resolve("link.key"));
            shoppers.awaitMore(50);

            together(List.of("rotate", "--dir", d, "token"), List.of("rotate", "--dir", d, "link"));
            assertThat(old.statuses(control.slots(Tier.GATEWAY))).containsOnly(200);
            assertRefused("--retire first", "rotate", "--dir", d, "link");
            shoppers.awaitMore(50);

            together(
                    List.of("rotate", "--dir", d, "token", "--retire"),
                    List.of("rotate", "--dir", d, "link", "--retire"));
            assertThat(old.statuses(control.slots(Tier.GATEWAY))).containsOnly(401);
            assertThat(d.resolve("link.key")).content().isNotEqualTo(oldLinkKey);
            shoppers.awaitMore(50);

            // Nodes that start with only the new keys fit in.
            control.stop(Stream.of("gateway-1", "pricing-0", "store-0")
                    .map(control::slot)
                    .toList());
            new Startup(control).up();
            shoppers.awaitMore(50);
            assertThat(Shell.run("grep", "-r", "closing the link", d.resolve("logs"))
                            .out())
                    .isEmpty();
        }
    }

    @Test
    void theKeyThatAnInterruptedRotationLeavesNeverPassesForANewOne() {
        Path d = dir.resolve("d");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            tallowpay("rotate", "--dir", d, "token").ok();
            copy(d.resolve("token.key"), d.resolve("token.key.next"));
            tallowpay("rotate", "--dir", d, "token", "--retire").ok();

            try (Bearer leaked = new Bearer(cluster.control(), ANN)) {
                tallowpay("rotate", "--dir", d, "token").ok();
                copy(d.resolve("token.key"), d.resolve("token.key.next"));
                String repeated = tallowpay("rotate", "--dir", d, "token").ok();
                tallowpay("rotate", "--dir", d, "token", "--retire").ok();

                assertThat(leaked.statuses(cluster.control().slots(Tier.GATEWAY)))
                        .containsExactly(401);
                assertThat(repeated).contains("made no new key");
            }
        }
    }

    @Test
    void aHostThatWasDownForARotationStopsNothingAndRevivesNoKey() throws IOException {
        initThreeHosts(1);
        upOnHosts("a", "b", "c");
        Path a = dir.resolve("a");
        Path b = dir.resolve("b");
        Path c = dir.resolve("c");
        List<Slot> gateways = Cluster.open(a).slots(Tier.GATEWAY);
        try (Bearer old = new Bearer(Cluster.open(a), ANN)) {
            Cluster.open(b).killAll();
            Files.writeString(c.resolve("token.key.next"), "n".repeat(64));
            rotateAndRetire(c, "token");
            Eventually.until(
                    "host a to have the key",
                    () -> Shell.run("cmp", a.resolve("token.key"), c.resolve("token.key"))
                                    .exitCode()
                            == 0);
            assertThat(a.resolve("token.key")).hasContent("n".repeat(64));

            // After a power cut it is the first to start, with the retired key in every file that could hold one.
            List.of(a, c).forEach(host -> Cluster.open(host).killAll());
            copy(b.resolve("token.key"), b.resolve("token.key.next"));
            tallowpay("start", "--dir", b, "gateway-1", "store-1").ok();
            upOnHosts("a", "b", "c");

            assertThat(old.statuses(gateways)).containsExactly(401, 401);
            try (Bearer current = new Bearer(Cluster.open(a), ANN)) {
                assertThat(current.statuses(gateways)).containsExactly(200, 200);
            }
            assertRefused("used before", "rotate", "--dir", b, "token");
        }
    }

    @Test
    void aSpareThatWasStoppedForOneRotationAndFrozenForAnotherCatchesUpByItself() throws IOException {
        Path a = dir.resolve("a");
        Path b = dir.resolve("b");
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: {nodes: 1, spare: 1}, pricing: 1, ledger: 1, store: 3, base_port: %s,
                 hosts: {a: 127.0.0.2, b: {address: 127.0.0.3, tiers: [gateway]}}}
                """.formatted(freeBasePort()));
        tallowpay("init", "--dir", a, "--topology", topology).ok();
        copy(a, b);
        upOnHosts("a", "b");
        List<Slot> gateways = Cluster.open(a).slots(Tier.GATEWAY);
        rotateAndRetire(a, "token");
        tallowpay("start", "--dir", b, "gateway-1").ok();

        try (Bearer old = new Bearer(Cluster.open(a), ANN)) {
            assertThat(old.statuses(gateways)).containsExactly(200, 200);
            CompletableFuture<Answer> asItWakes;
            try (var _ = Freeze.of(Cluster.open(b), "gateway-1")) {
                rotateAndRetire(a, "token");
                asItWakes = old.read(gateways.get(1));
            }
            assertThat(asItWakes.join().status()).isNotEqualTo(200);
            assertThat(old.statuses(gateways)).containsExactly(401, 401);
        }
        try (Bearer current = new Bearer(Cluster.open(a), ANN)) {
            Eventually.until(
                    "the spare to serve", () -> current.statuses(gateways).equals(List.of(200, 200)));
        }
    }

    @Test
    void aNodeThatWasFrozenWhileTheLinkKeyWasReplacedTakesItFromItsHost() {
        Path d = dir.resolve("d");
        try (TestCluster cluster = TestCluster.up(d, "tiny")) {
            try (var _ = Freeze.of(cluster.control(), "ledger-0")) {
                rotateAndRetire(d, "link");
            }

            assertThat(cluster.read(ANN, "/v1/account").status()).isEqualTo(200);
        }
    }

    private static void rotateAndRetire(Path host, String key) {
        tallowpay("rotate", "--dir", host, key).ok();
        tallowpay("rotate", "--dir", host, key, "--retire").ok();
    }
}
