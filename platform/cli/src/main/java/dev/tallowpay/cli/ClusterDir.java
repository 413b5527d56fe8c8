package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.certificates.CertificateChecks;
import dev.tallowpay.cluster.change.ArchiveChecks;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.folder.NodeUser;
import dev.tallowpay.cluster.folder.TopologyFiles;
import dev.tallowpay.cluster.migrate.Migration;
import dev.tallowpay.cluster.remote.ControlSession;
import dev.tallowpay.cluster.remote.Copies;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.cluster.remote.Outage;
import dev.tallowpay.cluster.start.Setup;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.LikelyTypos;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.cluster.topology.TopologySource;
import dev.tallowpay.control.wire.Response;
import dev.tallowpay.store.archive.ArchiveSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import picocli.CommandLine.Option;

/** The {@code --dir} option of the commands that act on a cluster's folder. */
final class ClusterDir {
    static final String TOPOLOGY_HELP =
            "A YAML file, or tiny, small, compact, tallowpay or thousand. Default: the folder's own, or else small.";

    private static final Duration LEADER_PATIENCE = Duration.ofSeconds(2);

    /** Hosts that start together may all bring one edit, and the first of them applies it. */
    private static final int LOOKS_FOR_THE_SAME_EDIT = 8;

    @Option(names = "--dir", required = true, paramLabel = "D", description = "The cluster's folder.")
    private Path dir = Path.of("");

    boolean exists() {
        return Cluster.exists(dir);
    }

    Folder folder() {
        return new Folder(dir);
    }

    /** For a command that changes the folder or launches nodes. */
    ClusterDir toChange() {
        new NodeUser(dir).require();
        return this;
    }

    /** The same, for a command that may be the first since an upgrade. */
    ClusterDir toLaunch() {
        toChange();
        new Migration(folder()).run(System.err::println);
        return this;
    }

    Cluster open() {
        return Cluster.open(dir);
    }

    /** For a command that talks to nodes, which must not be those of the folder's copy. */
    Cluster openOriginal() {
        Cluster cluster = open();
        Copies.refuse(cluster);
        return cluster;
    }

    /** With the newest view. An agent keeps the folder's current; without one, it may have missed a change. */
    Cluster openCurrent() {
        Cluster cluster = openOriginal();
        if (!cluster.agentRuns()) {
            new Neighbours(cluster).requireFit();
        }
        return cluster;
    }

    void noteEdits() {
        if (folder().topologies().isEdited() || folder().topologies().awaitsApply()) {
            System.err.println(
                    "topology.yaml has been edited; that takes effect with 'apply', or after 'down' and 'up'.");
        }
    }

    /** Catches up with the running cluster first, so that a file which is only out of date undoes no change. */
    Topology topology(Optional<TopologySource> named) {
        Topology topology = upToDate(named);
        LikelyTypos.in(topology.access()).forEach(System.err::println);
        return topology;
    }

    private Topology upToDate(Optional<TopologySource> named) {
        if (!exists()) {
            return apart(named.map(TopologySource::topology).orElseGet(() -> Topology.load("small")));
        }
        TopologyFiles files = folder().topologies();
        Topology before = files.inForce();
        Topology wanted = named.map(TopologySource::topology).orElseGet(files::wanted);
        hearsFromNodes();
        Topology now = files.inForce();
        if (named.isEmpty() && !now.equals(before) && !wanted.equals(now)) {
            if (wanted.equals(before)) {
                return now;
            }
            throw new InputException(
                    "%1$s was older than a change that another host has made, and would undo it. It is up to date now, and your edit is in %1$s.outdated"
                            .formatted(files.usersFile()));
        }
        return wanted.hosts().equals(now.hosts()) ? wanted : apart(wanted);
    }

    /** For a topology that came from {@link #topology}. */
    ArchiveChecks archiveChecks(Topology wanted, Optional<TopologySource> named) {
        return new ArchiveChecks(
                wanted,
                () -> named.orElseGet(() -> {
                    TopologyFiles files = folder().topologies();
                    return TopologySource.read(
                            (Files.exists(files.usersFile()) ? files.usersFile() : files.appliedFile()).toString());
                }));
    }

    /** Makes the folder, or puts the topology in force. What hosts must agree on changes only while all are stopped. */
    Cluster init(Optional<String> name) {
        return prepare(name, _ -> false, checks -> {
            if (!hasBegun()
                    && !(exists()
                            && folder().topologies()
                                    .inForce()
                                    .hosts()
                                    .equals(checks.topology().hosts()))) {
                checks.requireChoice();
            }
            checks.beforeInit(archiveSoFar());
        });
    }

    /** The same, but a cluster that takes no writes may be waiting for this host, which then starts without its edit. */
    Cluster toStart(Optional<String> name, Optional<String> host) {
        return prepare(name, Outage::showsIn, checks -> checks.beforeUp(archiveSoFar(), host.or(folder()::host)));
    }

    private boolean hasBegun() {
        return folder().view().read().isPresent();
    }

    private Optional<ArchiveSettings> archiveSoFar() {
        return folder().view().read().flatMap(ArchiveSettings::of);
    }

    private Cluster prepare(Optional<String> name, Predicate<Response> needsThisHost, Consumer<ArchiveChecks> check) {
        folder().requireNoRestore();
        toLaunch();
        Optional<TopologySource> named = name.map(TopologySource::read);
        Topology wanted = topology(named);
        check.accept(archiveChecks(wanted, named));
        return Setup.init(
                dir, exists() && !canJoin(wanted) && hearsFromNodes() ? agreed(wanted, needsThisHost) : wanted);
    }

    private Topology agreed(Topology wanted, Predicate<Response> needsThisHost) {
        try (ControlSession session = new ControlSession(open())) {
            for (int look = 0; ; look++) {
                Optional<Response> status = session.status(LEADER_PATIENCE);
                if (status.isEmpty() || canJoin(wanted)) {
                    return wanted;
                }
                if (look == LOOKS_FOR_THE_SAME_EDIT && needsThisHost.test(status.get())) {
                    System.err.println(
                            "The other hosts run with the earlier topology, so this one starts with its shape. Unless they have the same edit, run 'apply' afterwards.");
                    return folder().locked(() -> folder().topologies().takeSettingsOf(wanted));
                }
                if (look == LOOKS_FOR_THE_SAME_EDIT || open().anyRunning()) {
                    throw new InputException(
                            dir
                                    + " is running with another topology; change it with 'apply', or run 'down' on every host first");
                }
                LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            }
        }
    }

    private boolean hearsFromNodes() {
        Folder folder = folder();
        // The command itself makes secrets that are missing.
        if (folder.view().orPlan().isEmpty()
                || !Files.exists(folder.linkSecret())
                || (open().topology().tls()
                        && !Files.exists(folder.linkIdentity().certificate()))) {
            return false;
        }
        if (open().topology().tls()) {
            CertificateChecks.requireOneSet(folder, open().topology());
        }
        return !Copies.standIn(open()) && new Neighbours(open()).requireFit();
    }

    /** A host may come back at another address, or with other settings. */
    private boolean canJoin(Topology wanted) {
        Topology current = folder().topologies().inForce();
        return unaddressed(wanted).hasShapeOf(unaddressed(current))
                && wanted.tls() == current.tls()
                && wanted.basePort().equals(current.basePort());
    }

    private static Topology unaddressed(Topology topology) {
        return topology.withHosts(topology.hosts().stream()
                .map(host -> new Host(host.name(), "", host.tiers(), host.zone()))
                .toList());
    }

    private static Topology apart(Topology topology) {
        topology.requireStoreHostsApart();
        return topology;
    }
}
