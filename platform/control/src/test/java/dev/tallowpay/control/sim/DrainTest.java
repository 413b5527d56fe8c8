package dev.tallowpay.control.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.control.plan.Topologies;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.control.wire.Tier;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class DrainTest {
    private static final String SIX_HOSTS = "a:x b:y c:z d:x e:y f:z";

    @Test
    void aDrainedHostLeadsNothingAndIsRepairedOnlyOnceThatIsUndone() {
        Sim sim = Sim.of(1, spec(SIX_HOSTS, 6, 3));
        List<Node> seated = seatedOn(sim, "a");
        assertThat(preferredHosts(sim)).contains("a");

        drain(sim, "a", true);
        assertThat(preferredHosts(sim)).doesNotContain("a");
        sim.finish(sim.apply(spec(SIX_HOSTS, 6, 3)));
        assertThat(preferredHosts(sim)).doesNotContain("a");
        sim.machine("a").destroy();
        sim.world.runFor(3 * Topologies.REPAIR_AFTER.toNanos());
        assertThat(seatedOn(sim, "a")).isEqualTo(seated);

        drain(sim, "a", false);
        sim.await("a repair", () -> seatedOn(sim, "a").isEmpty());
    }

    @Test
    void aSecondHostMustWaitForTheFirstWhichThenLeadsAgain() {
        Sim sim = Sim.of(2, spec("a b c", 3, 3));
        drain(sim, "a", true);
        drain(sim, "a", true);

        assertThatThrownBy(() -> drain(sim, "b", true)).hasMessageContaining("cannot do without b");
        assertThatThrownBy(() -> drain(sim, "z", true)).hasMessageContaining("no host 'z'");
        drain(sim, "a", false);
        sim.await("the leaders to spread", () -> preferredHosts(sim).contains("a"));
        drain(sim, "b", true);
    }

    @Test
    void aHostIsNotDrainedWhileAnotherIsDown() {
        Sim sim = Sim.of(3, spec("a b c", 1, 3));
        sim.machine("c").destroy();
        sim.world.runFor(10 * World.SECONDS);

        assertThatThrownBy(() -> drain(sim, "a", true)).hasMessageContaining("only 1 of its 3 replicas");
    }

    @Test
    void norIsTheOnlyHostOfATier() {
        Sim sim = Sim.of(4, Topologies.spec("a b c", 1, 3));

        assertThatThrownBy(() -> drain(sim, sim.node("gateway-0").getHost(), true))
                .hasMessageContaining("no gateway node is ready");
    }

    @Test
    void aTierThatShrinksKeepsANodeOnAHostInServiceThroughout() {
        Sim sim = Sim.of(5, spec("a b c", 1, 3));
        String host = sim.node("ledger-0").getHost();
        drain(sim, host, true);
        sim.onStep = (_, command) -> {
            Cluster next = new Cluster(command.getNext());
            assertThat(next.nodes(Tier.LEDGER))
                    .anyMatch(node -> node.getStage() == Node.Stage.SERVING && !next.isDrained(node));
        };

        Spec.Builder smaller = spec("a b c", 1, 3);
        Topologies.size(smaller, Tier.LEDGER).setNodes(1);
        sim.finish(sim.apply(smaller));

        assertThat(sim.cluster().nodes(Tier.LEDGER)).hasSize(1);
    }

    @Test
    void aDrainedHostGetsNoNewNodeAndNoRepairedReplica() {
        Sim sim = Sim.of(6, spec("a b c d e", 1, 3));
        List<String> idle = Stream.of("a", "b", "c", "d", "e")
                .filter(host -> sim.cluster()
                        .nodes(node ->
                                node.getTier() == Tier.STORE && node.getHost().equals(host))
                        .isEmpty())
                .toList();
        String host = idle.getFirst();
        drain(sim, host, true);
        List<Node> before = sim.cluster().nodes(node -> node.getHost().equals(host));

        String lost = sim.node("store-0").getHost();
        sim.machine(lost).destroy();
        sim.await("a repair", () -> !sim.node("store-0").getHost().equals(lost));
        assertThat(sim.node("store-0").getHost()).isEqualTo(idle.getLast());

        Spec.Builder larger = spec("a b c d e", 2, 3);
        larger.removeHosts(lost.charAt(0) - 'a');
        Topologies.size(larger, Tier.PRICING).setNodes(8);
        sim.apply(larger);
        sim.await(
                "the growth",
                () -> sim.cluster().nodes(Tier.PRICING).size() >= 8
                        && sim.cluster().group(1).isPresent());
        assertThat(sim.cluster().nodes(node -> node.getHost().equals(host))).isSubsetOf(before);
    }

    @Test
    void aTopologyThatLeavesATierOnlyDrainedHostsIsRefused() {
        Sim sim = Sim.of(7, spec("a b c", 1, 3));
        drain(sim, "a", true);
        Spec.Builder spec = spec("a b c", 1, 3);
        spec.getHostsBuilderList().stream()
                .skip(1)
                .forEach(host -> host.clearTiers().addAllTiers(List.of(Tier.GATEWAY, Tier.PRICING, Tier.STORE)));

        assertThatThrownBy(() -> sim.finish(sim.apply(spec)))
                .hasMessageContaining("only drained hosts take the ledger");
    }

    @Test
    void drainingAgainChecksAgain() {
        Sim sim = Sim.of(8, spec("a b c", 1, 3));
        drain(sim, "a", true);
        sim.machine("c").destroy();
        sim.world.runFor(10 * World.SECONDS);

        assertThatThrownBy(() -> drain(sim, "a", true)).hasMessageContaining("cannot do without a");
    }

    /** With three nodes in each tier that has no data. */
    private static Spec.Builder spec(String hosts, int groups, int replicas) {
        Spec.Builder spec = Topologies.spec(hosts, groups, replicas);
        spec.getTiersBuilderList().stream()
                .filter(size -> size.getTier() != Tier.STORE)
                .forEach(size -> size.setNodes(3));
        return spec;
    }

    private static void drain(Sim sim, String host, boolean drained) {
        sim.finish(sim.admin(admin -> admin.drain(host, drained)));
    }

    private static List<Node> seatedOn(Sim sim, String host) {
        return sim.cluster().nodes(node -> node.hasSeat() && node.getHost().equals(host));
    }

    private static List<String> preferredHosts(Sim sim) {
        return sim.cluster().storeGroups(_ -> true).stream()
                .map(group -> sim.cluster()
                        .holders(group.getId())
                        .get(group.getPreferredSeat())
                        .getHost())
                .toList();
    }
}
