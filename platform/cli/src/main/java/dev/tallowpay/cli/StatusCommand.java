package dev.tallowpay.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Conformity;
import dev.tallowpay.cluster.Copies;
import dev.tallowpay.cluster.NodeStatus;
import dev.tallowpay.cluster.NodeStatus.State;
import dev.tallowpay.cluster.change.Census;
import dev.tallowpay.cluster.grow.Growth;
import dev.tallowpay.node.FolderMark;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Lists this machine's nodes, with leaders, lag, and who is shedding why.")
final class StatusCommand implements Runnable {
    private static final String ROW = "%-12s %-8s %8s  %s";
    private static final Set<String> IN_COLUMNS = Set.of("name", "state", "pid", "address", FolderMark.FACT);

    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Override
    public void run() {
        boolean besideACopy = Copies.standIn(dir.open());
        Cluster cluster = besideACopy ? dir.open() : dir.openCurrent();
        List<NodeStatus> nodes = cluster.status();
        System.out.println(ROW.formatted("NODE", "STATE", "PID", "DETAILS"));
        for (NodeStatus node : nodes) {
            String state = node.state() == State.DOWN && node.slot().spare()
                    ? "spare"
                    : node.state().name().toLowerCase(Locale.ROOT);
            String pid = node.pid().isPresent() ? Long.toString(node.pid().getAsLong()) : "-";
            System.out.println(ROW.formatted(node.slot().name(), state, pid, details(node.facts()))
                    .stripTrailing());
        }
        if (besideACopy) {
            System.err.println("The nodes of another folder, such as a copy of this one, are running on its ports.");
            return;
        }
        Census.ofStores(cluster).remedy(cluster.dir()).ifPresent(System.out::println);
        if (!cluster.topology().hasShapeOf(cluster.intendedTopology())
                || !cluster.map().arrivals().isEmpty()
                || Growth.isUnfinished(cluster)) {
            System.out.println("A change of shape is under way; 'apply' on every host finishes it.");
        }
        ClusterDir.noteEdits(cluster);
        Conformity conformity = new Conformity(cluster);
        conformity.missedRetirements().forEach(System.err::println);
        conformity.differences().forEach(difference -> System.err.println("Unlike this folder, " + difference));
    }

    private static String details(JsonNode facts) {
        String own = facts.propertyStream()
                .filter(fact -> !fact.getValue().isObject() && !IN_COLUMNS.contains(fact.getKey()))
                .map(fact -> fact.getKey() + "=" + text(fact.getValue()))
                .collect(Collectors.joining(" "));
        String shedding = facts.path("shedding_per_s")
                .propertyStream()
                .map(rate -> rate.getKey() + " " + rate.getValue().asLong() + "/s")
                .collect(Collectors.joining(", "));
        return shedding.isEmpty() ? own : own + "  SHEDDING " + shedding;
    }

    private static String text(JsonNode value) {
        return value.isArray()
                ? value.valueStream().map(JsonNode::asText).collect(Collectors.joining(","))
                : value.asText();
    }
}
