package dev.tallowpay.cluster;

import dev.tallowpay.gateway.auth.TokenMint;
import dev.tallowpay.node.ReplacedKeys;
import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Machine;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.SlotTable;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/**
 * A cluster's folder, and the node processes that run from it on this machine. All state is in the folder, so
 * any number of threads and commands may use one cluster. Methods throw {@link InputException} for a
 * mistake of the user's and {@link ClusterException} for anything else.
 */
public final class Cluster {
    private static final Duration UP_LIMIT = Duration.ofMinutes(3);
    private static final int LOG_LINES_SHOWN = 2;

    private final Folder folder;

    private final Function<Slot, Launch> launches;
    private final Optional<String> host;
    private final OwnHosts ownHosts;
    private final Processes processes;
    private volatile Layout layout;

    private Cluster(Folder folder, Layout layout, Function<Slot, Launch> launches, Optional<String> host) {
        this.folder = folder;
        this.launches = launches;
        this.host = host;
        this.ownHosts = new OwnHosts(host);
        this.processes = new Processes(folder);
        this.layout = layout;
    }

    /** Makes the folder and its secrets, or applies a changed topology to a stopped cluster. Starts nothing. */
    public static Cluster init(Path dir, Topology topology) {
        Setup.apply(new Folder(dir), topology);
        return open(dir);
    }

    public static boolean exists(Path dir) {
        return new Folder(dir).initialised();
    }

    /** What the folder's topology.yaml says now, which may not be in force yet. */
    public static Topology wantedTopology(Path dir) {
        return new Folder(dir).topologyEdit().wanted();
    }

    public static Cluster open(Path dir) {
        Folder folder = new Folder(dir);
        if (!folder.initialised()) {
            throw new InputException(dir + " holds no cluster; make one with 'up' or 'init'");
        }
        return new Cluster(folder, folder.layout(), slot -> Launch.PRODUCTION, folder.host());
    }

    /** The same cluster, with nodes launched as the function says each time one is started. */
    public Cluster launching(Function<Slot, Launch> launches) {
        return new Cluster(folder, layout, launches, host);
    }

    /** The same cluster, as seen by one of its machines. Without this, it is every host whose address it has. */
    public Cluster onHost(String name) {
        List<String> names = Stream.concat(
                        map().machines().stream().map(Machine::name),
                        map().postings().stream().map(Posting::host))
                .distinct()
                .toList();
        if (!names.contains(name)) {
            throw new InputException("no host '" + name + "' in the topology; it has " + String.join(", ", names));
        }
        return asHost(name);
    }

    /** The same, for a machine that may be yet to join, or have left. */
    public Cluster asHost(String name) {
        return new Cluster(folder, layout, launches, Optional.of(name));
    }

    /** Whether the map has nodes on that host, or this folder has started some as it. */
    public boolean hasBeenHost(String name) {
        return folder.host().equals(Optional.of(name))
                || map().postings().stream().map(Posting::host).anyMatch(name::equals);
    }

    /** The host that this machine is, unless it is all of them. */
    public Optional<String> host() {
        return host;
    }

    /** The same cluster, as seen by the node's host, unless this machine is known to be another, or to play several. */
    public Cluster hosting(Slot slot) {
        boolean playsOthers = localSlots().stream()
                .anyMatch(other -> !other.host().equals(slot.host()) && Files.exists(NodeConfigs.file(folder, other)));
        return host.isPresent() || topology().hosts().size() == 1 || playsOthers
                ? this
                : onHost(slot.host().name());
    }

    /** Tells this cluster from every other, restored ones included. */
    public String id() {
        return HexFormat.of().toHexDigits(StoreSeats.clusterId(folder));
    }

    public Path dir() {
        return folder.dir();
    }

    /** The topology in force. */
    public Topology topology() {
        return layout.topology();
    }

    /** As it will be once any change under way has ended. */
    public Topology intendedTopology() {
        return layout.intendedTopology();
    }

    /** The topology that was last put in force on this machine, which may have missed a change of shape. */
    public Topology settings() {
        return folder.settings();
    }

    /** As of the last {@link #reload}, launch, or change made through this object. */
    public ClusterMap map() {
        return layout.map();
    }

    public SlotTable slotTable() {
        return map().slots();
    }

    /** Takes up the newest map and settings that the folder has. */
    public void reload() {
        layout = folder.layout();
    }

    /** Puts the settings of a topology in force here, once the map leads to its shape. */
    public void adopt(Topology topology) {
        Setup.adopt(folder, topology);
        host.ifPresent(folder::setHost);
        reload();
    }

    /** Whether topology.yaml says something else than is in force. */
    public boolean topologyEdited() {
        return folder.topologyEdited();
    }

    /** Throws if topology.yaml was edited from a shape that the cluster has left, and would bring part of that back. */
    public void requireEditToUndoNothing() {
        List<String> undone = folder.topologyEdit().undone();
        if (!undone.isEmpty()) {
            throw new InputException(("%1$s is older than a change that other hosts have made, and would undo it: %2$s."
                            + " Edit a copy of the file from a host that made the change. To undo it, add --topology %1$s")
                    .formatted(folder.topologyFile(), String.join(", ", undone)));
        }
    }

    /** Every slot on every host, spares included. */
    public List<Slot> slots() {
        return layout.slots();
    }

    public List<Slot> slots(Tier tier) {
        return slots().stream().filter(slot -> slot.tier() == tier).toList();
    }

    /** Those in force, and those that a change under way may have launched already. */
    List<Slot> slotsWithArrivals() {
        Stream<Slot> arrivals = map().arrivals().stream().map(this::slot).filter(slot -> !isLocal(slot) || runs(slot));
        return Stream.concat(slots().stream(), arrivals).toList();
    }

    /** The slots whose processes run on this machine, those that a change under way is bringing included. */
    public List<Slot> localSlots() {
        Layout current = layout;
        return current.slotsOn(ownHosts.in(current.map()));
    }

    public Slot slot(Posting posting) {
        return layout.slot(posting);
    }

    public Slot slot(String name) {
        return known().stream()
                .filter(slot -> slot.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InputException("no node '" + name + "' in " + dir()));
    }

    /** Everything that a store node persists. */
    public Path dataDir(Slot slot) {
        return folder.dataDir(slot);
    }

    public Path logFile(Slot slot) {
        return folder.log(slot);
    }

    /** The end of a node's log, for a message about its exit. */
    public String logTail(Slot slot) {
        try {
            List<String> lines = Files.readAllLines(logFile(slot));
            return logFile(slot) + " ends:\n"
                    + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
        } catch (IOException e) {
            return "Its log cannot be read: " + e;
        }
    }

    /** The bytes that sign bearer tokens. */
    public byte[] tokenKey() {
        return folder.read(folder.tokenKey());
    }

    public ReplacedKeys replacedTokenKeys() {
        return new ReplacedKeys(folder.tokenKey());
    }

    /** A bearer token for {@code shopper:ID}, {@code merchant:ID} or {@code operator:ID}. */
    public String token(String subject, Duration lifetime) {
        try {
            return new TokenMint(tokenKey()).mint(subject, Instant.now().plus(lifetime));
        } catch (IllegalArgumentException e) {
            throw new InputException("'" + subject + "' cannot have a token: " + e.getMessage());
        }
    }

    /** The certificate of the cluster's own authority, in PEM, for clients of a cluster with TLS. */
    public Path authorityFile() {
        return folder.authority().certificate();
    }

    /** A client context that trusts this cluster's gateways, under any name, and no other server. */
    public SSLContext clientTls() {
        return PinnedTrust.of(Objects.requireNonNullElse(topology().gatewayCertificate(), folder.authority())
                .certificate());
    }

    /** The node's process, if it exists, frozen or not. Never a stranger that was given the same pid. */
    public OptionalLong pid(Slot slot) {
        return processes.pid(slot);
    }

    /** Launches this machine's stopped nodes, spares aside, and returns when every shard takes writes. */
    public void up() {
        // Ports are chosen and used under one hold of the lock, or a second `up` could move them in between.
        Ports.Lease lease = folder.locked(() -> {
            Ports.Lease claimed = claimPorts();
            launch(slot -> !slot.spare());
            return claimed;
        });
        try (lease) {
            awaitReady(UP_LIMIT);
        }
    }

    /** Launches those of these nodes that are not running, and does not wait for them to be ready. */
    public void start(Collection<Slot> slots) {
        slots.forEach(this::requireLocal);
        Set<String> names = slots.stream().map(Slot::name).collect(Collectors.toSet());
        folder.locked(() -> launch(slot -> names.contains(slot.name())));
    }

    /** Replaces this process with the node, and so never returns. */
    public void become(Slot slot) {
        requireLocal(slot);
        Foreground.become(folder.locked(() -> {
            List<Slot> stopped = stopped(other -> other.name().equals(slot.name()));
            if (stopped.isEmpty()) {
                throw new InputException(slot.name() + " is running already");
            }
            JvmCommand command = prepare(stopped);
            Foreground.enter(dir());
            processes.record(slot, ProcessHandle.current().pid());
            Manifest.write(folder, known(), processes);
            return command.of(slot, Launch.FOREGROUND);
        }));
    }

    /** Returns when this machine's nodes, spares aside, are ready and every shard takes writes. */
    public void awaitReady(Duration limit) {
        new Readiness(this, limit).await();
    }

    /** Drains and stops these nodes, callers first, and kills any that take too long. */
    public void stop(Collection<Slot> slots) {
        for (Tier tier : Tier.values()) {
            processes.terminate(
                    slots.stream().filter(slot -> slot.tier() == tier).toList());
        }
    }

    /** Sends SIGKILL, and returns when the processes are gone. */
    public void kill(Collection<Slot> slots) {
        processes.kill(slots);
    }

    /** Drains and stops every node on this machine. */
    public void down() {
        stop(known());
        processes.terminateAll();
    }

    /** Drains and stops this machine's nodes that the map has no place for, and brings cluster.json up to date. */
    public void stopStrays(Duration grace) {
        List<ProcessId> strays = folder.locked(() -> {
            reload();
            return processes.allBut(
                    map().postings().stream().map(this::slot).filter(this::runs).toList());
        });
        Processes.terminateAfter(strays, grace);
        folder.locked(() -> {
            Manifest.write(folder, known(), processes);
            return folder;
        });
    }

    public boolean anyRunning() {
        return localSlots().stream().anyMatch(slot -> pid(slot).isPresent());
    }

    /** Whether the slot's own process runs, and not an earlier one of its name that is on its way out. */
    public boolean runs(Slot slot) {
        return pid(slot).isPresent() && NodeConfigs.launchedFor(folder, slot);
    }

    /** Throws if this is a copy of the folder that the running nodes were started from. */
    public void requireOriginal() {
        Copies.requireOwnPorts(folder, localSlots());
    }

    /** Asks this machine's nodes how they are. A frozen node delays the answer by a second. */
    public List<NodeStatus> status() {
        return status(localSlots());
    }

    public List<NodeStatus> status(Collection<Slot> slots) {
        return AdminClient.status(slots, this::pid);
    }

    /** A stopped cluster moves to other ports if its own have been taken and the topology does not fix them. */
    private Ports.Lease claimPorts() {
        reload();
        if (topology().basePort().isPresent() || processes.anyRunning()) {
            return new Ports.Lease(PortNumbers.base(map()), List.of());
        }
        SortedSet<Integer> ports = PortNumbers.used(map());
        return Ports.keep(ports).orElseGet(() -> {
            int count = (int)
                    map().postings().stream().flatMapToInt(PortNumbers::of).count();
            Ports.Lease lease = Ports.leaseAvoiding(count, ports);
            folder.keep(map().with(PortNumbers.all(map().postings(), lease.basePort())));
            return lease;
        });
    }

    /** Launches the chosen local nodes that are not running, and returns them. The caller holds the folder's lock. */
    private List<Slot> launch(Predicate<Slot> chosen) {
        List<Slot> stopped = stopped(chosen);
        JvmCommand command = prepare(stopped);
        stopped.parallelStream().forEach(slot -> processes.launch(slot, command.of(slot, launches.apply(slot))));
        Manifest.write(folder, known(), processes);
        return stopped;
    }

    private JvmCommand prepare(List<Slot> starting) {
        FoundingWitnesses.hear(this, starting);
        return Launching.prepare(folder, layout, localSlots(), starting);
    }

    /** Takes up the map that is recorded now. */
    private List<Slot> stopped(Predicate<Slot> chosen) {
        reload();
        if (PortNumbers.base(map()) == 0) {
            throw new InputException(dir() + " has lost the record of its ports; run 'up' to choose them again");
        }
        host.ifPresent(folder::setHost);
        List<Slot> wanted = localSlots().stream().filter(chosen).toList();
        processes.awaitDying(wanted);
        return wanted.stream().filter(slot -> pid(slot).isEmpty()).toList();
    }

    private void requireLocal(Slot slot) {
        if (!isLocal(slot)) {
            throw new InputException(
                    slot.name() + " belongs on host " + slot.host().name() + "; start it there");
        }
    }

    /** One slot for each name. Of a node that is moving, this machine's if it has one. */
    private List<Slot> known() {
        Map<String, Slot> byName = new LinkedHashMap<>();
        Stream.concat(layout.slotsOn(_ -> true).stream(), localSlots().stream())
                .forEach(slot -> byName.put(slot.name(), slot));
        return List.copyOf(byName.values());
    }

    /** Whether this folder is the very one that a replica runs from, and not one that is to take over its host's name. */
    boolean keepsSeat(Posting node) {
        return isLocal(node) && ownHosts.has(node.address()) && Files.exists(folder.seat(slot(node)));
    }

    public boolean isLocal(Slot slot) {
        return isLocal(slot.posting());
    }

    public boolean isLocal(Posting node) {
        return ownHosts.in(map()).test(node);
    }
}
