package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.change.Reshaping;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.cluster.topology.TopologySource;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "apply",
        description =
                "Changes a running cluster's nodes, hosts and store groups. Run it on any one host. Safe to interrupt and repeat.")
final class ApplyCommand implements Runnable {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Option(
            names = "--topology",
            paramLabel = "T",
            description = "A YAML file, or the name of a shipped topology. Default: the folder's topology.yaml.")
    private Optional<String> topologyName = Optional.empty();

    @Option(
            names = "--host",
            paramLabel = "H",
            description = "The host that this machine is to be, if it is new to the cluster.")
    private Optional<String> host = Optional.empty();

    @Override
    public void run() {
        dir.toChange().openOriginal();
        Optional<TopologySource> named = topologyName.map(TopologySource::read);
        Topology topology = dir.topology(named);
        Cluster whole = dir.open();
        Cluster cluster = host.map(whole::asHost).orElse(whole);
        dir.archiveChecks(topology, named).beforeApply(cluster);
        var progress = new Progress();
        new Reshaping(cluster, topology, progress).run();
        progress.accept("The cluster has topology %s. All nodes are listed in %s"
                .formatted(topology.name(), cluster.dir().resolve("cluster.json")));
    }
}
