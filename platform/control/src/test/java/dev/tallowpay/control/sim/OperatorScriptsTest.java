package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.control.plan.HostChooser;
import dev.tallowpay.control.plan.Topologies;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.control.wire.Tier;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The cases of scripts that fail on a cluster whose hosts each keep a map. Each test names its script. */
final class OperatorScriptsTest {
    @Test
    void operatorAddedHostsMixZones() {
        Sim sim = Sim.of(1, Topologies.spec("a b c", 10, 3));
        sim.finish(sim.apply(Topologies.spec("a b c d e f", 10, 3)));
        sim.settle();
        Cluster cluster = sim.cluster();
        assertThat(cluster.state().getHostsList())
                .extracting(Host::getZone)
                .containsExactly("0", "1", "2", "0", "1", "2");
        assertThat(new HostChooser(cluster).loads(Tier.STORE).values()).containsOnly(5);
        Map<String, Long> leaders = cluster.storeGroups(_ -> true).stream()
                .map(group -> cluster.holders(group.getId())
                        .get(group.getPreferredSeat())
                        .getHost())
                .collect(Collectors.groupingBy(host -> host, Collectors.counting()));
        assertThat(leaders.values()).allMatch(count -> count <= 3).hasSizeGreaterThanOrEqualTo(5);
    }

    @Test
    void operatorNamedReplaceCannotFinish() {
        Sim sim = Sim.of(
                2,
                Topologies.spec("a b c d e f", 2, 3)
                        .setRepairAfterMillis(Duration.ofHours(1).toMillis()));
        Node second = sim.cluster().holders(0).get(1);
        sim.machine(sim.cluster().holders(0).getFirst().getHost()).destroy();
        sim.await("a vote-out", () -> sim.store.group(0).voters.size() == 2);
        sim.machine(second.getHost()).destroy();
        sim.world.runFor(10 * SECONDS);
        assertThat(sim.store.group(0).serves()).isFalse();

        sim.finish(sim.admin(admin -> admin.replace(List.of(Cluster.name(second)), "", false)));
        sim.await("the group to serve", sim.store.group(0)::serves);
    }

    @Test
    void operatorNewAddressNeverFound() {
        Sim sim = Sim.of(3, Topologies.spec("a b c", 1, 3));
        for (Machine machine : sim.machines) {
            machine.crash();
            machine.address = machine.name + ".elsewhere";
            machine.boot();
            sim.settle();
        }
        assertThat(sim.judge.latest().getHostsList())
                .allMatch(host -> host.getAddress().endsWith(".elsewhere"));
        assertThat(sim.judge.repairs).isZero();
    }

    @Test
    void operatorHealthyGroupWaitsForAnother() {
        Sim sim = Sim.of(4, Topologies.spec("a b c", 2, 3));
        GroupModel group = sim.store.group(0);

        List.of("store-3", "store-4", "store-5").forEach(sim::kill);
        List.of("store-0", "store-1").forEach(sim::restart);
        sim.world.runFor(5 * SECONDS);
        assertThat(group.serves()).isTrue();

        GroupData old = group.data.copy();
        sim.world.runFor(2 * SECONDS);
        group.exchangeData(old);
        List.of("store-0", "store-1", "store-2").forEach(sim::restart);
        sim.world.runFor(5 * SECONDS);
        assertThat(group.lacksHistory()).as("it still notices its own rollback").isTrue();
    }

    @Test
    void twoVotersRollingRestartBesideDeadGroup() {
        Sim sim = Sim.of(5, Topologies.spec("a b c", 2, 3));
        List.of("store-2", "store-4", "store-5").forEach(sim::kill);
        sim.await("a vote-out", () -> sim.store.group(0).voters.size() == 2);
        sim.restart("store-0");
        sim.world.runFor(SECONDS);
        sim.restart("store-1");
        sim.world.runFor(3 * SECONDS);
        assertThat(sim.store.group(0).serves()).isTrue();
    }

    /** A spare holds no lease: it has the same keys as any gateway, for as long as it has no newer view. */
    @Test
    void spareGatewayRefusesAfterStall() {
        Spec.Builder spec = Topologies.spec("a b c", 1, 3);
        Topologies.size(spec, Tier.GATEWAY).setSpare(1);
        Sim sim = Sim.of(6, spec);
        assertThat(sim.program(sim.node("gateway-1"))).isEmpty();
        sim.cluster().nodes(Node::hasSeat).forEach(replica -> sim.kill(Cluster.name(replica)));
        sim.restart("gateway-1");
        sim.world.runFor(9 * SECONDS);
        assertThat(sim.program(sim.node("gateway-1")).orElseThrow().cache.view().getTokenKeys())
                .isEqualTo(sim.judge.latest().getTokenKeys());
    }
}
