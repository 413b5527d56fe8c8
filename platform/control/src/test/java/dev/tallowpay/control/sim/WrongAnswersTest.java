package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.plan.Charters;
import dev.tallowpay.control.plan.Topologies;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Identity;
import dev.tallowpay.control.wire.Key;
import dev.tallowpay.control.wire.KeyKind;
import dev.tallowpay.control.wire.Spec;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The cases in which a cluster whose hosts each keep a map and the keys gives a wrong answer. */
final class WrongAnswersTest {
    private static ByteString tokenKey(ClusterState view) {
        return Keys.current(view.getTokenKeys()).getSecret();
    }

    private static void rotateAndRetire(Sim sim, String host) {
        ByteString secret = Keys.draw(sim.world.random);
        sim.finish(sim.command(sim.machine(host), terminal -> terminal.admin().rotate(KeyKind.TOKEN, secret)));
        sim.finish(sim.command(sim.machine(host), terminal -> terminal.admin().retire(KeyKind.TOKEN)));
    }

    @Test
    void newMachinesFromCopiesMadeBeforeTheFirstStartBeginNothing() {
        Sim sim = Sim.of(1, Topologies.spec("a b c", 1, 3));
        for (Machine machine : sim.machines) {
            machine.crash();
            machine.volume = new Volume();
            machine.boot();
        }
        sim.world.runFor(60 * SECONDS);
        assertThat(sim.machines).allMatch(machine -> machine.running().isEmpty());
    }

    /** Machines that go back with their memory never ask. */
    @Test
    void aLeaderWithoutDoubtIsToldItsGroupsMark() {
        Sim sim = Sim.of(1, Topologies.spec("a b c", 2, 3));
        sim.world.runFor(5 * SECONDS);
        for (GroupModel group : List.of(sim.store.group(0), sim.store.group(1))) {
            assertThat(group.markHeardUnasked.getIndex()).isPositive();
            assertThat(group.data.holds(group.markHeardUnasked)).isTrue();
        }
    }

    @Test
    void copiesMadeDuringTheFoundingBeginAnotherClusterWithAnotherTokenKey() {
        Spec spec = Topologies.spec("a b c", 1, 3).build();
        Sim original = new Sim(2);
        ClusterState charter = Charters.found(spec, original.linkKey(), Sim.FORMAT, original.world.random);
        Sim copy = new Sim(3);
        for (Sim sim : List.of(original, copy)) {
            sim.boot(spec);
            for (Machine machine : sim.machines) {
                machine.crash();
                machine.volume.cache("host").install(charter);
                machine.linkKey = Keys.current(charter.getLinkKeys()).getSecret();
                machine.boot();
            }
            sim.settle();
        }
        assertThat(Views.sameCluster(
                        copy.judge.latest().getIdentity(),
                        original.judge.latest().getIdentity()))
                .isFalse();
        assertThat(tokenKey(copy.judge.latest())).isNotEqualTo(tokenKey(original.judge.latest()));
    }

    @Test
    void aRecoveryOnAFalseWordMakesAnotherClusterThatTheFirstNeverJoins() {
        Sim sim = Sim.of(4, Topologies.spec("a b c", 1, 3));
        Identity first = sim.judge.latest().getIdentity();
        Machine cutOff = sim.machine("c");
        cutOff.side = 1;
        sim.world.runFor(5 * SECONDS);
        rotateAndRetire(sim, "a");
        sim.judge.follow(first);
        sim.finish(sim.recover("c"));
        sim.world.runFor(10 * SECONDS);
        assertThatThrownBy(() -> sim.finish(
                        sim.command(cutOff, terminal -> terminal.admin().replace(List.of("store-0"), "c", false))))
                .hasMessageContaining("cannot go on without");

        cutOff.side = 0;
        assertThatThrownBy(() -> sim.finish(sim.recover("c"))).isInstanceOf(RefusedException.class);
        sim.world.runFor(30 * SECONDS);
        assertThat(sim.machine("a").view().getIdentity()).isEqualTo(first);
        assertThat(sim.machine("b").view().getIdentity()).isEqualTo(first);
        assertThat(Views.sameCluster(cutOff.view().getIdentity(), first)).isFalse();
        assertThat(cutOff.programs())
                .allMatch(program ->
                        program.cache.view().getIdentity().equals(cutOff.view().getIdentity()));
        assertThat(sim.machine("a").view().getTokenKeys().getKeysList())
                .extracting(Key::getSha256)
                .doesNotContain(Keys.current(cutOff.view().getTokenKeys()).getSha256());
    }

    @Test
    void theStoreRefusesAWaitingKeyThatACutOffGatewayStillAccepts() {
        Sim sim = Sim.of(5, Topologies.spec("a b c", 2, 3));
        Program gateway = sim.program(sim.node("gateway-0")).orElseThrow();
        String elsewhere = gateway.machine.name.equals("a") ? "b" : "a";
        ByteString waiting = Keys.draw(sim.world.random);
        sim.faultsUntil = Long.MAX_VALUE;
        sim.onStep = (_, command) ->
                gateway.machine.side = command.getReason().equals("token key 2 is in use") ? 1 : gateway.machine.side;
        sim.finish(sim.command(
                sim.machine(elsewhere),
                terminal -> terminal.admin()
                        .rotate(KeyKind.TOKEN, waiting)
                        .thenCompose(_ -> terminal.admin().retire(KeyKind.TOKEN))));
        rotateAndRetire(sim, elsewhere);

        Key stale = Keys.accepted(gateway.cache.view().getTokenKeys()).getLast();
        assertThat(stale.getSecret()).isEqualTo(waiting);
        assertThat(sim.store.groups()).allMatch(group -> group.data.tokenFloor > stale.getVersion());
        assertThatThrownBy(() -> sim.finish(sim.command(
                        sim.machine(elsewhere), terminal -> terminal.admin().rotate(KeyKind.TOKEN, waiting))))
                .hasMessageContaining("used before");
    }

    @Test
    void aRecoveryFromAnotherThatNeverBeganNumbersItsKeyAboveThatOnes() {
        Sim sim = Sim.of(10, Topologies.spec("a", 1, 3));
        ClusterState first = Charters.recover(sim.judge.latest(), Set.of("a"), ClusterState::getSpec, sim.world.random);
        ClusterState second = Charters.recover(first, Set.of("a"), ClusterState::getSpec, sim.world.random);

        assertThat(second.getTokenKeys().getFloor())
                .isGreaterThan(first.getTokenKeys().getFloor());
    }

    @Test
    void aRetirementDoesNotEndWhileAGroupIsDown() {
        Sim sim = Sim.of(6, Topologies.spec("a b c", 2, 3));
        ByteString secret = Keys.draw(sim.world.random);
        sim.finish(sim.admin(admin -> admin.rotate(KeyKind.TOKEN, secret)));
        List.of("store-3", "store-4").forEach(sim::kill);
        CompletableFuture<ClusterState> retirement = sim.admin(admin -> admin.retire(KeyKind.TOKEN));
        sim.world.runFor(30 * SECONDS);
        assertThat(retirement).isNotDone();
        sim.machines.forEach(Machine::startAll);
        sim.finish(retirement);
    }

    @Test
    void aGroupThatHasGoneBackAndOpenedTheSameTermsAgainLacksItsMark() {
        Sim sim = Sim.of(9, Topologies.spec("a b c", 1, 3));
        GroupModel group = sim.store.group(0);
        GroupData old = group.data.copy();
        List<String> replicas = List.of("store-0", "store-1", "store-2");
        replicas.forEach(sim::restart);
        sim.world.runFor(5 * SECONDS);

        old.openTerm(1);
        old.index += 1_000;
        group.exchangeData(old);
        replicas.forEach(sim::restart);
        sim.world.runFor(5 * SECONDS);
        assertThat(group.lacksHistory()).isTrue();
    }

    @Test
    void aTwinOfARunningHostIsRefusedAndStartsNothing() {
        Sim sim = Sim.of(7, Topologies.spec("a b c", 1, 3));
        Machine twin = new Machine(sim, "a", "twin.example");
        twin.volume = sim.machine("a").volume.copy();
        twin.boot();
        sim.world.runFor(30 * SECONDS);
        assertThat(twin.running()).isEmpty();
        assertThat(twin.agent().refusal()).contains("host a is at a.example");
        assertThat(sim.cluster().host("a").orElseThrow().getAddress()).isEqualTo("a.example");
    }

    @Test
    void aBackupsCopyOfTheStateHasNoKeyForATwinToReplace() {
        ClusterState state = Sim.of(8, Topologies.spec("a", 1, 3)).judge.latest();
        String saved = Keys.without(state).toString();
        assertThat(state.toString()).contains(tokenKey(state).toStringUtf8());
        assertThat(saved)
                .doesNotContain(
                        tokenKey(state).toStringUtf8(),
                        Keys.current(state.getLinkKeys()).getSecret().toStringUtf8());
    }

    @Test
    void anIssuersRemovalDoesNotEndUntilMostOfEachGroupHaveHeardOfIt() {
        Spec.Builder spec = Topologies.spec("a b c d e", 1, 3);
        Sim sim = Sim.of(11, spec);
        List<Machine> cutOff = List.of(sim.machine("a"), sim.machine("b"));
        sim.faultsUntil = Long.MAX_VALUE;
        cutOff.forEach(machine -> machine.side = 1);
        sim.world.runFor(5 * SECONDS);

        CompletableFuture<ClusterState> removal = sim.command(
                sim.machine("c"),
                terminal -> terminal.admin().apply(spec.setIssuerRemovals(1).build()));
        sim.world.runFor(30 * SECONDS);
        assertThat(removal).isNotDone();

        cutOff.forEach(machine -> machine.side = 0);
        sim.finish(removal);
    }

    @Test
    void aRemovalWaitsForNoMinorityAndALaterChangeForNoGroup() {
        Spec.Builder spec = Topologies.spec("a b c", 1, 3);
        Sim sim = Sim.of(12, spec);
        sim.kill("store-0");
        sim.finish(sim.apply(spec.setIssuerRemovals(1)));
        sim.kill("store-1");

        assertThat(sim.finish(sim.apply(spec.setSettings("later"))).getApplying())
                .isFalse();
    }

    @Test
    void aRecoveryKeepsTheIssuersOnlyIfNoRemovalCanHaveEndedWithoutTheSurvivors() {
        Sim sim = Sim.of(13, Topologies.spec("a b c d e", 1, 3).putNodeSettings("issuer.0", "login"));
        Function<Set<String>, Spec> recovered = survivors -> Charters.recover(
                        sim.judge.latest(),
                        survivors,
                        view -> view.getSpec().toBuilder().clearNodeSettings().build(),
                        sim.world.random)
                .getSpec();

        assertThat(recovered.apply(Set.of("a", "b")).getNodeSettingsMap()).containsKey("issuer.0");
        assertThat(recovered.apply(Set.of("a", "d")).getNodeSettingsMap()).isEmpty();
    }
}
