package dev.tallowpay.raft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.Obstacle;
import dev.tallowpay.raft.Raft;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A founder dies before it stores an entry, and again before it has caught up. It never lost a disk, but its disk is that
 * of a replica that did.
 */
class LateFounderTest {
    private final Group group = new Group(1, 0, Layout.SHARD);
    private final Machine second = group.machine(1);
    private final Machine late = group.machine(2);

    LateFounderTest() {
        group.network().setDelayMillis(5);
        group.eavesdrop(letter -> {
            if (letter.message().hasAppend()) {
                group.network().isolate(late.self());
            }
        });
        group.world().runFor(1_000);
        late.crash();
        assertThat(group.judge().lastAcknowledgedWrite()).isPositive();
        assertThat(stored()).isZero();

        group.eavesdrop(_ -> {});
        group.network().heal();
        late.start();
        for (int millis = 0; millis < 3_000 && stored() == 0; millis++) {
            group.world().runFor(1);
        }
        assertThat(stored()).isPositive();
        assertThat(late.is(Raft.State.REJOINING)).isTrue();
        late.setDiskFull(true);
        group.machines().forEach(Machine::crash);
        late.setDiskFull(false);
    }

    @Test
    void itCatchesUpFromTheOtherTwo() {
        group.machines().forEach(Machine::start);

        group.world().runFor(3_000);
        group.settle();
    }

    /** Expected to fail its goal. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void oneEmptiedDiskStopsTheGroupUntilItIsPutBack() {
        Image whole = second.image();
        second.wipe();
        group.machines().forEach(Machine::start);

        group.world().runFor(10_000);
        assertThat(group.leaders()).isEmpty();
        assertThat(Objects.requireNonNull(late.server()).raft().obstacle()).contains(Obstacle.TWO_EMPTY);

        second.replaceDisk(whole);
        second.start();
        group.world().runFor(3_000);
        group.settle();
    }

    private long stored() {
        return late.image().log().last().index();
    }
}
