package dev.tallowpay.cli;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Conformity;
import dev.tallowpay.cluster.FoundingWitnesses;
import dev.tallowpay.cluster.InputException;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.cluster.change.Census;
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
    private static final Duration ADVICE_EVERY = Duration.ofSeconds(15);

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
        Cluster whole = dir.init(topologyName);
        Cluster cluster = host.map(whole::onHost).orElse(whole);
        new Conformity(cluster).requireSupport();
        FoundingWitnesses.await(cluster, System.err::println);
        long began = System.nanoTime();
        long nodes = cluster.localSlots().stream().filter(slot -> !slot.spare()).count();
        System.err.println(
                "Starting " + nodes + " nodes of topology " + cluster.topology().name() + "...");
        Thread.ofVirtual().start(() -> adviseIfStuck(cluster));
        cluster.up();
        System.out.printf(
                "Taking writes after %.1f s. All nodes are listed in %s.%n",
                (System.nanoTime() - began) / 1e9, cluster.dir().resolve("cluster.json"));
        List<Slot> gateways = cluster.slots(Tier.GATEWAY);
        gateways.stream()
                .filter(slot -> !slot.spare())
                .limit(GATEWAYS_SHOWN)
                .forEach(slot -> System.out.println(slot.name() + "  " + slot.url()));
    }

    /** The missing host may only be late, so the command goes on waiting. */
    private static void adviseIfStuck(Cluster cluster) {
        Optional<String> remedy = Optional.empty();
        while (remedy.isEmpty()) {
            LockSupport.parkNanos(ADVICE_EVERY.toNanos());
            remedy = Census.ofStores(cluster).remedy(cluster.dir());
        }
        System.err.println(remedy.get());
    }
}
