package dev.tallowpay.cluster.training;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.NodeConfigs;
import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.agent.Agent;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.folder.HandOut;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Launch;
import dev.tallowpay.cluster.process.Standbys;
import dev.tallowpay.cluster.process.Standbys.Standby;
import dev.tallowpay.cluster.start.Founding;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.node.Assembly;
import dev.tallowpay.node.RehearsalNode;
import dev.tallowpay.node.standby.StandbyFolder;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A throwaway cluster whose nodes are standbys. Every place that no standby fills runs in this process, and so ends with it. It
 * has keys, an identity and a loopback address of its own, so it cannot meet a real node, or take the port of one that is down.
 */
final class RehearsalCluster {
    static final int REPLICAS = 3;

    private static final Duration POLL = Duration.ofMillis(50);

    private final Standbys standbys;
    private final Cluster cluster;
    private final Map<Slot, Standby> filled = new HashMap<>();
    private final Map<Slot, RehearsalNode> own = new HashMap<>();

    /** Of the real topology it takes only what decides which code runs. Its archive and its issuers must hear nothing of this. */
    RehearsalCluster(Path dir, Standbys standbys, Topology real) throws IOException {
        this.standbys = standbys;
        List<Standby> cold =
                standbys.list().stream().filter(standby -> !standby.isReady()).toList();
        Path topology = Files.writeString(dir.resolve("rehearsal.yaml"), topology(cold, real));
        cluster = Setup.init(dir.resolve("cluster"), Topology.load(topology.toString()))
                .launching(_ -> Launch.PRODUCTION);
        new HandOut(cluster.folder()).forget();
        cluster.folder().whileLocked(new Founding(cluster)::alone);
        for (Tier tier : Tier.values()) {
            Iterator<Slot> places = cluster.slots(tier).iterator();
            cold.stream()
                    .filter(standby -> standby.tier() == tier)
                    .forEach(standby -> filled.put(places.next(), standby));
        }
    }

    private static String topology(List<Standby> cold, Topology real) {
        Function<Tier, Long> count =
                tier -> cold.stream().filter(standby -> standby.tier() == tier).count();
        // Stores and ledgers carry credits from one group to another.
        int fewestGroups = count.apply(Tier.STORE) + count.apply(Tier.LEDGER) > 0 ? 2 : 1;
        long pid = ProcessHandle.current().pid();
        return """
                {gateway: %s, pricing: %s, ledger: %s, store: %s, tls: %s, catch_up: %s,
                 opening_credit: 100000000, standbys: never, public_admin: true, hosts: {rehearsal: 127.%s.%s.%s}}
                """.formatted(
                        Math.max(1, count.apply(Tier.GATEWAY)),
                        Math.max(1, count.apply(Tier.PRICING)),
                        Math.max(1, count.apply(Tier.LEDGER)),
                        REPLICAS * Math.max(fewestGroups, Math.ceilDiv(count.apply(Tier.STORE), REPLICAS)),
                        real.tls(),
                        real.catchUp().label(),
                        128 + (pid >> 16),
                        (pid >> 8) & 0xff,
                        pid & 0xff);
    }

    Cluster cluster() {
        return cluster;
    }

    /** The places that standbys fill. */
    Set<Slot> rehearsing() {
        return filled.keySet();
    }

    void up() throws IOException {
        List<Slot> nodes = cluster.slots();
        cluster.localDaemons().forEach(daemon -> NodeConfigs.write(cluster, daemon));
        Agent.ensure(cluster);
        RehearsalNode.startMember(configOf(cluster.layout().members().getFirst()));
        start(nodes);
        await(() -> !cluster.layout().isBeginning());
    }

    void start(List<Slot> nodes) {
        direct(nodes, node -> configOf(node).toString(), node -> {
            try {
                own.put(node, RehearsalNode.start(configOf(node), new Assembly() {}));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    void stop(List<Slot> nodes) {
        direct(
                nodes,
                _ -> StandbyFolder.STOP,
                node -> Objects.requireNonNull(own.remove(node)).stop());
    }

    /** Returns once every standby is ready to take a real node's place. */
    void finish() {
        stop(List.copyOf(filled.keySet()));
        filled.values().forEach(standby -> standby.files().give(StandbyFolder.FINISH));
        // One that is ready may be taken at once, and is then no longer listed.
        while (!standbys.list().stream().allMatch(Standby::isReady)) {
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /** Waits until each group has one. */
    List<Slot> leaders() {
        List<Slot> leaders = new ArrayList<>();
        await(() -> {
            leaders.clear();
            AdminClient.answers(cluster.slots(Tier.STORE)).forEach((node, facts) -> {
                if (NodeStatus.leads(facts)) {
                    leaders.add((Slot) node);
                }
            });
            return leaders.size() == cluster.topology().shards();
        });
        return leaders;
    }

    private void direct(List<Slot> nodes, Function<Slot, String> order, Consumer<Slot> inThisProcess) {
        Map<StandbyFolder, String> orders = new HashMap<>();
        filled.forEach((node, standby) -> {
            if (nodes.contains(node)) {
                orders.put(standby.files(), order.apply(node));
            }
        });
        orders.forEach(StandbyFolder::give);
        nodes.stream().filter(node -> !filled.containsKey(node)).forEach(inThisProcess);
        orders.forEach((files, given) -> await(() -> files.hasDone(given)));
    }

    private void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (!standbys.list().containsAll(filled.values())) {
                throw new ClusterException("a standby has ended");
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private Path configOf(Daemon node) {
        return NodeConfigs.file(cluster.folder(), node);
    }
}
