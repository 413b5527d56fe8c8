package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Advice;
import dev.tallowpay.cluster.remote.ControlSession;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.cluster.start.Startup;
import dev.tallowpay.rpc.Tier;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "up", description = "Starts the nodes that are not running, and returns when the cluster takes writes.")
final class UpCommand implements Runnable {
    private static final int GATEWAYS_SHOWN = 3;
    private static final int LOOKS_FOR_A_NEW_HOST = 15;
    private static final Duration LEADER_PATIENCE = Duration.ofSeconds(3);
    private static final Duration ADVICE_EVERY = Duration.ofSeconds(10);

    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Option(names = "--topology", paramLabel = "T", description = ClusterDir.TOPOLOGY_HELP)
    private Optional<String> topologyName = Optional.empty();

    @Option(
            names = "--host",
            paramLabel = "H",
            description = "Starts only this host's share. Run it on all hosts at once.")
    private Optional<String> host = Optional.empty();

    @Override
    public void run() {
        if (host.isPresent() && !dir.exists()) {
            throw new InputException(
                    "--host needs the secrets that all hosts share: run 'init' once, and copy its folder to each host");
        }
        Cluster whole = dir.toStart(topologyName, host);
        host.ifPresent(name -> awaitWordOf(name, whole));
        Cluster cluster = host.map(whole::onHost).orElse(whole);

        long began = System.nanoTime();
        long nodes =
                cluster.localSlots().stream().filter(Slot::startsWithCluster).count();
        System.err.println(
                "Starting " + nodes + " nodes of topology " + cluster.topology().name() + "...");
        Thread.ofVirtual().start(() -> adviseIfStuck(cluster));
        new Startup(cluster, System.err::println).up();
        System.out.printf(
                "Taking writes after %.1f s. All nodes are listed in %s.%n",
                (System.nanoTime() - began) / 1e9, cluster.dir().resolve("cluster.json"));
        List<Slot> gateways = cluster.slots(Tier.GATEWAY);
        gateways.stream()
                .filter(slot -> !slot.spare())
                .limit(GATEWAYS_SHOWN)
                .forEach(slot -> System.out.println(slot.name() + "  " + slot.url()));
    }

    /** The 'apply' that adds this host may have been given on another at the same moment. */
    private static void awaitWordOf(String name, Cluster cluster) {
        for (int look = 0;
                look < LOOKS_FOR_A_NEW_HOST
                        && cluster.topology().hosts().stream()
                                .noneMatch(host -> host.name().equals(name))
                        && new Neighbours(cluster).refresh();
                look++) {
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
        }
    }

    /** The missing host may only be late, so the command goes on waiting. An election may be slow, so it takes two looks. */
    private static void adviseIfStuck(Cluster cluster) {
        List<String> earlier;
        List<String> advice = List.of();
        do {
            LockSupport.parkNanos(ADVICE_EVERY.toNanos());
            earlier = advice;
            advice = advice(cluster);
        } while (advice.isEmpty() || !advice.equals(earlier));
        advice.forEach(System.err::println);
    }

    private static List<String> advice(Cluster cluster) {
        Advice advice = new Advice(cluster);
        if (!cluster.view().getFounded() || cluster.layout().isBeginning() || advice.someAreStarting()) {
            return List.of();
        }
        try (ControlSession session = new ControlSession(cluster)) {
            return advice.lines(session.status(LEADER_PATIENCE));
        }
    }
}
