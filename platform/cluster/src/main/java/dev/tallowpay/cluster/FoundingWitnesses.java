package dev.tallowpay.cluster;

import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An early copy of a folder looks new for ever, but another host that has seen the shards serve knows better. */
public final class FoundingWitnesses {
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration LIMIT = Duration.ofMinutes(3);

    private FoundingWitnesses() {}

    /**
     * Before shards are founded, waits for a host that the cluster cannot serve without, so that it is heard even if it
     * starts last. Only hosts without store nodes count, for they wait for nobody.
     */
    public static void await(Cluster cluster, Consumer<String> progress) {
        Set<Host> storeHosts = hostsOf(cluster.slots(Tier.STORE));
        List<Slot> needed = Stream.of(Tier.values())
                .map(cluster::slots)
                .filter(tier ->
                        tier.stream().noneMatch(slot -> storeHosts.contains(slot.host()) || cluster.isLocal(slot)))
                .flatMap(List::stream)
                .toList();
        if (needed.isEmpty() || founders(cluster, cluster.localSlots()).isEmpty()) {
            return;
        }
        List<String> names = hostsOf(needed).stream().map(Host::name).sorted().toList();
        progress.accept("Waiting for one of the hosts " + names + " to say that this cluster is new...");
        long deadline = System.nanoTime() + LIMIT.toNanos();
        while (ask(cluster, needed).isEmpty()) {
            new Conformity(cluster).requireSupport();
            if (System.nanoTime() - deadline > 0) {
                throw new ClusterException("no node of " + names + " answers; run 'up' on all hosts at once");
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /** Ends the permit if one of those that answer says that the cluster has served. The caller holds the folder's lock. */
    static void hear(Cluster cluster, List<Slot> starting) {
        UnusedFolder.adopt(new Folder(cluster.dir()));
        Set<Host> own = hostsOf(founders(cluster, starting));
        List<Slot> others = cluster.slots().stream()
                .filter(slot -> !own.contains(slot.host()))
                .toList();
        if (!own.isEmpty() && !others.isEmpty() && ask(cluster, others).contains(true)) {
            new Founding(new Folder(cluster.dir())).end();
        }
    }

    private static List<Slot> founders(Cluster cluster, List<Slot> slots) {
        return slots.stream()
                .filter(new Founding(new Folder(cluster.dir()))::permits)
                .toList();
    }

    /** The answers of one node of each tier on each of these slots' hosts. */
    private static List<Boolean> ask(Cluster cluster, List<Slot> slots) {
        Collection<Slot> asked = slots.stream()
                .collect(Collectors.toMap(slot -> List.of(slot.host(), slot.tier()), slot -> slot, (first, _) -> first))
                .values();
        Consoles consoles = new Consoles(cluster);
        return Consoles.each(asked, slot -> hasSeenShardsServe(consoles, slot)).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private static Optional<Boolean> hasSeenShardsServe(Consoles consoles, Slot witness) {
        try {
            return Optional.of(consoles.ask(witness, PATIENCE, "membership")
                    .path("founded")
                    .asBoolean());
        } catch (IOException silent) {
            return Optional.empty();
        }
    }

    private static Set<Host> hostsOf(List<Slot> slots) {
        return slots.stream().map(Slot::host).collect(Collectors.toSet());
    }
}
