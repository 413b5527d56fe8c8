package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.HandOut;
import java.time.Instant;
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

    @Option(
            names = "--renew",
            description = "Lets the folder begin its cluster for another hour. Only if no copy of it ever has.")
    private boolean renew;

    @Override
    public void run() {
        if (renew && !dir.exists()) {
            throw new InputException(
                    "--renew needs a folder from 'init', and " + dir.folder().dir() + " is none");
        }
        Cluster cluster = dir.init(topology);
        HandOut handOut = new HandOut(cluster.folder());
        if (!cluster.view().hasIdentity() && (renew || handOut.issued().isEmpty())) {
            handOut.issue(Instant.now());
        }
        System.out.println("Prepared " + cluster.dir() + " for topology "
                + cluster.topology().name() + ". It holds secrets: copy it privately.");
    }
}
