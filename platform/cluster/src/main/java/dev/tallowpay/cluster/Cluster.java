package dev.tallowpay.cluster;

import dev.tallowpay.cluster.admin.AdminClient;
import dev.tallowpay.cluster.admin.NodeStatus;
import dev.tallowpay.cluster.certificates.PinnedTrust;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.EarlierRelease;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.NodeUser;
import dev.tallowpay.cluster.folder.SavedView;
import dev.tallowpay.cluster.folder.Secrets;
import dev.tallowpay.cluster.layout.ControlDaemon;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Layout;
import dev.tallowpay.cluster.layout.OwnHosts;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Launch;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.KeyRing;
import dev.tallowpay.gateway.auth.TokenMint;
import dev.tallowpay.node.control.Rosters;
import dev.tallowpay.rpc.SlotTable;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.format.KnownCommands;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/**
 * A cluster as one folder on this machine sees it: where its nodes are, and which of them run here. It can stop them.
 * Making a folder and starting its nodes take the packages that build on this one.
 *
 * <p>All state is in the folder, so any number of threads and commands may use one cluster. Methods throw {@link
 * InputException} for a mistake of the user's and {@link ClusterException} for anything else.
 */
public final class Cluster {
    private final Folder folder;
    private final Optional<String> host;
    private final Optional<Embedding> embedding;
    private final OwnHosts ownHosts;
    private volatile Seen seen;

    private record Seen(Layout layout, Set<String> localHosts) {}

    private Cluster(Folder folder, Layout layout, Optional<String> host, Optional<Embedding> embedding) {
        this.folder = folder;
        this.host = host;
        this.embedding = embedding;
        ownHosts = new OwnHosts(host);
        seen = new Seen(layout, ownHosts.among(layout.hosts()));
    }

    public static boolean exists(Path dir) {
        return new Folder(dir).initialised();
    }

    public static Cluster open(Path dir) {
        Folder folder = new Folder(dir);
        new EarlierRelease(folder).requireNone();
        ClusterState view = folder.view()
                .orPlan()
                .filter(_ -> folder.initialised())
                .orElseThrow(() -> new InputException(dir + " holds no cluster; make one with 'up' or 'init'"));
        return new Cluster(folder, new Layout(view, folder.topologies().inForce()), folder.host(), Optional.empty());
    }

    /** The same cluster, with nodes launched as the function says. Its agent then runs in this process. */
    public Cluster launching(Function<Slot, Launch> launches) {
        return new Cluster(folder, layout(), host, Optional.of(new Embedding(launches)));
    }

    /** The same cluster, as seen by one of its machines. Without this, it is every host whose address it has. */
    public Cluster onHost(String name) {
        List<String> names = Stream.concat(topology().hosts().stream(), layout().hosts().stream())
                .map(Host::name)
                .distinct()
                .toList();
        if (!names.contains(name)) {
            throw new InputException("no host '" + name + "' in the topology; it has " + String.join(", ", names));
        }
        return asHost(name);
    }

    /** The same, for a machine that may be yet to join, or have left. */
    public Cluster asHost(String name) {
        return new Cluster(folder, layout(), Optional.of(name), embedding);
    }

    /** The host that this machine is, unless it is all of them. */
    public Optional<String> host() {
        return host;
    }

    public Optional<Embedding> embedding() {
        return embedding;
    }

    public Launch launchOf(Slot slot) {
        return embedding.map(own -> own.launchOf(slot)).orElse(Launch.PRODUCTION);
    }

    public Folder folder() {
        return folder;
    }

    public Path dir() {
        return folder.dir();
    }

    /** As of the last {@link #reload}, launch, or change made through this object. */
    public Layout layout() {
        return seen.layout();
    }

    public ClusterState view() {
        return layout().view();
    }

    /** Tells this cluster from every other, restored ones included. */
    public String id() {
        return HexFormat.of().toHexDigits(view().getIdentity().getCluster());
    }

    /** The topology that was last applied. The cluster may still be on its way there. */
    public Topology topology() {
        return layout().settings();
    }

    public SlotTable slotTable() {
        return Rosters.slots(view());
    }

    /** Takes up the newest view and settings that the folder has. */
    public void reload() {
        folder.view().orPlan().ifPresent(this::see);
    }

    /** Takes up a view that was heard, and saves it if the folder may be written and has room. */
    public void learn(ClusterState view) {
        if (SavedView.supersedes(view, view())) {
            try {
                if (new NodeUser(dir()).mayWrite()) {
                    folder.view().keep(view);
                }
            } catch (ClusterException noRoom) {
                // The command goes by it all the same.
            }
            see(view);
        }
    }

    private synchronized void see(ClusterState view) {
        Layout layout = new Layout(
                SavedView.supersedes(view(), view) ? view() : view,
                folder.topologies().inForce());
        seen = new Seen(layout, ownHosts.among(layout.hosts()));
    }

    /** Every slot on every host, spares included. */
    public List<Slot> slots() {
        return layout().slots();
    }

    public List<Slot> slots(Tier tier) {
        return slots().stream().filter(slot -> slot.tier() == tier).toList();
    }

    public boolean isLocal(Daemon daemon) {
        return seen.localHosts().contains(daemon.host().name());
    }

    /** The slots on this machine, those that a change under way is bringing included. */
    public List<Slot> localSlots() {
        return layout().allSlots().stream().filter(this::isLocal).toList();
    }

    /** One process is the agent of all the folder's hosts. */
    public Optional<ControlDaemon> localAgent() {
        return layout().agents().stream().filter(this::isLocal).findFirst().filter(_ -> embedding.isEmpty());
    }

    public List<Daemon> localDaemons() {
        List<Daemon> local = new ArrayList<>(localSlots());
        layout().members().stream().filter(this::isLocal).forEach(local::add);
        localAgent().ifPresent(local::add);
        return local;
    }

    /** One for each name, with this machine's agent. Of a node that is moving, it is this machine's if that has one. */
    public List<Daemon> daemons() {
        Map<String, Daemon> byName = new LinkedHashMap<>();
        Stream.of(slots(), layout().members(), localDaemons())
                .flatMap(List::stream)
                .forEach(daemon -> byName.put(daemon.name(), daemon));
        return List.copyOf(byName.values());
    }

    public Daemon daemon(String name) {
        return daemons().stream()
                .filter(daemon -> daemon.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InputException("no node '" + name + "' in " + dir()));
    }

    public Slot slot(String name) {
        if (daemon(name) instanceof Slot slot) {
            return slot;
        }
        throw new InputException(name + " belongs to none of the four tiers");
    }

    /** Everything that a store node persists. */
    public Path dataDir(Slot slot) {
        return folder.dataDir(slot);
    }

    public Path logFile(Daemon daemon) {
        return folder.log(daemon);
    }

    /** The bytes that sign bearer tokens. */
    public byte[] tokenKey() {
        KeyRing keys = folder.view()
                .read()
                .filter(saved -> SavedView.supersedes(saved, view()))
                .orElseGet(this::view)
                .getTokenKeys();
        if (Keys.accepted(keys).isEmpty()) {
            throw new InputException(dir() + " has no token key until its cluster has started; run 'up' first");
        }
        return Secrets.tokenKey(folder, keys);
    }

    /** A bearer token for {@code shopper:ID}, {@code merchant:ID} or {@code operator:ID}. */
    public String token(String subject, Duration lifetime) {
        return token(subject, lifetime, false);
    }

    /** A gateway of an earlier release would let a read-only token write, so there is none until all know the format. */
    public String token(String subject, Duration lifetime, boolean readOnly) {
        if (readOnly && view().getFormat() < KnownCommands.MARKET_FORMAT) {
            throw new InputException("read-only tokens need storage format " + KnownCommands.MARKET_FORMAT
                    + ", which comes into force once every node has been upgraded");
        }
        try {
            Instant now = Instant.now();
            return new TokenMint(tokenKey()).mint(subject, now, now.plus(lifetime), readOnly);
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

    /** Its process, if that exists, frozen or not. Never a stranger that was given the same pid. */
    public OptionalLong pid(Daemon daemon) {
        return new Processes(folder).pid(daemon);
    }

    /** Whether the folder's agent runs, be it in this process. */
    public boolean agentRuns() {
        return embedding
                .map(Embedding::hasAgent)
                .orElseGet(() ->
                        localAgent().filter(agent -> pid(agent).isPresent()).isPresent());
    }

    public boolean anyRunning() {
        return localDaemons().stream().anyMatch(daemon -> pid(daemon).isPresent());
    }

    /** Asks this machine's nodes how they are. A frozen node delays the answer by a second. */
    public List<NodeStatus> status() {
        return status(localSlots());
    }

    public List<NodeStatus> status(Collection<Slot> slots) {
        return AdminClient.status(slots, this::pid);
    }

    /** Drains and stops these, and kills any that take too long. */
    public void stop(Collection<? extends Daemon> daemons) {
        new Stopping(this).drain(daemons);
    }

    /** Sends SIGKILL, and returns when the processes are gone. The agent leaves them down. */
    public void kill(Collection<? extends Daemon> daemons) {
        new Stopping(this).kill(daemons);
    }

    /** Drains and stops every process of this folder. */
    public void down() {
        embedding.ifPresent(Embedding::stopAgent);
        new Stopping(this).drainAll(() -> {});
    }

    /** Sends SIGKILL to every process of this folder. */
    public void killAll() {
        embedding.ifPresent(Embedding::stopAgent);
        new Stopping(this).killAll();
    }
}
