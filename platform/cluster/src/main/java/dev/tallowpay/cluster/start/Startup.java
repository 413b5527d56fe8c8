package dev.tallowpay.cluster.start;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Manifest;
import dev.tallowpay.cluster.agent.Agent;
import dev.tallowpay.cluster.change.Reshaping;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.launch.Launching;
import dev.tallowpay.cluster.layout.ControlDaemon;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Ports;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.StopMarks;
import dev.tallowpay.cluster.remote.ControlSession;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.cluster.standby.Rehearsals;
import dev.tallowpay.cluster.topology.Resilience;
import dev.tallowpay.store.archive.ArchiveSettings;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Starts this machine's share of a cluster: its agent and control members, and its nodes once the cluster has a place for them. */
public final class Startup {
    private static final Duration LIMIT = Duration.ofMinutes(3);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration NOTE_EVERY = Duration.ofSeconds(10);

    /** A drill that gives each node an address has hundreds of hosts. Their agents are started only for a change. */
    private static final int MOST_EMBEDDED_HOSTS = 32;

    private final Cluster cluster;
    private final Consumer<String> notes;
    private final Launching launching;
    private final Set<Integer> launched = new HashSet<>();
    private long deadline = System.nanoTime() + LIMIT.toNanos();

    /** One that says nothing while it waits. */
    public Startup(Cluster cluster) {
        this(cluster, _ -> {});
    }

    public Startup(Cluster cluster, Consumer<String> notes) {
        this.cluster = cluster;
        this.notes = notes;
        launching = new Launching(cluster);
    }

    /** Returns when this machine's nodes are ready, and every shard takes writes. */
    public void up() {
        awaitOwnHost();
        boolean narrowed = new Rollback(cluster, notes).mend();
        rehearseIfNew();
        Predicate<Daemon> all = daemon -> !(daemon instanceof Slot slot) || slot.startsWithCluster();
        // Ports are chosen and used under one hold of the lock, or a second `up` could move them in between.
        Ports.Lease lease = cluster.folder().locked(() -> {
            Ports.Lease claimed = new Relocation(cluster.folder()).claimPorts();
            launchWhatCanRun(all);
            return claimed;
        });
        try (lease) {
            launchTheRest(all);
            announceEdit();
            if (narrowed || hasMovedArchive()) {
                awaitControlLeader();
                edit().ifPresent(Reshaping::runEvenAfterALoss);
            }
            new Readiness(cluster, LIMIT, notes).await();
            deadline = System.nanoTime() + LIMIT.toNanos();
        }
        // Until the view says so, a replica that lost its disk would take its group for one that has yet to begin.
        await(() -> Optional.of("the control group has yet to note that the store has begun")
                .filter(_ -> cluster.layout().isBeginning()));
        edit().ifPresent(Reshaping::run);
        Manifest.write(cluster);
    }

    private void awaitControlLeader() {
        try (ControlSession session = new ControlSession(cluster)) {
            await(() -> Optional.of("the control group has no leader to take the changed topology")
                    .filter(_ -> session.status(NOTE_EVERY).isEmpty()));
        }
    }

    private Optional<Reshaping> edit() {
        return Optional.of(new Reshaping(cluster, cluster.topology(), notes))
                .filter(_ -> cluster.folder().topologies().awaitsApply());
    }

    /** The store would wait for the archive in its old place. */
    boolean hasMovedArchive() {
        Optional<ArchiveLocation> inForce = ArchiveSettings.of(cluster.view()).map(ArchiveSettings::location);
        return inForce.isPresent()
                && !inForce.equals(cluster.topology().archive().map(ArchiveSettings::location));
    }

    /** It waits only if the cluster has yet to be founded, or to learn this machine's address. */
    public void start(Collection<? extends Daemon> daemons) {
        daemons.forEach(this::requireLocal);
        Set<String> names = daemons.stream().map(Daemon::name).collect(Collectors.toSet());
        launchBesideControl(daemon -> names.contains(daemon.name()));
    }

    /** Replaces this process with the one given, and so never returns. */
    public void become(Daemon daemon) {
        requireLocal(daemon);
        if (daemon.name().equals(ControlDaemon.AGENT)) {
            awaitOwnHost();
        } else {
            launchBesideControl(_ -> false);
        }
        launching.become(daemon);
    }

    /** The nodes are then made of standbys. A cluster that has run has callers waiting, so it starts at once. */
    private void rehearseIfNew() {
        if (!cluster.view().hasIdentity() && cluster.topology().resilience().standbys() == Resilience.Standbys.ALWAYS) {
            new Rehearsals(cluster).now(notes);
            deadline = System.nanoTime() + LIMIT.toNanos();
        }
    }

    /** The edit may have moved this host, and with it the only members of the control group. */
    private void announceEdit() {
        if (cluster.folder().topologies().awaitsApply()
                && !cluster.layout().agents().stream().allMatch(cluster::isLocal)) {
            try (ControlSession session = new ControlSession(cluster)) {
                session.bootstrap(bootstrap -> bootstrap.announce(cluster.view()));
            }
        }
    }

    /** A store group that has restarted needs the control group, so no node starts without this machine's part of that. */
    private void launchBesideControl(Predicate<Daemon> named) {
        StopMarks stopMarks = new StopMarks(cluster.folder());
        Predicate<Daemon> chosen = named.or(daemon -> daemon instanceof ControlDaemon && !stopMarks.has(daemon));
        awaitOwnHost();
        new Rollback(cluster, notes).mend();
        if (!cluster.folder().locked(() -> launchWhatCanRun(chosen))) {
            launchTheRest(chosen);
        }
    }

    /** Returns whether that was all. The caller holds the folder's lock. */
    private boolean launchWhatCanRun(Predicate<Daemon> chosen) {
        cluster.folder().requireNoRestore();
        cluster.reload();
        if (!cluster.view().hasIdentity() && cluster.layout().agents().stream().allMatch(cluster::isLocal)) {
            new Founding(cluster).alone();
        }
        boolean chartered = cluster.view().hasIdentity();
        // A node that is launched with a charter waits until the agent has saved the founded view.
        boolean placed = chartered
                && pendingMove().isEmpty()
                && (cluster.view().getFounded() || cluster.localAgent().isPresent());
        launchOnce(chosen.and(
                daemon -> daemon instanceof ControlDaemon control ? control.isAgent() || chartered : placed));
        return placed;
    }

    private void launchTheRest(Predicate<Daemon> chosen) {
        if (cluster.embedding().isPresent()
                && cluster.layout().agents().stream().filter(cluster::isLocal).count() <= MOST_EMBEDDED_HOSTS) {
            Agent.ensure(cluster);
        }
        if (!cluster.view().hasIdentity()) {
            await(() -> cluster.view().hasIdentity() ? Optional.empty() : new Founding(cluster).withOtherHosts());
        }
        launchOnce(chosen.and(ControlDaemon.class::isInstance));
        await(this::obstacleToNodes);
        launchOnce(chosen);
    }

    /** One that has exited is reported, and not tried again. */
    private void launchOnce(Predicate<Daemon> chosen) {
        launching
                .launch(chosen.and(daemon -> !launched.contains(daemon.id())))
                .forEach(daemon -> launched.add(daemon.id()));
    }

    private Optional<String> obstacleToNodes() {
        if (!cluster.view().getFounded()) {
            return Optional.of(
                    "the control group has yet to elect its first leader, for which all its members must be up");
        }
        return pendingMove();
    }

    /** A copy of a running host must start no node, so a new address counts only once the control group has taken it. */
    private Optional<String> pendingMove() {
        Map<String, String> moved = cluster.layout().contact().addresses();
        return cluster.layout().agents().stream()
                .filter(cluster::isLocal)
                .map(Daemon::host)
                .filter(host -> moved.containsKey(host.name()))
                .findFirst()
                .map(host ->
                        "host %s can move to %s only when the control group has a leader, and nothing of it runs at its old address"
                                .formatted(host.name(), host.address()));
    }

    private void awaitOwnHost() {
        cluster.host().ifPresent(name -> {
            await(() -> Optional.of("the cluster has no host %s; add it with 'apply' on any host".formatted(name))
                    .filter(_ -> cluster.layout().agents().stream().noneMatch(cluster::isLocal)));
            cluster.folder().setHost(name);
        });
    }

    private void await(Supplier<Optional<String>> obstacles) {
        long noteAt = System.nanoTime() + NOTE_EVERY.toNanos();
        for (Optional<String> obstacle = obstacles.get(); obstacle.isPresent(); obstacle = obstacles.get()) {
            if (!launched.isEmpty()) {
                Readiness.requireRunning(
                        cluster,
                        cluster.localDaemons().stream()
                                .filter(daemon -> launched.contains(daemon.id()))
                                .toList());
            }
            if (System.nanoTime() - deadline > 0) {
                throw new ClusterException("not ready after " + LIMIT.toSeconds() + " s; " + obstacle.get());
            }
            if (System.nanoTime() - noteAt > 0) {
                Readiness.requireHostsToAgree(cluster);
                notes.accept("Waiting: " + obstacle.get());
                noteAt = System.nanoTime() + NOTE_EVERY.toNanos();
            }
            LockSupport.parkNanos(POLL.toNanos());
            new Neighbours(cluster).catchUp();
        }
    }

    private void requireLocal(Daemon daemon) {
        if (!cluster.isLocal(daemon)) {
            throw new InputException(
                    daemon.name() + " belongs on host " + daemon.host().name() + "; start it there");
        }
    }
}
