package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.MapText;
import dev.tallowpay.node.map.Motion;
import dev.tallowpay.node.map.Vote;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads and changes the map of a running cluster, from any of its machines. Reading takes one node that answers, and a
 * change the {@link Agreement} of most hosts. Neither takes a store group that serves: a change may be what a group is
 * waiting for.
 */
public final class Directory {
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final int WITNESSES = 8;

    /** A command that has changed nothing yet gives up soon, and one that is under way rides out a fault. */
    private static final Duration MAJORITY_TO_BEGIN = Duration.ofSeconds(10);

    private static final Duration MAJORITY_TO_GO_ON = Duration.ofMinutes(3);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(400);

    private final Cluster cluster;
    private final Set<String> gone;
    private final Folder folder;
    private final Consoles consoles;
    private final Canvass canvass;
    private boolean underWay;

    public Directory(Cluster cluster) {
        this(cluster, Set.of());
    }

    /** @param gone hosts that, on the operator's word, run no node and no command */
    public Directory(Cluster cluster, Set<String> gone) {
        this.cluster = cluster;
        this.gone = gone;
        this.folder = new Folder(cluster.dir());
        this.consoles = new Consoles(cluster);
        this.canvass = new Canvass(cluster, consoles);
    }

    /** Brings the folder and the cluster object up to what a few nodes know. Returns whether any answered. */
    public boolean refresh() {
        cluster.reload();
        return hear(witnesses());
    }

    /** The same, but it asks every node before it gives up. */
    public boolean find() {
        return refresh() || hear(cluster.slots());
    }

    /**
     * Makes the next version from the newest, and again if another command was first. So whatever the function has
     * checked holds of the very map that its result replaces. Returns the map once it is decided and some nodes have it;
     * the others hear from their peers.
     */
    public ClusterMap change(UnaryOperator<ClusterMap> change) {
        if (!underWay) {
            rivalryAmong(otherSide()).or(() -> awaitedUpgrade(gone)).ifPresent(clash -> {
                throw new InputException(clash);
            });
        }
        Agreement agreement = new Agreement(change, gone, ThreadLocalRandom.current());
        long heardAt = System.nanoTime();
        while (true) {
            ClusterMap base = cluster.map();
            switch (agreement.attempt(base, motion -> canvass.put(base, motion))) {
                case Agreement.Made(ClusterMap map) -> {
                    publish(map);
                    underWay = true;
                    return map;
                }
                case Agreement.Overtaken(ClusterMap map) -> publish(map);
                case Agreement.Outbid _ -> pause();
                case Agreement.Rival(String host) -> throw new InputException(rivalry(host));
                case Agreement.NoMajority(List<String> silent) -> {
                    boolean begun = underWay || agreement.hasProposed();
                    if (System.nanoTime() - heardAt > (begun ? MAJORITY_TO_GO_ON : MAJORITY_TO_BEGIN).toNanos()) {
                        throw begun
                                ? new ClusterException("the change is not finished. " + minority(silent))
                                : new InputException("nothing has been changed. " + minority(silent));
                    }
                    pause();
                    refresh();
                    continue;
                }
            }
            heardAt = System.nanoTime();
        }
    }

    /** If too few hosts answer for a change: which are missing, and the ways on. */
    public Optional<String> lackOfMajority() {
        ClusterMap map = cluster.map();
        Electorate electorate = Electorate.of(map);
        Map<Voter, Vote> answering = canvass.put(map, Motion.look(map.version() + 1));
        return electorate.canDecide(answering)
                ? Optional.empty()
                : Optional.of(minority(Voter.names(electorate.hostsBut(answering.keySet()))));
    }

    /** If some node holds a map of another history than this folder's: where, and the way on. */
    public Optional<String> rivalry() {
        return rivalryAmong(
                Stream.concat(witnesses().stream(), otherSide().stream()).toList());
    }

    /** The replicas of a side that this host's nodes have met after a split. */
    private List<Slot> otherSide() {
        try {
            return folder.maps().rival().stream()
                    .flatMap(map -> map.inForce(Tier.STORE).stream())
                    .map(cluster::slot)
                    .toList();
        } catch (IOException e) {
            throw new ClusterException("cannot read " + folder.maps().dir(), e);
        }
    }

    private Optional<String> rivalryAmong(List<Slot> slots) {
        List<Optional<ClusterMap>> answers = Consoles.each(slots, slot -> exchange(slot, Optional.empty()));
        return IntStream.range(0, slots.size())
                .filter(index ->
                        answers.get(index).filter(cluster.map()::isRivalOf).isPresent())
                .mapToObj(index -> rivalry(slots.get(index).host().name()))
                .findFirst();
    }

    /** Hands the map to these nodes, for one that has no link open would not hear of it until it had. */
    public void tell(Collection<Slot> slots) {
        Optional<ClusterMap> map = Optional.of(cluster.map());
        Consoles.each(slots, slot -> exchange(slot, map));
    }

    private String minority(List<String> silent) {
        Optional<String> upgrade = awaitedUpgrade(silent);
        if (upgrade.isPresent()) {
            return upgrade.get();
        }
        List<Voter> hosts = Electorate.of(cluster.map()).hosts();
        if (hosts.size() == silent.size() && silent.containsAll(Voter.names(hosts))) {
            return ("A change needs the hosts that have most of the store's replicas, and no node answers on %s, which"
                            + " have them all. Mend the network, or run 'up' there. If their data is lost, restore a backup.")
                    .formatted(String.join(", ", silent));
        }
        String uncounted = canvass.forgetful().isEmpty()
                ? ""
                : "The map/ of %s has gone back to an old copy, so it does not count. "
                        .formatted(String.join(", ", canvass.forgetful()));
        return uncounted
                + ("A change needs the hosts that have most of the store's replicas, and no node answers on %s. They may be"
                                + " serving beyond a cut in the network: mend it, or start their nodes.%nOnly if those machines are"
                                + " switched off, and stay so until the command has ended, give 'replace' or 'apply' the option"
                                + " --without %s. If they are running, that splits the cluster, and one side's confirmed writes are lost.")
                        .formatted(String.join(", ", silent), String.join(",", silent));
    }

    /** If some of these hosts run nodes that answer, but are too old to vote. */
    private Optional<String> awaitedUpgrade(Collection<String> hosts) {
        List<Slot> stores = cluster.slots(Tier.STORE).stream()
                .filter(slot -> hosts.contains(slot.host().name()))
                .toList();
        List<String> old = Consoles.each(stores, slot -> Optional.of(slot).filter(this::cannotVote)).stream()
                .flatMap(Optional::stream)
                .map(slot -> slot.host().name())
                .distinct()
                .toList();
        return old.isEmpty()
                ? Optional.empty()
                : Optional.of(("The nodes on %s still run release 0.4.0, which cannot vote on a change. Restart them on"
                                + " this release, one by one with 'stop' and 'start', and then run this again.")
                        .formatted(String.join(", ", old)));
    }

    private boolean cannotVote(Slot slot) {
        try {
            return !consoles.ask(slot, PATIENCE, "membership").has("founded");
        } catch (IOException silent) {
            return false;
        }
    }

    private static String rivalry(String host) {
        return ("Host %s has a map of another history than this folder's, so no change is made. If a stopped cluster was"
                        + " edited differently on its hosts, or a command went on --without hosts that were running,"
                        + " choose the side to keep; writes that only the other has confirmed are lost. On each host of"
                        + " the other side run 'down', and put a copy of the kept side's map/ in place of its own."
                        + " Then run 'up' on every host.")
                .formatted(host);
    }

    /** Of random length, so that two commands do not outbid each other for ever. */
    private static void pause() {
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(LONGEST_PAUSE.toNanos()));
    }

    /** Nodes first, for those that run would not hear of a map that only this folder has. */
    private void publish(ClusterMap map) {
        Consoles.each(canvass.speakers(), slot -> exchange(slot, Optional.of(map)));
        keep(map);
    }

    private boolean hear(List<Slot> slots) {
        List<ClusterMap> answers = Consoles.each(slots, slot -> exchange(slot, Optional.empty())).stream()
                .flatMap(Optional::stream)
                .toList();
        answers.stream()
                .max(Comparator.comparingInt(ClusterMap::version))
                .filter(newest -> answers.stream().noneMatch(newest::isRivalOf))
                .filter(this::supersedesOwn)
                .ifPresent(this::keep);
        return !answers.isEmpty();
    }

    /** An edit of a stopped folder gives way to the same version of the running cluster. */
    private boolean supersedesOwn(ClusterMap map) {
        ClusterMap own = cluster.map();
        return map.follows(own)
                || map.equals(own)
                || (map.version() == own.version() && map.lineage().includes(own.lineage()) && !cluster.anyRunning());
    }

    private void keep(ClusterMap map) {
        folder.keep(map);
        cluster.reload();
    }

    /** The first store group, and a node of each of the first few hosts. */
    private List<Slot> witnesses() {
        Map<String, Slot> byHost = new LinkedHashMap<>();
        cluster.slots().stream()
                .filter(slot -> !slot.spare())
                .forEach(slot -> byHost.putIfAbsent(slot.host().name(), slot));
        return Stream.concat(
                        cluster.slots(Tier.STORE).stream().limit(Roster.REPLICAS),
                        byHost.values().stream().limit(WITNESSES))
                .distinct()
                .toList();
    }

    /** Returns the map that the node holds afterwards, if it answers. */
    private Optional<ClusterMap> exchange(Slot slot, Optional<ClusterMap> offered) {
        String[] words = Stream.concat(Stream.of("map"), offered.map(MapText::format).stream())
                .toArray(String[]::new);
        try (ConsoleClient console = consoles.connect(slot, PATIENCE)) {
            return Optional.of(MapText.parse(new String(console.ask(words), UTF_8)));
        } catch (IOException silent) {
            return Optional.empty();
        }
    }
}
