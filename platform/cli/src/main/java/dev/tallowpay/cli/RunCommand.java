package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.NodeConfigs;
import dev.tallowpay.cluster.layout.ControlDaemon;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.cluster.topology.Host;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "run", description = "Runs one node in the foreground, logging to standard output.")
final class RunCommand implements Runnable {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Parameters(
            paramLabel = "NODE",
            description = "A name such as store-0, control-0 or agent. This machine is taken to be its host.")
    private String node = "";

    @Option(
            names = "--host",
            paramLabel = "H",
            description = "The host that this machine is. Only an agent needs it, at its first start.")
    private Optional<String> host = Optional.empty();

    @Override
    public void run() {
        Cluster whole = dir.toLaunch().openCurrent();
        Cluster cluster = host.or(() -> impliedHost(whole)).map(whole::onHost).orElse(whole);
        dir.noteEdits();
        new Startup(cluster, System.err::println).become(cluster.daemon(node));
    }

    /** The node's, unless this machine is known to be another, or to play several. */
    private Optional<String> impliedHost(Cluster cluster) {
        if (cluster.host().isPresent() || cluster.topology().hosts().size() == 1 || node.equals(ControlDaemon.AGENT)) {
            return Optional.empty();
        }
        Host own = cluster.daemon(node).host();
        boolean playsOthers = cluster.localSlots().stream()
                .anyMatch(other -> !other.host().equals(own) && NodeConfigs.wasLaunched(cluster.folder(), other));
        return playsOthers ? Optional.empty() : Optional.of(own.name());
    }
}
