package dev.tallowpay.cluster.standby;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.launch.JvmCommand;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.rpc.Tier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Whether a machine keeps standbys. By default it does once it has been busy, for only then is a cold node too slow. */
public record Demand(Cluster cluster) {
    /** Requests a second, for a node or for a core. Code that is still being compiled serves about so many. */
    private static final double BUSY_PER_S = 10_000;

    public boolean wantsStandbys() {
        return switch (cluster.topology().resilience().standbys()) {
            case ALWAYS -> true;
            case AUTO -> Files.exists(mark());
            case NEVER -> false;
        };
    }

    /** Takes the requests a second that one node of each tier gets. A load that has come once is expected again. */
    public void noteLoad(ToDoubleFunction<Tier> perNode) {
        List<Tier> nodes = cluster.localSlots().stream()
                .filter(Slot::startsWithCluster)
                .map(Slot::tier)
                .toList();
        if (isBusy(nodes, perNode, JvmCommand.cores())) {
            cluster.folder().write(mark(), "");
        }
    }

    static boolean isBusy(List<Tier> nodes, ToDoubleFunction<Tier> perNode, int cores) {
        DoubleSummaryStatistics rates = nodes.stream().mapToDouble(perNode).summaryStatistics();
        return Math.max(rates.getMax(), rates.getSum() / cores) >= BUSY_PER_S;
    }

    private Path mark() {
        return cluster.folder().run("busy");
    }
}
