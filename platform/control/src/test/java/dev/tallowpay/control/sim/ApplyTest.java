package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.control.plan.Topologies;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Spec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
        sim.await("another group", () -> sim.cluster().group(2).isPresent());
        sim.settle();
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
        assertThat(sim.judge.latest().getVersion()).isEqualTo(version);
    }
}
