package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.control.plan.Topologies;
import dev.tallowpay.control.wire.Node;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code replace} of one replica, while the others show signs of a second lost disk. */
class SecondLossTest {
    private final Sim sim = Sim.of(21, Topologies.spec("a b c", 1, 3));
    private final int lost = sim.node("store-0").getId();

    @BeforeEach
    void loseTheFirst() {
        sim.kill("store-0");
    }

    @Test
    void aSurvivorThatMayOnlyBeBehindStopsNothing() {
        sim.store.group(0).belowWatermark.add(1);
        replace(false);
    }

    @Test
    void writesThatNoSurvivorHasAreGivenUpOnlyOnTheOperatorsWord() {
        sim.store.group(0).belowWatermark.addAll(List.of(1, 2));
        assertThatThrownBy(() -> replace(false)).hasMessageContaining("may be on store-0 alone");
        replace(true);
    }

    @Test
    void soAreThoseThatAnOldDiskMayHaveHad() {
        sim.store.group(0).oldDisks.add(2);
        assertThatThrownBy(() -> replace(false)).hasMessageContaining("has an old disk");
        replace(true);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aSurvivorThatHasNotHeardTheWatermarkVouchesForNothing(boolean earlierWitness, boolean earlierUnaware) {
        GroupModel group = sim.store.group(0);
        group.belowWatermark.add(1);
        group.unaware.add(2);
        if (earlierWitness) {
            group.ofEarlierRelease.add(1);
        }
        if (earlierUnaware) {
            group.ofEarlierRelease.add(2);
        }
        restartSurvivors();

        assertThatThrownBy(() -> replace(false)).hasMessageContaining("may be on store-0 alone");
        replace(true);
    }

    @Test
    void theMarkShowsAWriteThatNoSurvivorHasHeardOf() {
        sim.store.group(0).unaware.addAll(List.of(1, 2));
        restartSurvivors();

        assertThatThrownBy(() -> replace(false)).hasMessageContaining("may be on store-0 alone");
    }

    @Test
    void afterAColdStartOneSurvivorWithEveryWriteIsEnough() {
        sim.store.group(0).belowWatermark.add(1);
        restartSurvivors();
        replace(false);
    }

    @Test
    void soundSurvivorsOfAnEarlierReleaseAreEnough() {
        sim.store.group(0).ofEarlierRelease.addAll(List.of(1, 2));
        restartSurvivors();
        replace(false);
    }

    /** The group could not go on, and would have fenced the only replica that is sure to have every write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatAnswersWithoutDataIsNoSurvivor(boolean acceptLoss) {
        Node emptied = sim.node("store-1");
        sim.kill("store-1");
        sim.machine(emptied.getHost()).volume.replicas.remove(emptied.getId());
        sim.restart("store-1");

        assertThatThrownBy(() -> replace(acceptLoss)).hasMessageContaining("too few other replicas have its data");

        sim.restart("store-0");
        sim.settle();
        assertThat(sim.node("store-0").getId()).isEqualTo(lost);
    }

    @Test
    void aRepeatedCommandLeavesASoundSuccessorAlone() {
        replace(false);
        Node successor = sim.node("store-0");

        replace(false);
        sim.finish(sim.admin(admin -> admin.replace(List.of("store-0"), successor.getHost(), false)));

        assertThat(sim.node("store-0")).isEqualTo(successor);
    }

    @Test
    void aSuccessorThatHasOnlyJustDiedIsReplaced() {
        replace(false);
        int successor = sim.node("store-0").getId();
        sim.kill("store-0");

        sim.finish(sim.admin(admin -> admin.replace(List.of("store-0"), "", false)));

        assertThat(sim.cluster().node(successor)).isEmpty();
    }

    @Test
    void theNewestDataServesAgainThoughItIsFromBeforeAReplace() {
        putBackAfterAReplace();

        replace(false);

        assertThat(sim.node("store-0").getSeat().getReplica()).isZero();
        sim.settle();
    }

    @Test
    void olderDataFromBeforeAReplaceServesOnlyOnTheOperatorsWord() {
        putBackAfterAReplace();
        sim.store
                .group(0)
                .belowWatermark
                .addAll(List.of(sim.node("store-0").getSeat().getReplica(), 1, 2));

        assertThatThrownBy(() -> replace(false)).hasMessageContaining("--accept-loss");
        replace(true);

        assertThat(sim.node("store-0").getSeat().getReplica()).isZero();
    }

    private void putBackAfterAReplace() {
        replace(false);
        sim.settle();
        sim.store.group(0).goBackTo(Set.of(0, 1, 2));
        List.of("store-0", "store-1", "store-2").forEach(sim::restart);
    }

    private void restartSurvivors() {
        List.of("store-1", "store-2").forEach(sim::kill);
        List.of("store-1", "store-2").forEach(sim::restart);
    }

    private void replace(boolean acceptLoss) {
        sim.world.runFor(5 * SECONDS);
        sim.finish(sim.admin(admin -> admin.replace(List.of("store-0"), "", acceptLoss)));
        assertThat(sim.cluster().node(lost)).isEmpty();
    }
}
