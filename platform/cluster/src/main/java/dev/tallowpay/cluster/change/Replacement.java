package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.ClusterException;
import dev.tallowpay.cluster.Consoles;
import dev.tallowpay.cluster.Directory;
import dev.tallowpay.cluster.FreePorts;
import dev.tallowpay.cluster.Host;
import dev.tallowpay.cluster.InputException;
import dev.tallowpay.cluster.Planner;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Machine;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Declares store replicas lost, and gives each seat to a new holder. The word goes straight to the group's other
 * replicas, because after a cold start it is what they are waiting for.
 */
public final class Replacement {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Cluster cluster;
    private final Consumer<String> progress;
    private final Directory directory;
    private final Consoles consoles;
    private final boolean acceptLoss;

    /**
     * @param gone as for {@link Directory}
     * @param acceptLoss whether to go on from survivors that are known to have lost a disk too
     */
    public Replacement(Cluster cluster, Set<String> gone, boolean acceptLoss, Consumer<String> progress) {
        this.acceptLoss = acceptLoss;
        this.cluster = cluster;
        this.progress = progress;
        this.directory = new Directory(cluster, gone);
        this.consoles = new Consoles(cluster);
    }

    /**
     * Returns when the groups serve, and those of the new holders that are this machine's have their seats.
     *
     * @param host where to rebuild; by default where each was
     */
    public void run(List<String> names, Optional<String> host) {
        cluster.requireOriginal();
        if (!directory.find()) {
            throw new InputException(
                    "no node of " + cluster.dir() + " answers; run 'up' on the hosts that are left, and then this");
        }
        List<Posting> named = names.stream().distinct().map(this::replica).toList();
        requireOneOfEachGroup(named);
        Optional<Machine> machine = host.map(this::machine);
        try (FreePorts ports = new FreePorts(cluster.topology())) {
            List<Posting> holders = reseat(named, machine, ports);
            directory.tell(cluster.slots(Tier.STORE));
            if (machine.isPresent() && Cluster.wantedTopology(cluster.dir()).equals(cluster.intendedTopology())) {
                cluster.adopt(cluster.intendedTopology());
            }
            cluster.kill(named.stream()
                    .filter(old -> !holders.contains(old))
                    .map(cluster::slot)
                    .filter(cluster::isLocal)
                    .toList());
            rebuild(holders);
            holders.forEach(this::report);
        }
        cluster.stopStrays(Duration.ZERO);
    }

    private Posting replica(String name) {
        Slot slot = cluster.slot(name);
        if (slot.tier() != Tier.STORE) {
            throw new InputException(name + " holds no data; 'start' it, or move it with 'apply'");
        }
        return cluster.map()
                .inForce(slot.posting())
                .orElseThrow(() -> new InputException(name + " has no seat yet; run 'apply' again"));
    }

    /** The folder's topology.yaml may have been given a new host, which no map knows yet. */
    private Machine machine(String name) {
        List<Host> hosts = Cluster.wantedTopology(cluster.dir()).hosts().stream()
                .filter(host -> host.tiers().contains(Tier.STORE))
                .toList();
        Host chosen = hosts.stream()
                .filter(host -> host.name().equals(name))
                .findAny()
                .orElseThrow(() -> new InputException(
                        "no host '%s' takes the store tier; add it to topology.yaml, or choose from %s"
                                .formatted(
                                        name,
                                        Patience.brief(
                                                hosts.stream().map(Host::name).toList()))));
        Limits.checkHosts(cluster, List.of(chosen));
        return chosen.asMachine();
    }

    private static void requireOneOfEachGroup(List<Posting> lost) {
        for (Posting node : lost) {
            if (lost.stream().anyMatch(other -> other.group() == node.group() && !other.equals(node))) {
                throw new InputException(
                        ("two replicas of store group %s are its majority. Start one of them, and replace one"
                                        + " at a time; if both have lost their data, see 'Go on from one replica of three' in the manual")
                                .formatted(node.group()));
            }
        }
    }

    /** Returns the seats' new holders. The map stays as it is until each group is known to be able to go on. */
    private List<Posting> reseat(List<Posting> named, Optional<Machine> machine, FreePorts ports) {
        Patience patience = new Patience(progress);
        List<String> obstacles = new ArrayList<>();
        while (true) {
            ClusterMap next = directory.change(map -> {
                Census census = Census.ofStores(cluster);
                Map<Posting, Machine> seats = new HashMap<>();
                obstacles.clear();
                for (Posting old : holders(map, named)) {
                    Survivors survivors = new Survivors(census, old);
                    survivors.obstacle().ifPresent(obstacles::add);
                    secondLoss(old, census, InputException::new).ifPresent(obstacles::add);
                    Machine place = machine.orElse(new Machine(old.host(), old.address(), Set.of()));
                    if (!(survivors.needOnlyTheWord() && old.isOn(place))) {
                        seats.put(old, place);
                    }
                }
                if (!obstacles.isEmpty()) {
                    return map;
                }
                return map.with(
                        machine.map(host -> Planner.machinesWith(
                                        host, map, seats.keySet(), Cluster.wantedTopology(cluster.dir())))
                                .orElse(map.machines()),
                        Planner.reseat(map, seats, ports.beside(map)).postings(),
                        map.slots());
            });
            if (obstacles.isEmpty()) {
                return holders(next, named);
            }
            patience.waitFor(
                    List.copyOf(obstacles),
                    () -> "Nothing has been changed. Start what is missing, on an empty folder if its data is lost.");
        }
    }

    /** What to wait for, if another member has lost a disk too. Throws unless there is a leader for it to catch up from. */
    private Optional<String> secondLoss(Posting seat, Census census, Function<String, RuntimeException> refusal) {
        Optional<String> loss = census.secondLoss(seat).filter(_ -> !acceptLoss);
        if (loss.isPresent() && !census.hasLeader(seat.group())) {
            throw refusal.apply(loss.get() + ". To give those writes up, add --accept-loss");
        }
        return loss.map(_ -> "the other replicas of store group %s to catch up".formatted(seat.group()));
    }

    private static List<Posting> holders(ClusterMap map, List<Posting> seats) {
        return seats.stream().map(seat -> map.inForce(seat).orElseThrow()).toList();
    }

    private void rebuild(List<Posting> holders) {
        Starter starter = new Starter(cluster, progress);
        Patience patience = new Patience(progress);
        while (true) {
            cluster.reload();
            if (!cluster.map().postings().containsAll(holders)) {
                throw new ClusterException("another command has changed these seats meanwhile; see 'status'");
            }
            starter.start(holders);
            Census census = new Census(
                    cluster, consoles, holders.stream().flatMap(this::group).toList());
            holders.forEach(holder -> declare(holder, census));
            holders.stream()
                    .filter(holder -> cluster.isLocal(holder)
                            && census.refusesItsFolder(holder)
                            && census.hasLeader(holder.group()))
                    .forEach(holder -> setFolderAside(holder, census));
            List<String> obstacles = holders.stream()
                    .flatMap(holder -> obstacle(holder, census).stream())
                    .toList();
            if (obstacles.isEmpty()) {
                return;
            }
            if (census.copying()) {
                patience.renew();
            }
            patience.waitFor(obstacles, () -> "See 'status' for the other replicas.");
        }
    }

    /** A link or a mount point is left as it is, for the new data would land on another disk. */
    private void setFolderAside(Posting holder, Census census) {
        Path folder = cluster.dataDir(cluster.slot(holder));
        Path aside = folder.resolveSibling(holder.name() + ".refused-" + holder.generation());
        String wayOn = "%s cannot use its folder. Stop it, give it an empty one, and start it"
                .formatted(census.describe(holder));
        if (Files.isSymbolicLink(folder)) {
            throw new ClusterException(wayOn);
        }
        cluster.stop(List.of(cluster.slot(holder)));
        try {
            Files.move(folder, aside, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new ClusterException(wayOn + ". It cannot be set aside", e);
        }
        progress.accept("%s refuses its folder, which is now %s".formatted(holder.name(), aside));
    }

    private Optional<String> obstacle(Posting holder, Census census) {
        if (!census.hasLeader(holder.group())) {
            return Optional.of("a leader of store group " + holder.group());
        }
        return cluster.isLocal(holder) && !census.ready(holder)
                ? Optional.of(census.describe(holder))
                : Optional.empty();
    }

    /** Replicas keep this in memory only, so it is said again until it has had its effect. */
    private void declare(Posting holder, Census census) {
        if (secondLoss(holder, census, ClusterException::new).isPresent()) {
            return;
        }
        String seat = Integer.toString(holder.index() % Roster.REPLICAS);
        Consoles.each(group(holder).filter(census::holds).toList(), replica -> {
            try (ConsoleClient console = consoles.connect(cluster.slot(replica), PATIENCE)) {
                console.ask("replace", seat, Integer.toString(holder.generation()));
                return true;
            } catch (IOException notYet) {
                return false;
            }
        });
    }

    private void report(Posting holder) {
        progress.accept(
                cluster.isLocal(holder)
                        ? "%s has been rebuilt on %s".formatted(holder.name(), holder.host())
                        : "Store group %s serves without %s. It is rebuilt when it next starts on %s"
                                .formatted(holder.group(), holder.name(), holder.host()));
        long hosts = group(holder)
                .filter(Posting::inForce)
                .map(Posting::host)
                .distinct()
                .count();
        if (hosts == 2) {
            progress.accept("One host now has the majority of store group %s; 'apply' spreads it again"
                    .formatted(holder.group()));
        }
    }

    private Stream<Posting> group(Posting member) {
        return cluster.map().postings().stream()
                .filter(node -> node.tier() == Tier.STORE
                        && node.stage() != Posting.Stage.PLANNED
                        && node.group() == member.group());
    }
}
