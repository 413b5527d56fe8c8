package dev.tallowpay.system;

import static dev.tallowpay.system.Shell.tallowpay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.start.Startup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class CommandLineTest extends CommandTest {
    @Test
    void clusterJsonFollowsTheNodesThroughTheirLives() throws IOException {
        Path d = dir.resolve("zwei Wörter");
        tallowpay("up", "--dir", d, "--topology", "tiny").ok();
        JsonNode before = manifest(d);
        JsonNode store = before.get("nodes").get(3);

        assertThat(d.resolve(before.get("token_key_file").asText())).isRegularFile();
        assertThat(before.findValuesAsText("name"))
                .containsExactly(
                        "gateway-0", "pricing-0", "ledger-0", "store-0", "store-1", "store-2", "control-0", "agent");
        assertRefused("cannot have a token", "token", "--dir", d, "ann");
        assertThat(before.get("nodes").get(0).get("url").asText()).startsWith("http://127.0.0.1:");
        assertThat(store.get("group").asInt()).isZero();
        assertThat(d.resolve(store.get("data_dir").asText())).isNotEmptyDirectory();
        assertThat(tallowpay("status", "--dir", d).ok()).containsOnlyOnce("role=leader");

        tallowpay("up", "--dir", d).ok();
        assertThat(manifest(d)).isEqualTo(before);
        assertThat(mode(d.resolve("cluster.json")))
                .as("tools run as other users")
                .isEqualTo("rw-r--r--");
        assertThat(mode(d.resolve(before.get("token_key_file").asText()))).isEqualTo("rw-------");
        assertThat(tallowpay("up", "--dir", d, "--topology", "small").exitCode())
                .isEqualTo(2);

        Shell.run("kill", "-9", store.get("pid")).ok();
        tallowpay("start", "--dir", d, "store-0").ok();
        JsonNode restarted = manifest(d).get("nodes").get(3);
        assertThat(restarted.get("pid").asLong())
                .isPositive()
                .isNotEqualTo(store.get("pid").asLong());
        assertThat(restarted.get("admin_url")).isEqualTo(store.get("admin_url"));

        tallowpay("down", "--dir", d).ok();
        assertThat(tallowpay("status", "--dir", d).ok().lines().skip(1))
                .hasSize(8)
                .allMatch(line -> line.contains(" down "));
    }

    @Test
    void upWaitsUntilEveryOneOfManyShardsTakesWrites() throws IOException {
        int shards = 10;
        Path topology = Files.writeString(
                dir.resolve("t.yaml"), "{gateway: 1, pricing: 1, ledger: 1, store: %s}".formatted(3 * shards));

        tallowpay("up", "--dir", dir.resolve("d"), "--topology", topology).ok();

        Cluster cluster = Cluster.open(dir.resolve("d"));
        assertThat(cluster.status(cluster.slots()).stream()
                        .filter(NodeStatus::leader)
                        .map(node -> node.slot().group())
                        .distinct())
                .hasSize(shards);
    }

    @Test
    void upWaitsForAWayToTheStoreEvenWhenAllItsOwnNodesAreReady() throws Exception {
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, tls: false, base_port: %s, hosts: {
                  a: {address: 127.0.0.2, tiers: [gateway, pricing, store]}, b: {address: 127.0.0.3, tiers: [ledger]}}}
                """.formatted(freeBasePort()));
        tallowpay("init", "--dir", dir.resolve("a"), "--topology", topology).ok();
        Shell.run("cp", "-a", dir.resolve("a"), dir.resolve("b")).ok();
        upOnHosts("a", "b");
        killAll();
        Cluster a = Cluster.open(dir.resolve("a")).onHost("a");

        var up = CompletableFuture.runAsync(new Startup(a)::up, Thread::startVirtualThread);
        Eventually.until("all but the ledger to be ready", () -> {
            List<NodeStatus> nodes = a.status(a.localSlots());
            return nodes.stream().allMatch(node -> node.state() == NodeStatus.State.READY)
                    && nodes.stream().anyMatch(NodeStatus::leader);
        });
        assertThatExceptionOfType(TimeoutException.class).isThrownBy(() -> up.get(2, TimeUnit.SECONDS));

        tallowpay("up", "--dir", dir.resolve("b"), "--host", "b").ok();
        up.get();
    }

    @Test
    void commandsThatRaceForOneFolderOrForPortsAllSucceed() throws IOException {
        together(
                List.of("up", "--dir", dir.resolve("a"), "--topology", "tiny"),
                List.of("up", "--dir", dir.resolve("a"), "--topology", "tiny"),
                List.of("up", "--dir", dir.resolve("b"), "--topology", "tiny"));

        assertThat(manifest(dir.resolve("a")).findValuesAsText("admin_url"))
                .doesNotContainAnyElementsOf(manifest(dir.resolve("b")).findValuesAsText("admin_url"));
        assertThat(Files.readAllLines(dir.resolve("a/logs/store-0.log")))
                .filteredOn(line -> line.contains("started as pid") || line.contains("\"error\""))
                .hasSize(1);
    }

    @Test
    void eachHostStartsItsShareFromACopyOfTheFolder() throws IOException {
        Path topology = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 2, ledger: 1, store: 3, tls: true, hosts: {a: 127.0.0.2, b: 127.0.0.3, c: 127.0.0.4}, base_port: %s}
                """.formatted(freeBasePort()));
        assertThat(tallowpay("up", "--dir", dir.resolve("a"), "--topology", topology, "--host", "a")
                        .err())
                .contains("run 'init' once");
        tallowpay("init", "--dir", dir.resolve("a"), "--topology", topology).ok();
        Shell.run("cp", "-a", dir.resolve("a"), dir.resolve("b")).ok();
        Shell.run("cp", "-a", dir.resolve("a"), dir.resolve("c")).ok();

        together(
                List.of("up", "--dir", dir.resolve("a"), "--host", "a"),
                List.of("up", "--dir", dir.resolve("b"), "--host", "b"),
                List.of("up", "--dir", dir.resolve("c"), "--host", "c"));

        assertThat(tallowpay("status", "--dir", dir.resolve("b"))
                        .ok()
                        .lines()
                        .filter(line -> line.contains("host=b"))
                        .map(line -> line.split(" ", 2)[0]))
                .containsExactly("pricing-1", "store-1", "control-1", "agent");
        assertThat(tallowpay("start", "--dir", dir.resolve("b"), "store-0").err())
                .contains("belongs on host a");
    }

    @Test
    void aNodeThatCannotStartIsNamedWithItsReason() throws IOException {
        int base = freeBasePort();
        Path topology = Files.writeString(
                dir.resolve("t.yaml"), "{gateway: 1, pricing: 1, ledger: 1, store: 3, base_port: " + base + "}");

        try (ServerSocket squatter = new ServerSocket(base + 3, 1, InetAddress.getLoopbackAddress())) {
            Shell.Result up = tallowpay("up", "--dir", dir.resolve("d"), "--topology", topology);

            assertThat(up.exitCode()).isEqualTo(1);
            assertThat(up.err()).contains("pricing-0 has exited", "cannot listen on", ":" + squatter.getLocalPort());
        }
    }

    @Test
    void badInputGetsACauseAndExitCodeTwo() throws IOException {
        Path d = dir.resolve("d");
        Path typo = Files.writeString(dir.resolve("t.yaml"), "gateway: 1\nledgr: 1\n");

        assertRefused("t.yaml:2: unknown key 'ledgr'", "up", "--dir", d, "--topology", typo);
        assertRefused("neither a file nor one of tiny", "up", "--dir", d, "--topology", "huge");
        assertRefused("holds no cluster", "status", "--dir", d);
        assertThat(d).doesNotExist();
        tallowpay("init", "--dir", d).ok();
        assertRefused("run 'up' first", "token", "--dir", d, "shopper:ann");
        assertRefused("no node 'store-9'", "start", "--dir", d, "store-9");
        assertRefused("no host 'x'", "up", "--dir", d, "--host", "x");
        assertRefused("Missing required option", "up");
        assertRefused("Missing required subcommand");
    }

    private static JsonNode manifest(Path cluster) throws IOException {
        return new ObjectMapper().readTree(cluster.resolve("cluster.json").toFile());
    }
}
