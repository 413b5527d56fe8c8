package dev.tallowpay.raft.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.wire.Message;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A founder is cut off before it stores an entry. It never lost a disk, but its disk is that of a replica that did. */
class LateFounderTest {
    private final Group group = new Group(1, 0, Layout.SHARD);
    private final Machine second = group.machine(1);
    private final Machine late = group.machine(2);

    private void cutOffAt(Message.KindCase kind) {
        group.network().setDelayMillis(5);
        group.eavesdrop(letter -> {
            if (letter.message().getKindCase() == kind) {
                group.network().isolate(late.self());
            }
        });
        group.world().runFor(1_000);
        late.crash();
        assertThat(group.leaders()).isNotEmpty();
        assertThat(stored()).isZero();
        group.eavesdrop(_ -> {});
        group.network().heal();
    }

    /** It has the first of the log, and no more, when all crash. */
    private void crashWhileItCatchesUp() {
        late.start();
        for (int millis = 0; millis < 3_000 && stored() == 0; millis++) {
            group.world().runFor(1);
        }
        assertThat(stored()).isPositive();
        late.setDiskFull(true);
        group.machines().forEach(Machine::crash);
        late.setDiskFull(false);
    }

    @Test
    void itCatchesUpFromTheOtherTwo() {
        cutOffAt(Message.KindCase.APPEND);
        crashWhileItCatchesUp();

        restartAndTakeWrites();
    }

    @ParameterizedTest
    @EnumSource(names = {"CANVASS", "APPEND"})
    void oneEmptiedDiskDoesNotStopTheGroupWhileItCatchesUp(Message.KindCase cut) {
        cutOffAt(cut);
        crashWhileItCatchesUp();
        second.wipe();

        restartAndTakeWrites();
    }

    @Test
    void norBeforeItHasBegunTo() {
        cutOffAt(Message.KindCase.APPEND);
        group.machines().forEach(Machine::crash);
        // No leader has served, so the cluster still counts the group as founding.
        second.replaceDisk(Image.empty(true));

        restartAndTakeWrites();
    }

    @Test
    void theGroupBeginsWithoutItOnlyIfItIsDeclaredLost() {
        cutOffAt(Message.KindCase.APPEND);
        group.world().runFor(3_000);
        assertThat(group.judge().lastAcknowledgedWrite()).isZero();

        for (Machine survivor : group.machines().subList(0, 2)) {
            Objects.requireNonNull(survivor.server()).raft().declareLost(Set.of(late.self()));
        }
        group.world().runFor(1_000);
        assertThat(group.judge().lastAcknowledgedWrite()).isPositive();
    }

    @Test
    void aGroupThatHasBegunNeedsNoCommandToGoOnWithoutAFounder() {
        group.setClientsActive(false);
        group.world().runFor(1_000);
        group.machine(group.leaders().getFirst()).crash();
        group.world().runFor(2_000);

        group.setClientsActive(true);
        assertThat(group.longestOutageMillis(1_000)).isLessThan(500);
    }

    private void restartAndTakeWrites() {
        group.machines().forEach(Machine::start);
        group.world().runFor(3_000);
        assertThat(group.longestOutageMillis(1_000)).isLessThan(500);
        group.settle();
    }

    private long stored() {
        return late.image().log().last().index();
    }
}
