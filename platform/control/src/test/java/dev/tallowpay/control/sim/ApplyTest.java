package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.control.admin.Admin;
import dev.tallowpay.control.plan.Progress;
import dev.tallowpay.control.plan.Topologies;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.control.wire.Tier;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of shape that meet a rival, a dead group or a dead host. */
final class ApplyTest {
    private static final String HOSTS = "a b c";

    private static void killGroupAt(Sim sim, String reason, int group) {
        sim.onStep = (_, command) -> {
            if (command.getReason().startsWith(reason)) {
                sim.cluster()
                        .holders(group)
                        .forEach(replica -> sim.program(replica).ifPresent(Program::kill));
            }
        };
    }

    private static void shrinkWhileAGroupDies(String reason, int group, Group.Stage waitsIn) {
        Sim sim = Sim.of(1, Topologies.spec(HOSTS, 3, 3));
        killGroupAt(sim, reason, group);
        CompletableFuture<ClusterState> apply = sim.apply(Topologies.spec(HOSTS, 2, 3));
        sim.world.runFor(30 * SECONDS);
        assertThat(sim.cluster().slots().slotsOf(2).isEmpty()).isTrue();
        assertThat(sim.cluster().group(2).map(Group::getStage)).contains(waitsIn);
        sim.machines.forEach(Machine::startAll);
        sim.finish(apply);
        sim.settle();
    }

    @Test
    void aGroupStaysWhileAnotherMayHaveCreditsForIt() {
        shrinkWhileAGroupDies("store group 2 has handed slots to 1", 0, Group.Stage.DETACHING);
    }

    @Test
    void aGroupStaysWhileItMayHaveCreditsForOthers() {
        shrinkWhileAGroupDies("store group 2 is closing", 2, Group.Stage.CLOSING);
    }

    @ParameterizedTest
    @CsvSource({"false, store-2", "true, store-2\\.[0-9]+"})
    void aReplicaThatMovesKeepsItsFoldersNameUnlessItsDirectoryIsShared(boolean shared, String folder) {
        Sim sim = Sim.of(14, Topologies.spec(HOSTS, 1, 3));
        sim.machine("c").sharesDirectory = shared;
        sim.world.runFor(2 * SECONDS);

        sim.finish(sim.apply(Topologies.spec("a b d", 1, 3)));

        assertThat(sim.node("store-2").getHost()).isEqualTo("d");
        assertThat(sim.node("store-2").getFolder()).matches(folder);
    }

    /** Or a replica of the lost one's group could get there first, and the rest of 'replace --host' would be refused. */
    @Test
    void aHostThatIsOnlyAddedGetsNoOtherNodesUntilTheNextApply() {
        Spec.Builder three = Topologies.spec(HOSTS, 2, 3);
        Spec.Builder four = Topologies.spec(HOSTS + " d", 2, 3);
        List.of(three, four).forEach(spec -> Topologies.size(spec, Tier.GATEWAY).setNodes(4));
        Sim sim = Sim.of(3, three);

        sim.finish(sim.apply(four.clone().setAddsHostsTo(sim.cluster().state().getSpecVersion())));
        assertThat(sim.cluster().nodes(node -> node.getHost().equals("d"))).isEmpty();

        sim.finish(sim.apply(four));
        assertThat(sim.cluster().nodes(node -> node.getHost().equals("d")))
                .extracting(Node::getTier)
                .contains(Tier.GATEWAY, Tier.STORE);
    }

    @Test
    void aNumberOfAClosedGroupIsNotUsedAgain() {
        Sim sim = Sim.of(2, Topologies.spec(HOSTS, 2, 3));
        sim.finish(sim.apply(Topologies.spec(HOSTS, 1, 3)));
        sim.finish(sim.apply(Topologies.spec(HOSTS, 2, 3)));
        sim.settle();
        assertThat(sim.cluster().storeGroups(_ -> true))
                .extracting(Group::getId)
                .containsExactly(0, 2);
    }

    @Test
    void aNewNodeIsNotCalledUntilItsCallersReachItAndItReachesItsCallees() {
        Sim sim = Sim.of(8, Topologies.spec(HOSTS, 1, 3));
        Spec.Builder wider = Topologies.spec(HOSTS, 1, 3);
        Topologies.size(wider, Tier.LEDGER).setNodes(2);
        sim.firewall = (_, callee) -> callee.getTier() == Tier.LEDGER;
        CompletableFuture<ClusterState> apply = sim.apply(wider);
        sim.world.runFor(20 * SECONDS);
        assertThat(Progress.outstanding(sim.finish(sim.admin(Admin::status))))
                .anyMatch(line -> line.startsWith("pricing-0 on a has yet to reach ledger-1"));

        sim.firewall = (_, _) -> true;
        sim.world.runFor(2 * SECONDS);
        sim.firewall = (caller, _) -> caller.getTier() == Tier.LEDGER;
        sim.world.runFor(20 * SECONDS);
        assertThat(sim.node("ledger-1").getStage()).isEqualTo(Node.Stage.STARTING);

        sim.firewall = (_, _) -> false;
        sim.finish(apply);
    }

    @Test
    void aRemovedNodeServesWhileItsCallersHearOfThat() {
        Spec.Builder wider = Topologies.spec(HOSTS, 1, 3);
        Topologies.size(wider, Tier.LEDGER).setNodes(2);
        Sim sim = Sim.of(9, wider);
        Node leaving = sim.node("ledger-1");
        sim.apply(Topologies.spec(HOSTS, 1, 3));
        sim.await(
                "its host to hear",
                () -> new Cluster(sim.machine(leaving.getHost()).view())
                        .node(leaving.getId())
                        .isEmpty());

        sim.world.runFor(SECONDS);
        assertThat(sim.program(leaving)).isPresent();
        sim.world.runFor(2 * SECONDS);
        assertThat(sim.program(leaving)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 9, 12, 18, 27})
    void withAGroupForEachHostEachLeadsOne(int hosts) {
        String names = IntStream.range(0, hosts).mapToObj(host -> "h" + host).collect(Collectors.joining(" "));
        Cluster cluster = Sim.of(10, Topologies.spec(names, hosts, 3)).cluster();

        assertThat(cluster.storeGroups(_ -> true))
                .extracting(group -> cluster.holders(group.getId())
                        .get(group.getPreferredSeat())
                        .getHost())
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 7, 8})
    void leadersStayEvenAsGroupsComeAndGo(int hosts) {
        String names = IntStream.range(0, hosts).mapToObj(host -> "h" + host).collect(Collectors.joining(" "));
        Sim sim = Sim.of(13, Topologies.spec(names, 2, 3));
        for (int groups : List.of(2 * hosts, hosts)) {
            sim.finish(sim.apply(Topologies.spec(names, groups, 3)));
            sim.world.runFor(5 * SECONDS);

            assertThat(sim.cluster().storeGroups(_ -> true).stream()
                            .map(group ->
                                    sim.store.group(group.getId()).leader().orElseThrow().machine.name)
                            .collect(Collectors.groupingBy(host -> host, Collectors.counting()))
                            .values())
                    .containsOnly((long) groups / hosts);
        }
    }

    @Test
    void onOneHostTheSeatsLeadInTurn() {
        assertThat(Sim.of(11, Topologies.spec("a", 5, 3)).cluster().storeGroups(_ -> true))
                .extracting(Group::getPreferredSeat)
                .containsExactly(0, 1, 2, 0, 1);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, 3", "2, 5, 6", "10, 11, 12", "3, 7, 40", "39, 40, 41"})
    void eachGrowthEndsEvenAndMovesOnlyWhatTheNewGroupsNeed(int founded, int first, int second) {
        Sim sim = Sim.of(12, Topologies.spec(HOSTS, founded, 3));
        for (int groups : List.of(first, second)) {
            Cluster before = sim.cluster();
            Cluster after = new Cluster(sim.finish(sim.apply(Topologies.spec(HOSTS, groups, 3))));

            var sizes = IntStream.range(0, groups)
                    .map(group -> after.slots().slotsOf(group).cardinality())
                    .summaryStatistics();
            assertThat(sizes.getMax() - sizes.getMin()).isLessThanOrEqualTo(1);
            for (Group old : before.storeGroups(_ -> true)) {
                assertThat(after.slots().slotsOf(old.getId()).stream())
                        .allMatch(before.slots().slotsOf(old.getId())::get);
            }
        }
    }

    @Test
    void ofTwoRivalsOneIsRefused() {
        Sim sim = Sim.of(3, Topologies.spec(HOSTS, 2, 3));
        List<CompletableFuture<ClusterState>> rivals =
                List.of(sim.apply(Topologies.spec(HOSTS, 1, 3)), sim.apply(Topologies.spec(HOSTS, 3, 3)));
        sim.await("both commands", () -> rivals.stream().allMatch(CompletableFuture::isDone));
        sim.settle();
        assertThat(rivals)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .singleElement()
                .satisfies(loser -> assertThat(loser.exceptionNow()).isInstanceOf(RefusedException.class));
    }

    @Test
    void aGrowthOntoAHostThatDiesIsFoundedElsewhere() {
        Sim sim = Sim.of(4, Topologies.spec(HOSTS, 1, 3));
        sim.onStep = (_, command) -> {
            if (command.getReason().equals("founding store group 1")) {
                sim.machine("d").destroy();
            }
        };
        sim.apply(Topologies.spec(HOSTS + " d", 2, 3));
        sim.await("the group to be given up", () -> sim.cluster().formerGroups().contains(1));
        sim.settle();

        assertThat(sim.cluster().storeGroups(_ -> true))
                .extracting(Group::getId)
                .containsExactly(0, 2);
        assertThat(List.of(0, 2))
                .allMatch(group -> sim.store.group(group).data.closed.contains(1));
    }

    @Test
    void aGrowthWhoseHostsDieWhileTheControlGroupWidensIsTakenBackWithoutARepair() {
        Sim sim = Sim.of(4, Topologies.spec(HOSTS, 1, 3));
        sim.onStep = (_, command) -> {
            if (command.getReason().equals("the control group gets 2 more replicas")) {
                List.of("d", "e", "f").forEach(host -> sim.machine(host).destroy());
            }
        };
        sim.apply(Topologies.spec(HOSTS + " d e f", 2, 3));
        sim.await("the hosts' death", () -> sim.machine("d").destroyed);
        sim.finish(sim.apply(Topologies.spec(HOSTS, 1, 3)
                .setRepairAfterMillis(Duration.ofDays(1).toMillis())));
        sim.settle();

        assertThat(sim.cluster().nodes(_ -> true)).extracting(Node::getHost).containsOnly("a", "b", "c");
    }

    @Test
    void aMoveToAHostThatDiesIsTakenBack() {
        Sim sim = Sim.of(5, Topologies.spec(HOSTS, 1, 3));
        sim.onStep = (_, command) -> {
            if (command.getReason().equals("moving store-2 from c to d")) {
                sim.machine("d").destroy();
            }
        };
        sim.apply(Topologies.spec("a b d", 1, 3));
        sim.await("the host's death", () -> sim.machine("d").destroyed);
        sim.finish(sim.apply(Topologies.spec(HOSTS, 1, 3)));
        sim.settle();
    }

    @Test
    void aHostWithAnotherNameKeepsItsProcesses() {
        Sim sim = Sim.of(6, Topologies.spec(HOSTS, 1, 3));
        List<Program> processes = sim.machine("c").programs();
        Spec.Builder renamed = Topologies.spec(HOSTS, 1, 3);
        renamed.getHostsBuilder(2).setName("third");
        ClusterState state = sim.finish(sim.admin(admin -> admin.apply(renamed.build())));
        assertThat(new Cluster(state).holders(0)).extracting(Node::getHost).containsExactly("a", "b", "third");
        assertThat(sim.machine("c").programs()).isEqualTo(processes);
    }

    @Test
    void aReplacementThatWouldLeaveNoMajorityOrBreakAZoneChangesNothing() {
        Sim sim = Sim.of(7, Topologies.spec(HOSTS, 1, 3));
        long version = sim.judge.latest().getVersion();
        assertThatThrownBy(() ->
                        sim.finish(sim.admin(admin -> admin.replace(List.of("store-0", "store-1"), "", false))))
                .hasMessageContaining("cannot go on without store-1");
        assertThatThrownBy(() -> sim.finish(sim.admin(admin -> admin.replace(List.of("store-0"), "b", false))))
                .hasMessageContaining("choose a");
        assertThatThrownBy(() -> sim.finish(sim.admin(admin -> admin.replace(List.of("ledger-0"), "", false))))
                .hasMessageContaining("holds no data");
        assertThatThrownBy(() ->
                        sim.finish(sim.admin(admin -> admin.checkReplace(List.of("store-0", "store-1"), false))))
                .hasMessageContaining("cannot go on without store-1");
        sim.finish(sim.admin(admin -> admin.checkReplace(List.of("store-0"), false)));
        assertThat(sim.judge.latest().getVersion()).isEqualTo(version);
    }
}
