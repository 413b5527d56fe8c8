package dev.tallowpay.cluster.cut;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Directory;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.cluster.Topology;
import dev.tallowpay.rpc.CoordinatedPolicy;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.RpcSettings;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This release's commands, beside store nodes whose consoles answer as those of release 0.4.0 do. */
class OldNodesTest {
    @TempDir
    Path dir;

    private final List<RpcNode> nodes = new ArrayList<>();
    private volatile boolean deposed;
    private volatile int commit = 6;

    @AfterEach
    void stop() {
        nodes.forEach(RpcNode::close);
    }

    @Test
    void aCutTakesALeadersIndexOnlyAfterAWriteHasConfirmedIt() throws IOException {
        Cluster cluster = besideOldStores();
        Slot leader = cluster.slot("store-0");
        try (Cut cut = new Cut(cluster, List.of(leader))) {
            assertThat(cut.confirmedIndex(leader)).isEqualTo("7");

            deposed = true;
            assertThatThrownBy(() -> cut.confirmedIndex(leader)).hasMessageContaining("the write ended as");
        }
    }

    @Test
    void aChangeOfTheMapAsksForTheirRestartAndNeverGoesOnWithoutThem() throws IOException {
        Cluster cluster = besideOldStores();

        assertThat(new Directory(cluster).lackOfMajority().orElseThrow())
                .contains("The nodes on db still run release 0.4.0")
                .doesNotContain("--without");
        assertThatThrownBy(() -> new Directory(cluster, Set.of("db")).change(map -> map))
                .hasMessageContaining("still run release 0.4.0");
    }

    private Cluster besideOldStores() throws IOException {
        Path file = Files.writeString(dir.resolve("t.yaml"), """
                {gateway: 1, pricing: 1, ledger: 1, store: 3, hosts: {
                  app: {address: 127.0.0.2, tiers: [gateway, pricing, ledger]}, db: {address: 127.0.0.3, tiers: [store]}}}
                """);
        Cluster cluster =
                Cluster.init(dir.resolve("d"), Topology.load(file.toString())).onHost("app");
        byte[] linkKey = Files.readAllBytes(cluster.dir().resolve("link.key"));
        Roster roster = new Roster(cluster.slots().stream()
                .map(slot -> new Peer(
                        slot.tier(),
                        slot.index(),
                        new InetSocketAddress(slot.host().address(), slot.linkPort())))
                .toList());
        for (Peer store : roster.tier(Tier.STORE)) {
            RpcNode node = RpcNode.start(
                    new RpcSettings(store, roster, linkKey, null, 0.1, Duration.ZERO),
                    new CoordinatedPolicy(),
                    WorkObserver.NONE);
            nodes.add(node);
            node.onCommand(this::answer);
            CompletableFuture.runAsync(() -> {}, node.loop()).join();
        }
        return cluster;
    }

    private CompletableFuture<byte[]> answer(List<String> words) {
        String command = words.getFirst();
        if (command.equals("give") && deposed) {
            return CompletableFuture.failedFuture(new IOException("the write ended as Refused"));
        }
        return switch (command) {
            case "give" -> {
                commit = 7;
                yield said("");
            }
            case "status" -> said("{\"role\": \"leader\", \"commit\": " + commit + "}");
            case "membership" -> said("{\"link.key\": \"\"}");
            default ->
                CompletableFuture.failedFuture(
                        new IOException(words.size() > 1 ? "no command " + command : "Index: 1 Size: 1"));
        };
    }

    private static CompletableFuture<byte[]> said(String text) {
        return CompletableFuture.completedFuture(text.getBytes(UTF_8));
    }
}
