package dev.tallowpay.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.layout.Daemon;
import dev.tallowpay.cluster.layout.Layout;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Advice;
import dev.tallowpay.cluster.remote.Clocks;
import dev.tallowpay.cluster.remote.Consoles;
import dev.tallowpay.cluster.remote.ControlSession;
import dev.tallowpay.cluster.remote.Copies;
import dev.tallowpay.cluster.remote.Headroom;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.cluster.remote.TrialWrites;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Response;
import dev.tallowpay.node.admin.Build;
import dev.tallowpay.node.admin.FolderMark;
import dev.tallowpay.node.admin.Health;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Lists the nodes of all hosts, with leaders, lag, who is shedding why, and the headroom.")
final class StatusCommand implements Runnable {
    private static final String ROW = "%-12s %-8s %8s  %s";
    private static final Set<String> IN_COLUMNS =
            Set.of("name", "state", "pid", "address", "id", "incarnation", FolderMark.FACT, Health.CLOCK_FACT);

    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration LEADER_PATIENCE = Duration.ofSeconds(3);

    /** Linux counts idle time in steps of 10 ms. */
    private static final Duration HEADROOM_WINDOW = Duration.ofMillis(500);

    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Option(
            names = "--check",
            description = "Exits with 1 unless every shard commits a trial write and every tier has a ready node.")
    private boolean check;

    @Override
    public void run() {
        Cluster cluster = dir.open();
        System.out.println(ROW.formatted("NODE", "STATE", "PID", "DETAILS"));
        if (Copies.standIn(cluster)) {
            cluster.localDaemons()
                    .forEach(daemon -> System.out.println(row(cluster, daemon, MissingNode.getInstance())));
            System.err.println("The nodes of another folder, such as a copy of this one, are running on its ports.");
            require(List.of("None of this folder's nodes is running."));
            return;
        }
        Neighbours neighbours = new Neighbours(cluster);
        boolean running = neighbours.refresh();
        Layout layout = cluster.layout();
        List<Daemon> all = Stream.of(layout.allSlots(), layout.members(), layout.agents())
                .<Daemon>flatMap(List::stream)
                .toList();
        long askedAt = System.nanoTime();
        Map<Daemon, JsonNode> answers = new Consoles(cluster).askAll(all, PATIENCE, "status");
        Duration asking = Duration.ofNanos(System.nanoTime() - askedAt);
        all.forEach(daemon ->
                System.out.println(row(cluster, daemon, answers.getOrDefault(daemon, MissingNode.getInstance()))));
        cluster.view().getHostsList().stream()
                .filter(Host::getDrained)
                .forEach(host -> System.out.println("Host " + host.getName() + " is drained, until 'drain --undo'."));
        Clocks.farOff(answers, asking).forEach(System.out::println);
        dir.noteEdits();
        neighbours.differences().forEach(difference -> System.err.println("Unlike this folder, " + difference));
        if (running) {
            advise(cluster);
        }
        if (running && !check) {
            tellHeadroom(
                    cluster,
                    layout.allSlots().stream().filter(answers::containsKey).toList());
        }
        if (check) {
            require(new TrialWrites(cluster, layout.allSlots()).run().faults(layout.groups()));
        }
    }

    private void require(List<String> faults) {
        if (check && !faults.isEmpty()) {
            throw new ClusterException("the cluster does not serve every caller.\n" + String.join("\n", faults));
        }
    }

    /**
     * Measured last, so that this command's own start does not count. It goes to standard error, since scripts take each
     * line of a healthy cluster's output for a node.
     */
    private static void tellHeadroom(Cluster cluster, List<Slot> nodes) {
        Consoles consoles = new Consoles(cluster);
        Map<Slot, JsonNode> before = consoles.askAll(nodes, PATIENCE, "status");
        LockSupport.parkNanos(HEADROOM_WINDOW.toNanos());
        Headroom.between(before, consoles.askAll(nodes, PATIENCE, "status")).ifPresent(System.err::println);
    }

    private static void advise(Cluster cluster) {
        try (ControlSession session = new ControlSession(cluster)) {
            Optional<Response> status = session.status(LEADER_PATIENCE);
            List<String> outstanding =
                    status.map(dev.tallowpay.control.plan.Progress::outstanding).orElse(List.of());
            if (!outstanding.isEmpty()) {
                System.out.println("A change of shape is under way: " + String.join("; ", outstanding) + ".");
            }
            new Advice(cluster).lines(status).forEach(System.out::println);
        }
    }

    /** Of another host's process that does not answer, nobody here can tell whether it exists. */
    private static String row(Cluster cluster, Daemon daemon, JsonNode facts) {
        OptionalLong pid = cluster.isLocal(daemon) ? cluster.pid(daemon) : OptionalLong.empty();
        String unheard = pid.isEmpty() && daemon instanceof Slot slot && !slot.startsWithCluster()
                ? "spare"
                : pid.isEmpty() && cluster.isLocal(daemon) ? "down" : "silent";
        // Scripts look for "role=leader" to find a shard's.
        String details =
                daemon instanceof Slot ? details(facts) : details(facts).replace("role=", "control=");
        String host =
                cluster.layout().hosts().size() > 1 ? "host=" + daemon.host().name() + " " : "";
        return ROW.formatted(
                        daemon.name(),
                        facts.path("state").asText(unheard),
                        facts.path("pid").asText(pid.isPresent() ? Long.toString(pid.getAsLong()) : "-"),
                        host + details)
                .stripTrailing();
    }

    private static String details(JsonNode facts) {
        String own = facts.propertyStream()
                .filter(fact -> !fact.getValue().isObject() && !IN_COLUMNS.contains(fact.getKey()))
                .filter(fact -> !(fact.getKey().equals("build")
                        && fact.getValue().asText().equals(Build.VERSION)))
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
