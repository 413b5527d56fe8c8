package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.admin.Admin;
import dev.tallowpay.control.admin.NoAnswerException;
import dev.tallowpay.control.node.Contact;
import dev.tallowpay.control.plan.Charters;
import dev.tallowpay.control.plan.MapImport;
import dev.tallowpay.control.plan.MapImportTest;
import dev.tallowpay.control.plan.Progress;
import dev.tallowpay.control.plan.Topologies;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Identity;
import dev.tallowpay.control.wire.Key;
import dev.tallowpay.control.wire.KeyKind;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.control.wire.Tier;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The control group's own life: how it begins, comes back and is replaced, and what goes on without it. */
final class ControlGroupTest {
    private static void coldStartWithout(Sim sim, String host) {
        sim.machines.forEach(Machine::crash);
        sim.machine(host).destroy();
        sim.machines.forEach(Machine::boot);
    }

    /** Starts hosts that have been given a charter, and whose store nodes have data already. */
    private static void startOnData(Sim sim, ClusterState charter) {
        sim.boot(charter.getSpec());
        for (Node replica : new Cluster(charter).nodes(Tier.STORE)) {
            GroupModel group = sim.store.group(replica.getSeat().getGroup());
            group.voters.add(replica.getSeat().getReplica());
            group.data.learn(charter.getSlotsList());
            sim.machine(replica.getHost()).volume.replicas.add(replica.getId());
        }
        for (Machine machine : sim.machines) {
            machine.crash();
            machine.volume.cache("host").install(charter);
            machine.boot();
        }
    }

    private static void killControlGroup(Sim sim) {
        sim.cluster().nodes(Tier.CONTROL).forEach(member -> sim.kill(Cluster.name(member)));
    }

    @Test
    void rivalCommandsOnALossyNetworkFoundOneCluster() {
        for (long seed = 0; seed < 10; seed++) {
            Sim sim = new Sim(seed);
            Spec spec = Topologies.spec("a b c d e", 1, 3).build();
            sim.boot(spec);
            sim.network.setLoss(0.1);
            List<CompletableFuture<ClusterState>> rivals = sim.machines.stream()
                    .map(machine -> sim.found(machine, spec))
                    .toList();
            sim.settle();
            assertThat(rivals.stream()
                            .filter(rival -> !rival.isCompletedExceptionally())
                            .map(sim::finish))
                    .extracting(view -> view.getIdentity().getIncarnation())
                    .containsOnly(sim.judge.latest().getIdentity().getIncarnation());
        }
    }

    @Test
    void foundingAgainGivesAnEmptiedHostTheClusterThatExists() {
        Sim sim = Sim.of(1, Topologies.spec("a b c", 1, 3));
        Identity identity = sim.judge.latest().getIdentity();
        sim.machines.forEach(Machine::crash);
        sim.machine("a").volume = new Volume();
        sim.machine("a").boot();
        assertThatThrownBy(() -> sim.finish(
                        sim.found(sim.machine("a"), sim.judge.latest().getSpec())))
                .hasMessageContaining("[b, c] do not answer");

        sim.machines.forEach(Machine::boot);
        sim.finish(sim.found(sim.machine("a"), sim.judge.latest().getSpec()));
        sim.settle();
        assertThat(sim.machine("a").view().getIdentity()).isEqualTo(identity);
    }

    @Test
    void aHostJoinsOnlyWithTheLinkKey() {
        Sim sim = Sim.of(2, Topologies.spec("a b c", 1, 3));
        CompletableFuture<ClusterState> apply = sim.apply(Topologies.spec("a b c d", 2, 3));
        sim.machine("d").linkKey = Keys.draw(sim.world.random);
        sim.world.runFor(10 * SECONDS);
        assertThat(Progress.outstanding(sim.cluster())).contains("host d has yet to join");
        assertThat(sim.machine("d").view().hasIdentity()).isFalse();

        sim.machine("d").linkKey = sim.linkKey();
        sim.finish(apply);
    }

    @Test
    void fiveMembersComeBackFromAColdStartThatLacksOne() {
        Sim sim = Sim.of(3, Topologies.spec("a b c d e", 1, 5));
        coldStartWithout(sim, "a");
        sim.await("the store to serve", sim.store.group(0)::serves);
        sim.await("a repair", sim.judge::isWhole);
    }

    @Test
    void threeMembersComeBackFromItOnTheOperatorsWord() {
        Sim sim = Sim.of(4, Topologies.spec("a b c d", 1, 3));
        coldStartWithout(sim, "a");
        assertThatThrownBy(() -> sim.finish(sim.admin(Admin::status)))
                .hasMessageContaining("'replace' one that is lost");

        sim.finish(sim.admin(admin -> admin.replace(List.of("control-0", "store-0"), "", false)));
        sim.await("whole groups", sim.judge::isWhole);
        assertThat(List.of(sim.node("control-0"), sim.node("store-0")))
                .extracting(Node::getHost)
                .containsOnly("d");
    }

    @Test
    void aWordAgainstMembersThatComeBackLapses() {
        Sim sim = Sim.of(13, Topologies.spec("a b c", 1, 3));
        List<Node> members = sim.cluster().nodes(Tier.CONTROL);
        List.of("control-1", "control-2").forEach(sim::kill);
        assertThatThrownBy(() ->
                        sim.finish(sim.admin(admin -> admin.replace(List.of("control-1", "control-2"), "", false))))
                .isInstanceOf(NoAnswerException.class);
        sim.machines.forEach(Machine::startAll);
        sim.world.runFor(10 * SECONDS);
        sim.settle();
        assertThat(sim.cluster().nodes(Tier.CONTROL)).isEqualTo(members);
    }

    @Test
    void aMigratedClusterKeepsItsNodesAndGoesOn() {
        Sim sim = new Sim(14);
        MapImport files = MapImportTest.files(MapImportTest.MAP, sim.linkKey());
        Cluster imported = new Cluster(files.charter());
        startOnData(sim, files.charter());
        sim.settle();
        assertThat(sim.cluster().nodes(node -> node.getTier() != Tier.CONTROL))
                .isEqualTo(imported.nodes(node -> node.getTier() != Tier.CONTROL));
        assertThat(sim.judge.latest().getTokenKeys()).isEqualTo(imported.state().getTokenKeys());

        sim.finish(sim.apply(Topologies.spec("a b c d", 1, 5)));
        sim.settle();
    }

    @Test
    void aBackupFromTheMiddleOfAShrinkIsRestoredOnOtherHostsWithANewTokenKey() {
        Sim original = Sim.of(15, Topologies.spec("a b c", 3, 3));
        ByteString secret = Keys.draw(original.world.random);
        original.finish(original.admin(
                admin -> admin.rotate(KeyKind.TOKEN, secret).thenCompose(_ -> admin.retire(KeyKind.TOKEN))));
        original.apply(Topologies.spec("a b c", 1, 3));
        original.await("a move", () -> !original.store.group(1).data.moving.isEmpty());

        Sim restored = new Sim(16);
        original.store.groups().forEach(group -> restored.store.group(group.data.id).data = group.data.copy());
        Spec spec = Topologies.spec("d e f g", 2, 3).build();
        startOnData(
                restored,
                Charters.restore(
                        Keys.without(original.judge.latest()), spec, restored.linkKey(), restored.world.random));
        restored.settle();

        Key key = Keys.current(restored.judge.latest().getTokenKeys());
        assertThat(key.getSecret()).isNotEqualTo(secret);
        assertThat(restored.cluster().storeGroups(_ -> true))
                .allMatch(group -> restored.store.group(group.getId()).data.tokenFloor == key.getVersion());
    }

    @Test
    void whileItIsDeadTheStoreServesAndAnyOneNodeRestarts() {
        Sim sim = Sim.of(5, Topologies.spec("a b c", 2, 3));
        killControlGroup(sim);
        for (Node node : sim.cluster().nodes(other -> other.getTier() != Tier.CONTROL)) {
            sim.restart(Cluster.name(node));
            sim.world.runFor(5 * SECONDS);
            assertThat(sim.program(node).orElseThrow().cache.view().getVersion())
                    .isEqualTo(sim.judge.latest().getVersion());
            assertThat(sim.store.groups()).allMatch(GroupModel::serves);
        }
    }

    @Test
    void aGroupWhoseMajorityRestartsWaitsForIt() {
        Sim sim = Sim.of(6, Topologies.spec("a b c", 2, 3));
        killControlGroup(sim);
        List.of("store-0", "store-1").forEach(sim::restart);
        sim.world.runFor(20 * SECONDS);
        assertThat(sim.store.group(0).serves()).isFalse();
        assertThat(sim.store.group(1).serves()).isTrue();
        sim.machines.forEach(Machine::startAll);
        sim.settle();
    }

    @Test
    void aLoneMemberWithAnOldDiskCatchesUpFromTheNodes() {
        Sim sim = Sim.of(7, Topologies.spec("a", 1, 3));
        Volume old = sim.machine("a").volume.copy();
        sim.finish(sim.apply(Topologies.spec("a", 2, 3)));
        sim.settle();
        ClusterState grown = sim.judge.latest();

        sim.kill("control-0");
        Volume volume = sim.machine("a").volume;
        volume.logs.putAll(old.logs);
        volume.files.keySet().removeIf(file -> file.startsWith("control"));
        sim.machine("a").killAgent();
        volume.files.put("host/view", old.files.get("host/view"));
        sim.machine("a").boot();
        ClusterState state = sim.finish(sim.admin(Admin::status)).getState();
        assertThat(state.getGroupsList()).isEqualTo(grown.getGroupsList());
        sim.settle();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aHostFromAHistoryThatWasGivenUpUndoesNoLaterApply(int itsApplies) {
        Sim sim = Sim.of(7, Topologies.spec("a b c", 1, 3));
        ClusterState givenUp = givenUpAfter(itsApplies);
        sim.finish(sim.apply(Topologies.spec("a b c", 1, 3).setSettings("later")));

        returnWith(sim, givenUp);

        assertThat(sim.judge.latest().getSpec().getSettings()).isEqualTo("later");
        assertThat(sim.judge.latest().getSpec().getIssuerRemovals())
                .isGreaterThan(givenUp.getSpec().getIssuerRemovals());
    }

    @Test
    void norALaterChangeOfTheTokenKey() {
        Sim sim = Sim.of(7, Topologies.spec("a b c", 1, 3));
        ClusterState givenUp = givenUpAfter(1);
        ByteString secret = Keys.draw(sim.world.random);
        sim.finish(
                sim.admin(admin -> admin.rotate(KeyKind.TOKEN, secret).thenCompose(_ -> admin.retire(KeyKind.TOKEN))));

        returnWith(sim, givenUp);

        assertThat(Keys.accepted(sim.judge.latest().getTokenKeys()))
                .map(Key::getSecret)
                .containsExactly(secret);
    }

    @Test
    void norOneThatRetiredMoreTokenKeys() {
        ClusterState view = afterTokenKeys("a", "b");
        Sim sim = Sim.of(7, Topologies.spec("a b c", 1, 3));
        ByteString secret = replaceTokenKey(sim, "c");

        returnWith(sim, view);

        assertThat(Keys.accepted(sim.judge.latest().getTokenKeys()))
                .singleElement()
                .satisfies(key -> {
                    assertThat(key.getSecret()).isEqualTo(secret);
                    assertThat(key.getVersion())
                            .isGreaterThanOrEqualTo(view.getTokenKeys().getFloor());
                });
    }

    @Test
    void aViewThatHasGoneOnToRetireTheKeyIsTakenWhole() {
        ClusterState view = afterTokenKeys("a", "b");
        Sim sim = Sim.of(7, Topologies.spec("a b c", 1, 3));
        replaceTokenKey(sim, "a");

        returnWith(sim, view);

        assertThat(Keys.accepted(sim.judge.latest().getTokenKeys())).isEqualTo(Keys.accepted(view.getTokenKeys()));
    }

    /** The stores of its history do not return with it, so it may not say what they refuse. */
    private static ClusterState afterTokenKeys(String... letters) {
        Sim other = Sim.of(7, Topologies.spec("a b c", 1, 3));
        for (String letter : letters) {
            replaceTokenKey(other, letter);
        }
        ClusterState.Builder view = other.judge.latest().toBuilder();
        view.getTokenKeysBuilder().clearRetiredBelow();
        return view.setVersion(view.getVersion() + 1_000).build();
    }

    private static ByteString replaceTokenKey(Sim sim, String letter) {
        ByteString secret = ByteString.copyFromUtf8(letter.repeat(64));
        sim.finish(
                sim.admin(admin -> admin.rotate(KeyKind.TOKEN, secret).thenCompose(_ -> admin.retire(KeyKind.TOKEN))));
        return secret;
    }

    @Test
    void aViewThatHasGoneOnFromTheLastApplyIsTakenWhole() {
        Sim sim = Sim.of(7, Topologies.spec("a b c", 1, 3));
        sim.finish(sim.apply(Topologies.spec("a b c", 1, 3).setSettings("given up 1")));

        returnWith(sim, givenUpAfter(3));

        assertThat(sim.judge.latest().getSpec().getSettings()).isEqualTo("given up 3");
    }

    /** Expected to fail: see journal/what-stays-open.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void oneWithMoreReplicasStillUndoesALaterApply() {
        Sim sim = Sim.of(7, Topologies.spec("a b c d e", 1, 3));
        ClusterState.Builder givenUp = sim.judge.latest().toBuilder();
        givenUp.setVersion(givenUp.getVersion() + 1_000)
                .setSpec(Topologies.spec("a b c d e", 1, 5).setSettings("given up"));
        sim.finish(sim.apply(Topologies.spec("a b c d e", 1, 3).setSettings("later")));

        returnWith(sim, givenUp.build());

        assertThat(sim.judge.latest().getSpec().getSettings())
                .as("this known issue seems cured")
                .isEqualTo("given up");
    }

    /** The same seed founds the same cluster. */
    private static ClusterState givenUpAfter(int applies) {
        Sim other = Sim.of(7, Topologies.spec("a b c", 1, 3));
        for (int i = 1; i <= applies; i++) {
            other.finish(other.apply(Topologies.spec("a b c", 1, 3).setSettings("given up " + i)));
        }
        ClusterState view = other.judge.latest();
        return view.toBuilder().setVersion(view.getVersion() + 1_000).build();
    }

    private static void returnWith(Sim sim, ClusterState view) {
        sim.settle();
        sim.machine("c").crash();
        sim.machine("c").volume.cache("host").install(view);
        sim.machine("c").boot();
        sim.await("the view to be taken up", () -> sim.judge.latest().getVersion() >= view.getVersion());
        sim.settle();
    }

    @Test
    void itGrowsFromOneMemberToFiveWithItsHosts() {
        Sim sim = Sim.of(8, Topologies.spec("a", 1, 3));
        sim.finish(sim.apply(Topologies.spec("a b c d e", 1, 3)));
        sim.settle();
        assertThat(sim.cluster().nodes(Tier.CONTROL)).extracting(Node::getHost).containsOnly("a", "b", "c", "d", "e");
    }

    @Test
    void allHostsOfAStoppedClusterGetOtherAddresses() {
        Sim sim = Sim.of(9, Topologies.spec("a b c", 1, 3));
        sim.machines.forEach(Machine::crash);
        sim.machines.forEach(machine -> machine.address = machine.name + ".elsewhere");
        sim.contact = new Contact(
                List.of(),
                sim.machines.stream().collect(Collectors.toMap(machine -> machine.name, machine -> machine.address)));
        sim.machines.forEach(Machine::boot);
        sim.settle();
        assertThat(sim.judge.latest().getHostsList())
                .allMatch(host -> host.getAddress().endsWith(".elsewhere"));
    }

    @Test
    void aHostThatIsAwayForAWhileIsNotLockedOutByANewLinkKey() {
        Sim sim = Sim.of(10, Topologies.spec("a b c", 1, 3));
        sim.machine("c").crash();
        sim.world.after(10 * SECONDS, sim.machine("c")::boot);
        ByteString secret = Keys.draw(sim.world.random);
        sim.finish(sim.admin(admin -> admin.rotate(KeyKind.LINK, secret).thenCompose(_ -> admin.retire(KeyKind.LINK))));
        sim.settle();
    }

    @Test
    void theFormatRisesOnlyOnceEveryNodeKnowsIt() {
        Sim sim = Sim.of(11, Topologies.spec("a b c", 1, 3));
        sim.newestFormat = Sim.FORMAT + 1;
        for (Node node : sim.cluster().nodes(other -> other.getTier() != Tier.CONTROL)) {
            assertThat(sim.judge.latest().getFormat()).isEqualTo(Sim.FORMAT);
            sim.restart(Cluster.name(node));
            sim.world.runFor(5 * SECONDS);
        }
        sim.await("the new format", () -> sim.store.group(0).data.format == Sim.FORMAT + 1);

        sim.newestFormat = Sim.FORMAT;
        sim.restart("store-0");
        sim.world.runFor(5 * SECONDS);
        assertThat(sim.program(sim.node("store-0"))).isEmpty();
    }

    @Test
    void aSpareThatRunsAndAHostsAgentHoldTheFormatBackToo() {
        var spec = Topologies.spec("a b c", 1, 3);
        Topologies.size(spec, Tier.GATEWAY).setSpare(1);
        Sim sim = Sim.of(11, spec);
        sim.restart("gateway-1");
        sim.world.runFor(5 * SECONDS);

        sim.newestFormat = Sim.FORMAT + 1;
        for (Node node : sim.cluster().nodes(other -> other.getTier() != Tier.CONTROL && !other.getSpare())) {
            sim.restart(Cluster.name(node));
            sim.world.runFor(5 * SECONDS);
        }
        assertThat(sim.judge.latest().getFormat()).isEqualTo(Sim.FORMAT);

        sim.machine("b").staysOnTheOldRelease = true;
        sim.kill("gateway-1");
        sim.world.runFor(10 * SECONDS);
        assertThat(sim.judge.latest().getFormat()).isEqualTo(Sim.FORMAT);

        sim.machine("b").staysOnTheOldRelease = false;
        sim.await("the new format", () -> sim.judge.latest().getFormat() == Sim.FORMAT + 1);
    }

    @Test
    void aLostMajorityIsRecoveredUnderANewIdentityAndALateHostIsTakenIn() {
        Sim sim = Sim.of(12, Topologies.spec("a b c", 2, 3));
        ClusterState before = sim.judge.latest();
        assertThatThrownBy(() -> sim.finish(sim.recover("a"))).hasMessageContaining("needs no recovery");
        sim.machine("b").crash();
        sim.machine("c").crash();
        sim.finish(sim.recover("a"));
        sim.await("a new identity", () -> !sim.judge.latest().getIdentity().equals(before.getIdentity()));

        for (String late : List.of("b", "c")) {
            returnWithKeyOf(sim, late, "a");
            sim.finish(sim.recover(late));
        }
        sim.settle();
        ClusterState after = sim.judge.latest();
        assertThat(after.getIdentity().getCluster())
                .isEqualTo(before.getIdentity().getCluster());
        assertThat(after.getSlotsList()).isEqualTo(before.getSlotsList());
        assertThat(Keys.accepted(after.getTokenKeys()))
                .hasSize(1)
                .doesNotContainAnyElementsOf(before.getTokenKeys().getKeysList());
        assertThat(sim.cluster().nodes(Tier.CONTROL)).hasSize(3);
    }

    @Test
    void nodesAndLateHostsFollowARecoveryThatReplacesAnotherOnesCharter() {
        Sim sim = Sim.of(17, Topologies.spec("a b c", 1, 3));
        sim.machines.forEach(Machine::crash);
        ClusterState first =
                Charters.recover(sim.machine("a").view(), Set.of("b"), ClusterState::getSpec, sim.world.random);
        sim.machine("a").volume.cache("host").install(first);
        sim.machine("a").boot();

        Identity second = sim.finish(sim.recover("a")).getIdentity();
        sim.await("the new identity", () -> sim.judge.latest().getIdentity().equals(second));
        sim.await("host a's replica", () -> sim.program(sim.node("store-0")).isPresent());

        for (String late : List.of("b", "c")) {
            returnWithKeyOf(sim, late, "a");
            sim.finish(sim.recover(late));
        }
        sim.settle();
        assertThat(sim.machines).allMatch(host -> host.view().getIdentity().equals(second));
    }

    @Test
    void aHostThatReturnsWithALaterViewJoinsTheRecoveredCluster() {
        Sim sim = recoveredWithout(Topologies.spec("a b c", 1, 3).setSettings("later"));

        sim.finish(sim.recover("a"));

        assertThat(sim.machine("a").view().getIdentity())
                .isEqualTo(sim.machine("c").view().getIdentity());
    }

    @Test
    void oneThatKnowsOfALaterChangeToTheStoreFoundsNoSecondCluster() {
        Spec.Builder moved = Topologies.spec("a b c", 1, 3);
        moved.getHostsBuilder(2).clearTiers().addAllTiers(Cluster.STATELESS_TIERS);
        Sim sim = recoveredWithout(moved);
        ClusterState before = sim.machine("a").view();

        assertThatThrownBy(() -> sim.finish(sim.recover("a"))).hasMessageContaining("have recovered already");
        assertThat(sim.machine("a").view().getIdentity()).isEqualTo(before.getIdentity());
    }

    @Test
    void norDoesOneWhoseViewHasDroppedTheRecoveredHosts() {
        Sim sim = recoveredWithout(Topologies.spec("a b", 1, 3));

        assertThatThrownBy(() -> sim.finish(sim.recover("a"))).hasMessageContaining("have recovered already");
    }

    @Test
    void norDoesOneThatHasMissedTwoRecoveries() {
        Sim sim = recoveredWithout(Topologies.spec("a b c", 1, 3).setSettings("later"));
        Machine c = sim.machine("c");
        ClusterState second = Charters.recover(c.view(), Set.of("c"), ClusterState::getSpec, sim.world.random);
        c.crash();
        c.volume.cache("host").install(second);
        c.boot();
        sim.machine("a").linkKey = Keys.current(second.getLinkKeys()).getSecret();

        assertThatThrownBy(() -> sim.finish(sim.recover("a"))).hasMessageContaining("have recovered already");
    }

    @Test
    void aRecoveryEndsEveryLinkKeyThatTheLostHostsMayHaveRetired() {
        Sim sim = recoveredWithout(Topologies.spec("a b c", 1, 3).setSettings("later"));

        assertThat(Keys.accepted(sim.machine("c").view().getLinkKeys()))
                .hasSize(1)
                .doesNotContainAnyElementsOf(
                        sim.machine("a").view().getLinkKeys().getKeysList());
    }

    private static void returnWithKeyOf(Sim sim, String host, String recovered) {
        sim.machine(host).linkKey =
                Keys.current(sim.machine(recovered).view().getLinkKeys()).getSecret();
        sim.machine(host).boot();
    }

    /** Host c misses the change, and recovers alone. Then host a returns. */
    private static Sim recoveredWithout(Spec.Builder change) {
        Sim sim = Sim.of(13, Topologies.spec("a b c", 1, 3));
        sim.machine("c").crash();
        sim.world.runFor(5 * SECONDS);
        sim.finish(sim.apply(change));
        sim.machine("a").crash();
        sim.machine("b").crash();
        sim.judge.follow(sim.judge.latest().getIdentity());
        sim.machine("c").boot();
        sim.finish(sim.recover("c"));
        sim.world.runFor(10 * SECONDS);
        returnWithKeyOf(sim, "a", "c");
        return sim;
    }
}
