package dev.tallowpay.system;

import java.util.UUID;
import java.util.stream.Stream;
import dev.tallowpay.cluster.remote.Consoles;
import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.remote.AdminClient;
import dev.tallowpay.cluster.remote.NodeStatus;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** What an operator asks of a cluster in an incident, and the guards on what it does then. */
class OnCallTest extends CommandTest {
    private static final String TOP_UP = "{\"shopper\": \"ann\", \"amount\": 1}";

    @Test
    void aShardIsHaltedOnlyOnPurposeAndTheCheckThenFails() {
        Path d = dir.resolve("d");
        tallowpay("up", "--dir", d, "--topology", "tiny").ok();
        Cluster cluster = Cluster.open(d);
        awaitPassingCheck(d);

        tallowpay("stop", "--dir", d, "store-0").ok();
        awaitPassingCheck(d);
        Shell.Result refused = tallowpay("stop", "--dir", d, "ledger-0", "store-1");
        assertThat(refused.exitCode()).isEqualTo(1);
        assertThat(refused.err()).contains("store group 0 would lose its majority", "--force");
        assertThat(cluster.status())
                .filteredOn(node -> node.pid().isEmpty())
                .extracting(node -> node.slot().name())
                .containsExactly("store-0");

        tallowpay("stop", "--dir", d, "--force", "ledger-0", "store-1").ok();
        Shell.Result check = tallowpay("status", "--dir", d, "--check");
        assertThat(check.exitCode()).isEqualTo(1);
        assertThat(check.err()).contains("No ledger node is ready", "Store group 0 takes no writes");
        tallowpay("status", "--dir", d).ok();
        tallowpay("stop", "--dir", d, "store-2").ok();

        tallowpay("up", "--dir", d).ok();
        awaitPassingCheck(d);
        Shell.Result down = tallowpay("down", "--dir", d);
        down.ok();
        assertThat(down.err()).contains("halts store group 0");
        assertThat(cluster.status()).allMatch(node -> node.state() == NodeStatus.State.DOWN);
        assertThat(tallowpay("status", "--dir", d, "--check").exitCode()).isEqualTo(1);
    }

    @Test
    void everyProcessNamesTheBuildThatTheCommandDoes() {
        Path d = dir.resolve("d");
        tallowpay("up", "--dir", d, "--topology", "tiny").ok();
        String version = tallowpay("--version").ok().replace("tallowpay ", "");

        assertThat(version).matches("[0-9.]+\\+(sources\\.)?[0-9a-f]{8,}");
        for (var daemon : Cluster.open(d).daemons()) {
            assertThat(Eventually.get("the metrics of " + daemon.name(), () -> AdminClient.get(daemon, "/metrics")))
                    .contains("tallowpay_build_info{version=\"" + version + "\"} 1");
        }
    }

    @Test
    void theCallersOfAFrozenTierLogItsStall() {
        try (TestCluster running = TestCluster.up(dir.resolve("d"), "tiny")) {
            Cluster cluster = running.control();
            Path gateway = cluster.logFile(running.gateway(0));
            Path pricing = cluster.logFile(cluster.slot("pricing-0"));
            long ledger = cluster.pid(cluster.slot("ledger-0")).orElseThrow();
            running.write("operator:o", "POST /v1/top-ups", "first", TOP_UP);

            Shell.run("kill", "-STOP", ledger).ok();
            topUpUntilLogged(running, gateway, "a stall of payment calls to the pricing tier has begun");
            topUpUntilLogged(running, pricing, "a stall of payment calls to the ledger tier has begun");
            Shell.run("kill", "-CONT", ledger).ok();
            topUpUntilLogged(running, gateway, "the stall of payment calls to the pricing tier has ended");
            topUpUntilLogged(running, pricing, "the stall of payment calls to the ledger tier has ended");
        }
    }

    private static void topUpUntilLogged(TestCluster running, Path log, String words) {
        Eventually.until(log.getFileName() + " to say: " + words, () -> {
            Consoles.each(
                    Stream.generate(() -> UUID.randomUUID().toString()).limit(20).toList(),
                    key -> running.attempt(running.gateway(0), "operator:" + key, "POST /v1/top-ups", key, TOP_UP));
            return Shell.run("grep", "-qF", words, log).exitCode() == 0;
        });
    }

    private static void awaitPassingCheck(Path d) {
        Eventually.until(
                "the check to pass",
                () -> tallowpay("status", "--dir", d, "--check").exitCode() == 0);
    }
}
