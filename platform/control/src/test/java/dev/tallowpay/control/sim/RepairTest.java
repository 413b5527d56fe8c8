package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.control.plan.Topologies;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.control.wire.Tier;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the cluster mends with no command given, and what it leaves alone. */
final class RepairTest {
    private static final String SIX_HOSTS = "a:x b:y c:z d:x e:y f:z";
    private static final long REPAIR_AFTER = Topologies.REPAIR_AFTER.toNanos();

    private static void awaitRepairOf(Sim sim, String... hosts) {
        sim.await(
                "a repair",
                () -> sim.judge.isWhole()
                        && sim.cluster()
                                .nodes(node -> node.hasSeat() && List.of(hosts).contains(node.getHost()))
                                .isEmpty());
    }

    private static List<String> zones(Sim sim) {
        return sim.cluster().storeGroups(_ -> true).stream()
                .flatMap(group -> sim.cluster().holders(group.getId()).stream())
                .map(node -> sim.cluster().hostOf(node).getZone())
                .toList();
    }

    @Test
    void aHostDiesAndIsRepairedInItsZoneAndThenASecond() {
        Sim sim = Sim.of(1, Topologies.spec(SIX_HOSTS, 10, 3));
        List<String> zones = zones(sim);
        for (String host : List.of("a", "b")) {
            sim.machine(host).destroy();
            awaitRepairOf(sim, host);
        }
        assertThat(zones(sim)).isEqualTo(zones);
        assertThat(sim.judge.repairs).isGreaterThanOrEqualTo(10);
    }

    @Test
    void withFiveReplicasTwoHostsDieAtOnce() {
        Sim sim = Sim.of(2, Topologies.spec(SIX_HOSTS + " g:x h:y", 3, 5));
        sim.machine("a").destroy();
        sim.machine("b").destroy();
        awaitRepairOf(sim, "a", "b");
    }

    @Test
    void aLostZoneIsNotRebuiltInAnother() {
        Sim sim = Sim.of(10, Topologies.spec("a:x b:y c:z d:y e:z", 2, 3));
        sim.machine("a").destroy();
        sim.world.runFor(3 * REPAIR_AFTER);
        assertThat(sim.cluster()
                        .nodes(node ->
                                node.getTier() == Tier.STORE && node.getHost().equals("a")))
                .hasSize(2);
    }

    @Test
    void anyOfFourOrFiveHostsWithoutZonesIsRepaired() {
        for (String hosts : List.of("a b c d", "a b c d e")) {
            for (String lost : hosts.split(" ", -1)) {
                Sim sim = Sim.of(12, Topologies.spec(hosts, 2, 3));
                sim.machine(lost).destroy();
                awaitRepairOf(sim, lost);
                assertThat(sim.judge.repairs).isPositive();
            }
        }
    }

    @Test
    void anyOfTheFourOrFiveThatRemainOfSixIsRepaired() {
        for (String hosts : List.of("a c d e f", "a b c d", "a b d e")) {
            for (String lost : hosts.split(" ", -1)) {
                Sim sim = Sim.of(12, Topologies.spec("a b c d e f", 2, 3));
                sim.finish(sim.apply(Topologies.spec(hosts, 2, 3)));
                sim.settle();
                sim.machine(lost).destroy();
                awaitRepairOf(sim, lost);
                assertThat(sim.judge.repairs).isPositive();
            }
        }
    }

    @Test
    void aHostThatIsAloneInItsZoneIsNotRepairedUntilATopologyDropsIt() {
        for (String next : List.of("a:x c:z d:x", "a:x c:z d:x e:y")) {
            Sim sim = Sim.of(12, Topologies.spec("a:x b:y c:z d:x", 2, 3));
            List<String> zones = zones(sim);

            sim.machine("b").destroy();
            sim.world.runFor(3 * REPAIR_AFTER);
            assertThat(sim.judge.repairs).isZero();
            assertThat(zones(sim)).isEqualTo(zones);

            sim.apply(Topologies.spec(next, 2, 3));
            awaitRepairOf(sim, "b");
        }
    }

    @Test
    void aRepairEndsThoughEverySuccessorIsSlowerToStartThanTheWaitForIt() {
        Sim sim = Sim.of(14, Topologies.spec(SIX_HOSTS, 1, 3));
        for (String host : List.of("a", "b", "c", "d", "e", "f")) {
            sim.machine(host).startNanos = 3 * REPAIR_AFTER;
        }
        Node lost = sim.cluster().nodes(node -> node.getTier() == Tier.STORE).getFirst();

        sim.kill(Cluster.name(lost));
        sim.world.runFor(12 * REPAIR_AFTER);

        assertThat(sim.judge.repairs).isEqualTo(3);
        assertThat(sim.cluster().holdersOf(lost.getSeat()))
                .singleElement()
                .extracting(Node::getStage)
                .isEqualTo(Node.Stage.SERVING);
    }

    @Test
    void copiesToAFullDiskHoldUpNoOtherRepair() {
        Sim sim = Sim.of(13, Topologies.spec(SIX_HOSTS, 6, 3));
        sim.cluster()
                .storeGroups(_ -> true)
                .forEach(group -> sim.store.group(group.getId()).withoutRoom.add("d"));
        List<Node> stuck = sim.cluster()
                .nodes(node -> node.getTier() == Tier.STORE && node.getHost().equals("a"));
        stuck.forEach(node -> sim.kill(Cluster.name(node)));
        sim.await("three copies", () -> sim.judge.repairs == 3);
        Node other = sim.cluster()
                .nodes(node -> node.getTier() == Tier.STORE
                        && !node.getHost().equals("d")
                        && stuck.stream()
                                .noneMatch(held -> held.getSeat().getGroup()
                                        == node.getSeat().getGroup()))
                .getFirst();

        sim.kill(Cluster.name(other));

        sim.await("its repair", () -> sim.cluster().node(other.getId()).isEmpty());
    }

    @Test
    void aSpareTakesTheSeatAndTheLostNodesNameBecomesASpare() {
        Spec.Builder spec = Topologies.spec("a", 1, 3);
        Topologies.size(spec, Tier.STORE).setSpare(1);
        Sim sim = Sim.of(3, spec);
        Program spare = sim.program(sim.node("store-3")).orElseThrow();
        sim.kill("store-1");
        sim.await("the spare's seat", () -> sim.node("store-3").hasSeat());
        sim.settle();
        assertThat(sim.program(sim.node("store-3"))).containsSame(spare);
        assertThat(sim.node("store-1").getSpare()).isTrue();
    }

    @Test
    void aReplicaThatReturnsInTimeIsLeftAlone() {
        Sim sim = Sim.of(4, Topologies.spec(SIX_HOSTS, 2, 3));
        for (int times = 0; times < 3; times++) {
            sim.machine("d").crash();
            sim.world.runFor(REPAIR_AFTER - 2 * SECONDS);
            sim.machine("d").boot();
            sim.world.runFor(5 * SECONDS);
        }
        assertThat(sim.judge.repairs).isZero();
    }

    @Test
    void aReplicaThatOnlyTheControlGroupMissesIsLeftAlone() {
        Sim sim = Sim.of(5, Topologies.spec(SIX_HOSTS, 2, 3));
        List<Node> replicas = sim.cluster().nodes(Tier.STORE);
        sim.machine("f").muted = true;
        sim.world.runFor(3 * REPAIR_AFTER);
        assertThat(sim.cluster().nodes(Tier.STORE)).isEqualTo(replicas);
    }

    @Test
    void aGroupWithoutAMajorityIsLeftAlone() {
        Sim sim = Sim.of(6, Topologies.spec(SIX_HOSTS, 4, 3));
        sim.kill("store-0");
        sim.kill("store-1");
        sim.world.runFor(3 * REPAIR_AFTER);
        assertThat(sim.judge.repairs).isZero();
    }

    @Test
    void nothingIsRepairedInAStormNorSoonAfterIt() {
        Sim sim = Sim.of(7, Topologies.spec(SIX_HOSTS, 3, 3));
        List.of("store-0", "store-3", "store-4", "store-6").forEach(sim::kill);
        sim.world.runFor(3 * REPAIR_AFTER);
        List.of("store-3", "store-4").forEach(sim::restart);
        sim.world.runFor(REPAIR_AFTER - 2 * SECONDS);
        assertThat(sim.judge.repairs).isZero();
        sim.settle();
        assertThat(sim.judge.repairs).isEqualTo(2);
    }

    @Test
    void aLeaderThatCouldNotLogForAWhileCountsAgain() {
        Spec.Builder spec = Topologies.spec("a b c d e", 1, 3);
        spec.getHostsBuilder(4).clearTiers().addTiers(Tier.CONTROL);
        Sim sim = Sim.of(11, spec);
        sim.kill("store-0");
        sim.world.runFor(2 * SECONDS);
        sim.machine("e").volume.full = true;
        sim.world.runFor(2 * REPAIR_AFTER);
        sim.machine("e").volume.full = false;
        sim.world.runFor(REPAIR_AFTER - 2 * SECONDS);
        assertThat(sim.judge.repairs).isZero();
        sim.settle();
    }

    @Test
    void aNodeThatExitsIsRestartedWithBackOffUnlessItIsHeld() {
        Sim sim = Sim.of(8, Topologies.spec("a", 1, 3).setRestart(true));
        Node ledger = sim.node("ledger-0");
        List<Long> waits = new ArrayList<>();
        for (int exits = 0; exits < 8; exits++) {
            long exited = sim.world.now();
            sim.kill("ledger-0");
            sim.await("a restart", () -> sim.program(ledger).isPresent());
            waits.add((sim.world.now() - exited) / SECONDS);
        }
        assertThat(waits).isSorted().startsWith(0L).endsWith(30L, 30L);

        sim.machine("a").agent().hold(ledger.getId());
        sim.kill("ledger-0");
        sim.world.runFor(90 * SECONDS);
        assertThat(sim.program(ledger)).isEmpty();
    }

    @Test
    void withoutRestartANodeThatExitsStaysDown() {
        Sim sim = Sim.of(9, Topologies.spec("a", 1, 3));
        sim.kill("ledger-0");
        sim.world.runFor(60 * SECONDS);
        assertThat(sim.program(sim.node("ledger-0"))).isEmpty();
    }

    @Test
    void aRepairThatIsStuckOnFullDisksMovesOnToAHostWithRoom() {
        Sim sim = Sim.of(14, Topologies.spec("a:x b:y c:z d:x e:x f:x", 1, 3));
        sim.store.group(0).withoutRoom.addAll(List.of("d", "e"));
        sim.machine("a").destroy();

        awaitRepairOf(sim, "a");

        assertThat(sim.cluster().replicas(0)).extracting(Node::getHost).containsExactlyInAnyOrder("b", "c", "f");
    }

    @Test
    void anApplyStopsEveningOutTowardsAFullDiskAndTheNextTriesAgain() {
        Sim sim = Sim.of(15, Topologies.spec("a:x b:y c:z", 2, 3));
        Spec.Builder grown = Topologies.spec("a:x b:y c:z d:x", 2, 3);
        List<GroupModel> groups = List.of(sim.store.group(0), sim.store.group(1));
        groups.forEach(group -> group.withoutRoom.add("d"));

        sim.finish(sim.apply(grown));
        assertThat(sim.cluster().nodes(Tier.STORE)).extracting(Node::getHost).doesNotContain("d");

        groups.forEach(group -> group.withoutRoom.clear());
        sim.finish(sim.apply(grown));
        assertThat(sim.cluster().nodes(Tier.STORE)).extracting(Node::getHost).contains("d");
    }
}
