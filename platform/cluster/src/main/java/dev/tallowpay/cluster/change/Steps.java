package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Conformity;
import dev.tallowpay.cluster.Consoles;
import dev.tallowpay.cluster.Directory;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.node.map.Posting.Stage;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One host's part in bringing a map's arrivals into force. Nothing is called before it is ready, and nothing is taken away
 * before all that replaces it has come.
 */
final class Steps {
    /** Each costs its group's leader a copy of the data, and this machine the disk's attention. */
    private static final int SEATS_MOVING_HERE = 2;

    private final Cluster cluster;
    private final Directory directory;
    private final UnaryOperator<ClusterMap> planCheck;
    private final Consumer<String> progress;
    private final Consoles consoles;
    private final Starter starter;
    private final Patience patience;

    /** Nodes in force that this command has started, and must see ready. */
    private final List<Posting> restarted = new ArrayList<>();

    Steps(Cluster cluster, Directory directory, UnaryOperator<ClusterMap> planCheck, Consumer<String> progress) {
        this.cluster = cluster;
        this.directory = directory;
        this.planCheck = planCheck;
        this.progress = progress;
        consoles = new Consoles(cluster);
        starter = new Starter(cluster, progress);
        patience = new Patience(progress);
    }

    void run() {
        cluster.localSlots().stream()
                .filter(slot -> slot.posting().stage() == Stage.LISTED && !slot.spare() && !cluster.runs(slot))
                .map(Slot::posting)
                .forEach(restarted::add);
        for (ClusterMap map = planCheck.apply(cluster.map());
                !restarted.isEmpty() || !map.arrivals().isEmpty() || hasLeavers(map);
                map = planCheck.apply(cluster.map())) {
            List<Posting> awaited = Stream.concat(restarted.stream(), map.arrivals().stream())
                    .filter(node -> !node.spare())
                    .toList();
            starter.start(awaited);
            Census census = new Census(cluster, consoles, awaited);
            restarted.removeIf(census::ready);
            restarted.retainAll(map.postings());
            List<Posting> behind = gatewaysBehind(map, census);
            directory.tell(behind.stream().map(cluster::slot).toList());
            Predicate<Posting> ready = node -> node.spare() || (census.ready(node) && !behind.contains(node));
            List<Posting> candidates =
                    due(map, ready).stream().filter(census::ready).toList();
            Map<Posting, String> cutOff = new Routes(cluster, consoles).lacking(map, candidates);
            List<Posting> keyless = groupsWithoutTokenKey(map, candidates);
            if (!(list(due(map, ready.and(node -> !cutOff.containsKey(node) && !keyless.contains(node))))
                    || dropLeavers(map)
                    || beginMove(map)
                    || awaited.isEmpty())) {
                waitFor(awaited, census, behind, keyless, cutOff.values());
                directory.refresh();
            }
        }
    }

    /** One that has missed maps may have missed a rotation of the token key. It checks that when it gets this map. */
    private static List<Posting> gatewaysBehind(ClusterMap map, Census census) {
        return map.arrivals().stream()
                .filter(node -> node.tier() == Tier.GATEWAY && census.ready(node))
                .filter(node -> census.facts(node).path("map").asInt() < map.version())
                .toList();
    }

    /**
     * The replicas that keep a new group from having two with the token key. A starting gateway takes any group's word for
     * that key, and a rotation waits for no group whose plan was taken back.
     */
    private List<Posting> groupsWithoutTokenKey(ClusterMap map, List<Posting> candidates) {
        List<Posting> added = candidates.stream()
                .filter(node -> node.tier() == Tier.STORE && map.inForce(node).isEmpty())
                .toList();
        if (added.isEmpty()) {
            return List.of();
        }
        List<Slot> lacking = new Conformity(cluster)
                .withoutTokenKey(added.stream().map(cluster::slot).toList());
        return lacking.stream()
                .filter(replica -> lacking.stream()
                                .filter(other -> other.group() == replica.group())
                                .count()
                        > Roster.REPLICAS / 2)
                .map(Slot::posting)
                .toList();
    }

    private static List<Posting> due(ClusterMap map, Predicate<Posting> ready) {
        List<Posting> due = new ArrayList<>();
        for (boolean stores : List.of(false, true)) {
            // Together, so that indexes have no gaps and callers divide the tiers anew only once.
            List<Posting> added = map.arrivals().stream()
                    .filter(node -> map.inForce(node).isEmpty() && (node.tier() == Tier.STORE) == stores)
                    .toList();
            if (added.stream().allMatch(ready)) {
                due.addAll(added);
            }
        }
        map.arrivals().stream()
                .filter(node -> map.inForce(node).isPresent())
                .filter(ready)
                .forEach(due::add);
        return due;
    }

    private boolean list(List<Posting> due) {
        if (due.isEmpty()) {
            return false;
        }
        directory.change(newest -> planCheck.apply(newest).listing(due));
        progress.accept("In service: " + Patience.names(due));
        return true;
    }

    private boolean dropLeavers(ClusterMap map) {
        if (!hasLeavers(map) || map.arrivals().stream().anyMatch(node -> node.tier() != Tier.STORE)) {
            return false;
        }
        advance(map, map.withoutLeavers());
        return true;
    }

    /** Only the host that a node moves to begins the move, so no group waits for a host whose command is not running. */
    private boolean beginMove(ClusterMap map) {
        List<Posting> moves = map.arrivals().stream()
                .filter(node -> cluster.isLocal(node) && map.inForce(node).isPresent())
                .toList();
        long incoming =
                moves.stream().filter(node -> node.stage() == Stage.INCOMING).count();
        for (Posting node : moves) {
            Posting old = map.inForce(node).orElseThrow();
            boolean store = node.tier() == Tier.STORE;
            if (store && (incoming >= SEATS_MOVING_HERE || isChanging(map, node.group()))) {
                continue;
            }
            if (cluster.isLocal(old)) {
                if (restarted.isEmpty() && (!store || othersAreReady(map, old))) {
                    restartElsewhere(map, node, old);
                    return true;
                }
            } else if (store) {
                if (advance(map, map.changing(node, node.withStage(Stage.INCOMING)))) {
                    progress.accept("Moving %s from %s to %s".formatted(node.name(), old.host(), node.host()));
                }
                return true;
            }
        }
        return false;
    }

    /** Within one folder a node has one process and one data folder, so its move is a restart at another address. */
    private void restartElsewhere(ClusterMap map, Posting node, Posting old) {
        Posting same = node.withGeneration(old.generation());
        if (advance(
                map, map.with(map.changing(node, same).listing(List.of(same)).postings()))) {
            progress.accept("Restarting %s at %s".formatted(node.name(), node.address()));
            cluster.stop(List.of(cluster.slot(old)));
            restarted.add(same.withStage(Stage.LISTED));
        }
    }

    /** Takes a step only from the map on which it was found to be due. Returns whether it did. */
    private boolean advance(ClusterMap from, ClusterMap to) {
        return directory
                .change(newest -> newest.equals(from) ? to : newest)
                .postings()
                .equals(to.postings());
    }

    private boolean othersAreReady(ClusterMap map, Posting replica) {
        List<Posting> others = map.inForce(Tier.STORE).stream()
                .filter(node -> node.group() == replica.group() && !node.equals(replica))
                .toList();
        return others.stream().allMatch(new Census(cluster, consoles, others)::ready);
    }

    private void waitFor(
            List<Posting> awaited,
            Census census,
            List<Posting> behind,
            List<Posting> keyless,
            Collection<String> missingRoutes) {
        List<String> obstacles = Stream.of(
                        awaited.stream()
                                .filter(node -> !census.ready(node) || behind.contains(node))
                                .map(census::describe),
                        keyless.stream()
                                .map(node -> "%s on %s (has not confirmed the token key)"
                                        .formatted(node.name(), node.host())),
                        missingRoutes.stream().sorted())
                .flatMap(lines -> lines)
                .toList();
        if (census.copying()) {
            patience.renew();
        }
        if (!obstacles.isEmpty()) {
            patience.waitFor(
                    obstacles,
                    () -> Census.ofStores(cluster)
                            .remedy(cluster.dir())
                            .orElse((missingRoutes.isEmpty() ? "" : "Check the firewalls and the hosts' names. ")
                                    + (keyless.isEmpty()
                                            ? ""
                                            : "Where the token key is not confirmed, run 'down' and copy the token.key files of a gateway's host there. ")
                                    + "Run 'apply' on every host; it goes on from here."));
        }
    }

    private static boolean isChanging(ClusterMap map, int group) {
        return map.arrivals().stream().anyMatch(node -> node.stage() == Stage.INCOMING && node.group() == group);
    }

    private static boolean hasLeavers(ClusterMap map) {
        return map.postings().stream().anyMatch(node -> node.stage() == Stage.LEAVING);
    }
}
