package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Slot;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "run", description = "Runs one node in the foreground, logging to standard output.")
final class RunCommand implements Runnable {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Parameters(paramLabel = "NODE", description = "A name such as store-0. This machine is taken to be its host.")
    private String node = "";

    @Override
    public void run() {
        Cluster cluster = dir.toChange().openCurrent();
        Slot slot = cluster.slot(node);
        ClusterDir.join(cluster.hosting(slot)).become(slot);
    }
}
