package dev.tallowpay.cluster.start;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.NodeConfigs;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.admin.NodeStatus.State;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Advice;
import dev.tallowpay.cluster.remote.ApiClient;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.Placement;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Waits for a cluster to take writes, and says what is in the way if it does not. */
public final class Readiness {

    private static final Duration POLL = Duration.ofMillis(100);
    private static final int GATEWAYS_AT_ONCE = 32;
    private static final int PAUSES_BETWEEN_COMPARISONS = 20;
    private static final int NAMES_SHOWN = 8;

    private final Cluster cluster;
    private final Duration limit;
    private final Conversions conversions;
    private long deadline;
    private List<Slot> nodes;

    /** The groups whose last answer to a look-up was that they have lost history. */
    private final Set<Integer> lost = new ConcurrentSkipListSet<>();

    private int pauses;
    private final FolderProblems problems;

    public Readiness(Cluster cluster, Duration limit) {
        this(cluster, limit, _ -> {});
    }

    /** The limit counts from the last progress that a replica has made in converting old data. */
    Readiness(Cluster cluster, Duration limit, Consumer<String> notes) {
        this.conversions = new Conversions(notes);
        this.cluster = cluster;
        this.limit = limit;
        this.deadline = System.nanoTime() + limit.toNanos();
        this.nodes =
                cluster.localSlots().stream().filter(Slot::startsWithCluster).toList();
        this.problems = new FolderProblems(cluster, nodes);
    }

    public void await() {
        // Shards first: it is the cheaper question to repeat while hundreds of JVMs are starting.
        awaitShards();

        for (List<Slot> waiting = notReady(nodes); !waiting.isEmpty(); waiting = notReady(waiting)) {
            problems.failIfAllHaveOne(waiting);
            pause("these nodes are still starting: "
                    + waiting.stream().limit(NAMES_SHOWN).map(Slot::name).toList());
        }
        awaitAgreement();
    }

    /** Every shard is serving by now, so each leader here soon compares its history with all the others'. */
    private void awaitAgreement() {
        List<NodeStatus> leaders = leaders();
        while (!haveCompared(leaders)) {
            pause("the store groups have not compared their histories, for which they need a ledger");
            leaders = leaders();
        }
        List<String> losses = leaders.stream()
                .filter(leader -> leader.facts().has("history_lost"))
                .map(leader -> "Store group " + leader.slot().group() + " has lost history, and takes no writes: "
                        + leader.facts().get("history_lost").asText() + ".")
                .toList();
        if (losses.isEmpty() && !lost.isEmpty()) {
            // Their leaders are on other hosts, or the newest data has joined them meanwhile.
            awaitShards();
            losses = lost.stream()
                    .map(group -> "Store group " + group
                            + " has lost history, and takes no writes; 'status' on its leader's host says more.")
                    .toList();
        }
        if (!losses.isEmpty()) {
            throw new ClusterException(
                    String.join("\n", losses)
                            + "\nIts data is an older copy, or was begun afresh. Put its newest data back, or restore all groups from one backup. 'accept-loss' goes on with what an archive has of it.");
        }
    }

    private boolean haveCompared(List<NodeStatus> leaders) {
        return leaders.stream()
                .allMatch(leader -> leader.hasCompared(cluster.layout().groups())
                        || isBelowALoss(leader.slot().group(), leaders));
    }

    /** Such a group may be unable to compare until that loss has been dealt with. */
    private boolean isBelowALoss(int group, List<NodeStatus> leaders) {
        return lost.stream().anyMatch(other -> other > group)
                || leaders.stream()
                        .anyMatch(leader ->
                                leader.slot().group() > group && leader.facts().has("history_lost"));
    }

    private List<NodeStatus> leaders() {
        // A group that an interrupted change has yet to list has no slots, and no ledger calls it.
        return leadersAmong(nodes.stream()
                .filter(slot -> slot.isReplica() && cluster.layout().groups().contains(slot.group()))
                .toList());
    }

    private List<NodeStatus> leadersAmong(List<Slot> stores) {
        return cluster.status(stores).stream().filter(NodeStatus::leader).toList();
    }

    /**
     * Looks up a key on every shard, through each of this machine's gateways or else any other machine's. The look-up
     * takes a checkout's path, only a leader with a majority answers it, and it leaves nothing behind.
     */
    private void awaitShards() {
        List<Slot> local =
                nodes.stream().filter(slot -> slot.tier() == Tier.GATEWAY).toList();
        List<Slot> first = local.isEmpty() ? cluster.slots(Tier.GATEWAY) : local.subList(0, 1);
        List<String> callers = oneCallerForEachShard();
        try (ApiClient api = new ApiClient(cluster)) {
            Map<Slot, Integer> reached = new ConcurrentHashMap<>();
            Function<List<Slot>, List<Obstacle>> probeEach = gateways -> gateways.stream()
                    .gather(Gatherers.mapConcurrent(GATEWAYS_AT_ONCE, gateway -> probe(api, gateway, callers, reached)))
                    .flatMap(Optional::stream)
                    .toList();
            for (List<Obstacle> all = probeEach.apply(first);
                    all.size() == first.size();
                    all = probeEach.apply(first)) {
                pause(all.getFirst().description());
            }
            for (List<Obstacle> obstacles = probeEach.apply(local);
                    !obstacles.isEmpty();
                    obstacles = probeEach.apply(
                            obstacles.stream().map(Obstacle::gateway).toList())) {
                pause(obstacles.getFirst().description());
            }
        }
    }

    private record Obstacle(Slot gateway, String description) {}

    /** Goes on from the shard that the gateway last failed to reach: a first call down any path may be refused. */
    private Optional<Obstacle> probe(ApiClient api, Slot gateway, List<String> callers, Map<Slot, Integer> reached) {
        for (int shard = reached.getOrDefault(gateway, 0); shard < callers.size(); shard++) {
            reached.put(gateway, shard);
            try {
                // A question that was once refused counts as a retry, and an idle gateway admits few of those.
                String lookUp = "GET /v1/keys/" + UUID.randomUUID();
                HttpResponse<String> answer = api.send(gateway, callers.get(shard), lookUp, "");

                int group = Placement.of(cluster.slotTable()).shardOf(callers.get(shard));
                if (answer.statusCode() == 200) {
                    lost.remove(group);
                } else if (answer.body().contains("history_lost") || says(group, "history_lost")) {
                    // It has been reached, and is named later.
                    lost.add(group);
                } else if (!says(group, "awaits_comparison") || !isBelowALoss(group, leaders())) {
                    return Optional.of(new Obstacle(
                            gateway,
                            gateway.name() + " cannot reach shard " + shard + ": "
                                    + said(group, "awaits_comparison").orElse(answer.body())));
                }
            } catch (IOException e) {
                return Optional.of(
                        new Obstacle(gateway, gateway.name() + " at " + gateway.url() + " does not answer: " + e));
            }
        }
        return Optional.empty();
    }

    /** Of a leader on this machine. A group that has lost history may have lost its slots too, and then no look-up gets to it. */
    private boolean says(int group, String fact) {
        return said(group, fact).isPresent();
    }

    private Optional<String> said(int group, String fact) {
        List<Slot> replicas = nodes.stream()
                .filter(slot -> slot.tier() == Tier.STORE && slot.group() == group)
                .toList();
        return leadersAmong(replicas).stream()
                .filter(leader -> leader.facts().has(fact))
                .map(leader -> leader.facts().path(fact).asText())
                .findAny();
    }

    private List<String> oneCallerForEachShard() {
        Placement placement = Placement.of(cluster.slotTable());
        return IntStream.range(0, placement.shards())
                .filter(shard -> !placement.slotsOf(shard).isEmpty())
                .mapToObj(shard -> IntStream.iterate(0, n -> n + 1)
                        .mapToObj(n -> "operator:readiness-" + n)
                        .filter(caller -> placement.shardOf(caller) == shard)
                        .findFirst()
                        .orElseThrow())
                .toList();
    }

    private List<Slot> notReady(List<Slot> slots) {
        return cluster.status(stillWanted(cluster, slots)).stream()
                .filter(status -> status.state() != State.READY && !status.hasRetired())
                .map(NodeStatus::slot)
                .toList();
    }

    /** Rests before the next try, unless waiting has become pointless. */
    private void pause(String obstacle) {
        requireRunning(cluster, nodes);
        requireRunning(
                cluster,
                cluster.layout().members().stream()
                        .filter(member -> NodeConfigs.wasLaunched(cluster.folder(), member))
                        .toList());
        nodes = stillWanted(cluster, nodes);
        if (++pauses % PAUSES_BETWEEN_COMPARISONS == 0) {
            cluster.reload();
            requireHostsToAgree(cluster);
            new Advice(cluster).onUnknownGroups(cluster.view()).ifPresent(advice -> {
                throw new ClusterException(advice);
            });
            if (conversions.goOn(
                    cluster.status(nodes.stream().filter(Slot::isReplica).toList()))) {
                deadline = System.nanoTime() + limit.toNanos();
            }
        }
        problems.failIfAShardIsStuck();
        if (System.nanoTime() - deadline > 0) {
            throw new ClusterException("not ready after " + limit.toSeconds() + " s; " + obstacle + problems.lastSeen()
                    + conversions.lastSeen()
                    + "\nIf a machine is missing, 'status' names the command that goes on without it.");
        }
        LockSupport.parkNanos(POLL.toNanos());
    }

    /** A node may have exited because the cluster has gone on without it. */
    static void requireRunning(Cluster cluster, List<? extends Daemon> daemons) {
        // Under the lock, since a supervisor may just be taking one over.
        List<? extends Daemon> exited = cluster.folder()
                .locked(() -> daemons.stream()
                        .filter(daemon -> cluster.pid(daemon).isEmpty())
                        .toList());
        if (!exited.isEmpty()) {
            new Neighbours(cluster).refresh();
            stillWanted(cluster, exited).stream().findFirst().ifPresent(daemon -> {
                throw new ClusterException(
                        daemon.name() + " has exited. " + cluster.folder().logTail(daemon));
            });
        }
    }

    private static <T extends Daemon> List<T> stillWanted(Cluster cluster, List<T> daemons) {
        Set<Integer> ids = cluster.localDaemons().stream().map(Daemon::id).collect(Collectors.toSet());
        return daemons.stream().filter(daemon -> ids.contains(daemon.id())).toList();
    }

    static void requireHostsToAgree(Cluster cluster) {
        List<String> differences = cluster.layout().agents().stream().allMatch(cluster::isLocal)
                ? List.of()
                : new Neighbours(cluster).differences();
        if (!differences.isEmpty()) {
            throw new ClusterException("the hosts' folders differ:\n" + String.join("\n", differences));
        }
    }
}
