package dev.tallowpay.store.trust;

import dev.tallowpay.control.io.Environment;
import dev.tallowpay.control.plan.Charters;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.control.wire.Tier;
import dev.tallowpay.control.wire.TierSize;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import dev.tallowpay.store.archive.MemoryArchive;
import dev.tallowpay.store.format.KnownCommands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** One store group, a control group of one and an archive, in virtual time and with one source of chance. */
final class World {
    static final boolean TRACED = Boolean.getBoolean("sim.trace");

    final VirtualTime time = new VirtualTime();
    final SplittableRandom random;
    final ClusterState charter;
    final boolean hasArchive;
    /** Whether silent replicas are voted out within a run. */
    final boolean votesOut;

    final MemoryArchive archive;
    final Judge judge = new Judge();
    final Caller caller = new Caller();
    final ControlMachine control;
    final List<StoreMachine> stores = new ArrayList<>();

    double loss;
    boolean archiveDown;
    boolean archiveSlow;

    private long wallOffsetMillis = 1_800_000_000_000L;

    World(long seed) {
        random = new SplittableRandom(seed);
        hasArchive = chance(0.7);
        votesOut = chance(0.3);
        archive = new MemoryArchive(hasArchive);
        charter = Charters.found(spec(), Keys.draw(random), KnownCommands.NEWEST_FORMAT, random);
        Cluster cluster = new Cluster(charter);
        control = new ControlMachine(this, cluster.nodes(Tier.CONTROL).getFirst());
        cluster.replicas(0).forEach(node -> stores.add(new StoreMachine(this, node)));
    }

    private static Spec spec() {
        Spec.Builder spec = Spec.newBuilder()
                .setReplicas(3)
                .setRepairAfterMillis(Duration.ofDays(1).toMillis())
                .setBasePort(8000)
                .addHosts(Host.newBuilder()
                        .setName("a")
                        .setAddress("a.example")
                        .setPort(7000)
                        .addAllTiers(Cluster.STATELESS_TIERS)
                        .addTiers(Tier.STORE));
        Cluster.STATELESS_TIERS.forEach(
                tier -> spec.addTiers(TierSize.newBuilder().setTier(tier).setNodes(1)));
        return spec.addTiers(TierSize.newBuilder().setTier(Tier.STORE).setNodes(3))
                .build();
    }

    List<Machine> machines() {
        return Stream.<Machine>concat(stores.stream(), Stream.of(control)).toList();
    }

    /** Those that run, and lead as far as they know. */
    List<SimulatedReplica> leaders() {
        return stores.stream()
                .flatMap(store -> store.replica().stream())
                .filter(replica -> replica.isAwake() && replica.isOpen())
                .toList();
    }

    long wallMillis() {
        return wallOffsetMillis + time.elapsedMillis();
    }

    /** For work that takes an operator minutes, and need not be simulated. */
    void skipWallClock(Duration span) {
        wallOffsetMillis += span.toMillis();
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Spread evenly over the orders of magnitude between the two. */
    Duration between(double leastMillis, double mostMillis) {
        return Duration.ofNanos((long) (1e6 * leastMillis * Math.pow(mostMillis / leastMillis, random.nextDouble())));
    }

    /** Messages may be lost or overtaken. A connection ends with its process, so none reaches a later run. */
    boolean send(Machine from, Machine to, Runnable delivery) {
        if (from.cutOff || to.cutOff || chance(loss)) {
            return chance(0.7);
        }
        VirtualLoop receiver = to.loop;
        time.after(chance(loss) ? between(2, 3_000) : between(0.1, 2), () -> receiver.run(delivery));
        return true;
    }

    Environment environmentOf(Machine machine) {
        return new Environment(
                endpointOf(machine.node),
                time::nanos,
                random.split(),
                (address, envelope) -> at(address).ifPresent(to -> send(machine, to, () -> to.receive(envelope))));
    }

    private Optional<Machine> at(Endpoint address) {
        return machines().stream()
                .filter(machine -> machine.node.getLinkPort() == address.getPort())
                .findAny();
    }

    private Endpoint endpointOf(Node node) {
        return new Cluster(charter).endpoint(node);
    }

    void trace(String event) {
        if (TRACED) {
            System.out.printf(Locale.ROOT, "%8.3f %s%n", time.elapsedMillis() / 1e3, event);
        }
    }
}
