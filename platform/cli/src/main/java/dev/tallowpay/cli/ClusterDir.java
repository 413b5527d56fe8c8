package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Conformity;
import dev.tallowpay.cluster.Topology;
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

    Cluster open() {
        return Cluster.open(dir);
    }

    /** For launching nodes beside any that are running. */
    static Cluster join(Cluster cluster) {
        noteEdits(cluster);
        new Conformity(cluster).requireSupport();
        return cluster;
    }

    static void noteEdits(Cluster cluster) {
        if (cluster.topologyEdited()) {
            System.err.println("topology.yaml has been edited; that takes effect after 'down' and 'up'.");
        }
    }

    Topology topology(Optional<String> named) {
        return named.map(Topology::load)
                .orElseGet(() -> exists() ? Cluster.wantedTopology(dir) : Topology.load("small"));
    }

    Cluster init(Topology topology) {
        return Cluster.init(dir, topology);
    }
}
