package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Conformity;
import dev.tallowpay.cluster.Copies;
import dev.tallowpay.cluster.Directory;
import dev.tallowpay.cluster.InputException;
import dev.tallowpay.cluster.NodeUser;
import dev.tallowpay.cluster.Seeding;
import dev.tallowpay.cluster.Topology;
import dev.tallowpay.rpc.Tier;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The {@code --dir} option of the commands that act on a cluster's folder. */
final class ClusterDir {
    static final String TOPOLOGY_HELP =
            "A YAML file, or tiny, small, compact, tallowpay or thousand. Default: the folder's own, or else small.";

    @Option(names = "--dir", required = true, paramLabel = "D", description = "The cluster's folder.")
    private Path dir = Path.of("");

    boolean exists() {
        return Cluster.exists(dir);
    }

    /** For a command that changes the folder or launches nodes. */
    ClusterDir toChange() {
        new NodeUser(dir).require();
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

    /** With the newest map. Nodes that run here keep the folder's current; without any, it may have missed a change. */
    Cluster openCurrent() {
        Cluster cluster = openOriginal();
        if (!cluster.anyRunning()) {
            hearsFromNodes(cluster);
        }
        return cluster;
    }

    private static boolean hearsFromNodes(Cluster cluster) {
        try {
            return new Directory(cluster).refresh();
        } catch (InputException noSecrets) {
            // The command itself makes them, or says what is wrong with them.
            return false;
        }
    }

    /** For launching nodes beside any that are running. */
    static Cluster join(Cluster cluster) {
        noteEdits(cluster);
        new Conformity(cluster).requireSupport();
        return cluster;
    }

    static void noteEdits(Cluster cluster) {
        if (cluster.topologyEdited()) {
            System.err.println(
                    "topology.yaml has been edited; that takes effect with 'apply', or after 'down' and 'up'.");
        }
    }

    Topology topology(Optional<String> named) {
        if (named.isEmpty() && exists()) {
            open().requireEditToUndoNothing();
        }
        Topology topology = named.map(Topology::load)
                .orElseGet(() -> exists() ? Cluster.wantedTopology(dir) : Topology.load("small"));
        if (!exists() || !open().intendedTopology().hosts().equals(topology.hosts())) {
            topology.requireStoreHostsApart();
        }
        return topology;
    }

    /** Makes the folder, or puts the topology in force. What hosts must agree on changes only while all are stopped. */
    Cluster init(Optional<String> named) {
        new NodeUser(dir).require();
        Seeding.requireFinished(dir);
        if (exists()) {
            Cluster cluster = open();
            if (!Copies.standIn(cluster) && hearsFromNodes(cluster) && !canJoin(topology(named), cluster)) {
                throw new InputException(
                        dir
                                + " is running with another topology; change it with 'apply', or run 'down' on every host first");
            }
        }
        return Cluster.init(dir, topology(named));
    }

    /** The nodes were heard with the folder's present TLS setting, and on the ports of their map. */
    private static boolean canJoin(Topology wanted, Cluster running) {
        Topology current = running.intendedTopology();
        int basePort = running.slots(Tier.GATEWAY).getFirst().url().getPort();
        return wanted.hasShapeOf(current)
                && wanted.tls() == current.tls()
                && (wanted.basePort().equals(current.basePort())
                        || wanted.basePort().orElse(basePort) == basePort);
    }
}
