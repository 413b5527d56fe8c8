package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.start.Startup;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "start", description = "Launches the named nodes, without waiting for them to be ready.")
final class StartCommand implements Runnable {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Parameters(
            arity = "1..*",
            paramLabel = "NODE",
            description = "A name such as store-0. A running node is left alone.")
    private List<String> nodes = List.of();

    @Override
    public void run() {
        Cluster cluster = dir.toLaunch().openCurrent();
        dir.noteEdits();
        new Startup(cluster).start(nodes.stream().map(cluster::daemon).toList());
    }
}
