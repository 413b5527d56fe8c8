package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Makes a cluster's folder and secrets, to be copied to each of its machines.")
final class InitCommand implements Runnable {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Option(names = "--topology", paramLabel = "T", description = ClusterDir.TOPOLOGY_HELP)
    private Optional<String> topology = Optional.empty();

    @Override
    public void run() {
        Cluster cluster = dir.init(topology);
        System.out.println("Prepared " + cluster.dir() + " for topology "
                + cluster.topology().name() + ". It holds secrets: copy it privately.");
    }
}
