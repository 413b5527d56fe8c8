package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Departure;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "stop", description = "Drains and stops the named nodes.")
final class StopCommand implements Runnable {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Parameters(arity = "1..*", paramLabel = "NODE", description = "A name such as store-0.")
    private List<String> nodes = List.of();

    @Option(names = "--force", description = "Stops them even if a shard that serves then halts.")
    private boolean force;

    @Override
    public void run() {
        Cluster cluster = dir.open();
        List<Daemon> daemons = nodes.stream().map(cluster::daemon).toList();
        List<Slot> replicas = Departure.runningReplicas(cluster, daemons);
        List<Integer> halted = force || replicas.isEmpty() ? List.of() : new Departure(cluster, replicas).claim();
        if (!halted.isEmpty()) {
            throw new ClusterException(
                    "nothing was stopped, since %s would lose its majority. Wait until 'status' shows the other replicas ready, with no disk failing and none unheard or leaving, or add --force"
                            .formatted(names(halted)));
        }
        cluster.stop(daemons);
    }

    static String names(List<Integer> groups) {
        return (groups.size() == 1 ? "store group " : "each of store groups ")
                + groups.stream().map(String::valueOf).collect(Collectors.joining(", "));
    }
}
