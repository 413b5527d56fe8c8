package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.control.plan.Topologies;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the control group sends a store group that has restarted to the archive. */
final class WitnessTest {
    private static final List<String> STORE = List.of("store-0", "store-1", "store-2");

    private final Sim sim = Sim.of(1, Topologies.spec("a b c", 1, 3));

    @Test
    void notAfterAnElectionOrARollingRestart() {
        stopStore();
        for (String member : List.of("control-0", "control-1", "control-2")) {
            sim.kill(member);
            sim.world.runFor(10 * SECONDS);
            sim.restart(member);
            sim.world.runFor(10 * SECONDS);
        }

        assertThat(restartedStoreNeedsArchive()).isFalse();
    }

    @Test
    void norAfterAShortPause() {
        stopStore();
        sim.machines.forEach(machine -> machine.frozenUntil = sim.world.now() + 2 * SECONDS);

        assertThat(restartedStoreNeedsArchive()).isFalse();
    }

    @Test
    void butAfterAColdStart() {
        stopStore();
        sim.machines.forEach(Machine::crash);
        sim.machines.forEach(Machine::boot);

        assertThat(restartedStoreNeedsArchive()).isTrue();
    }

    @Test
    void andIfTheOnlyMemberThatRanThroughWasCutOff() {
        sim.world.runFor(5 * SECONDS);
        sim.machine("a").side = 1;
        sim.world.runFor(10 * SECONDS);
        stopStore();
        List.of("control-1", "control-2").forEach(sim::kill);
        sim.machine("a").side = 0;
        List.of("control-1", "control-2").forEach(sim::restart);

        assertThat(restartedStoreNeedsArchive()).isTrue();
    }

    private void stopStore() {
        sim.world.runFor(5 * SECONDS);
        STORE.forEach(sim::kill);
        sim.store.group(0).toldMarkFromDisk = false;
    }

    private boolean restartedStoreNeedsArchive() {
        sim.world.runFor(10 * SECONDS);
        STORE.forEach(sim::restart);
        sim.settle();
        return sim.store.group(0).toldMarkFromDisk;
    }
}
