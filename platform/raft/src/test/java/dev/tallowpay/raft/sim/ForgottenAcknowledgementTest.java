package dev.tallowpay.raft.sim;

import static dev.tallowpay.raft.sim.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One old disk of five, and a paused leader that still counts what it acknowledged. Three of the other four report. */
class ForgottenAcknowledgementTest {
    @Test
    void noWriteIsLost() {
        assertThat(failureOf(0)).isEmpty();
    }

    @Test
    void withoutTheBarrierOneIs(@TempDir Path scratch) throws Exception {
        Mutant mutant = new Mutant("no barrier", "Rejoin", "barrier.advance(answering, this::suffice)", "true");
        Seeds.mustFind(mutant, ForgottenAcknowledgementTest.class, 1, scratch);
    }

    static String failureOf(long seed) {
        Group group = Group.running(seed, Layout.listed(5));
        group.judge().awaitDamage();
        Network network = group.network();
        Machine forgetful = group.machine(1);
        Machine late = group.machine(2);
        Image old = forgetful.image();

        // The next writes are on the disks of the leader and of the forgetful one, and in the late one's memory.
        late.setDiskFull(true);
        for (int cutOff : List.of(3, 4)) {
            network.cut(0, cutOff);
            network.cut(cutOff, 0);
            network.cut(cutOff, late.self());
        }
        group.world().runFor(200);
        group.machine(0).freeze(4_000 * MILLIS);
        network.cut(forgetful.self(), 0);
        forgetful.replaceDisk(old);
        forgetful.start();
        for (int millis = 0;
                millis < 3_000
                        && !Objects.requireNonNull(forgetful.server()).raft().admitted();
                millis++) {
            group.world().runFor(1);
        }
        network.cut(forgetful.self(), late.self());
        network.cut(0, forgetful.self());
        late.setDiskFull(false);
        try {
            group.world().runFor(3_000);
            network.heal();
            group.world().runFor(3_000);
            group.settle();
            return "";
        } catch (AssertionError e) {
            return e.toString();
        }
    }
}
