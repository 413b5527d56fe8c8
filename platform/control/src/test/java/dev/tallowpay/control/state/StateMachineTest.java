package dev.tallowpay.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Command;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.LogPosition;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StateMachineTest {
    private static final ClusterState FIRST = ClusterState.newBuilder()
            .setVersion(2)
            .addGroups(Group.getDefaultInstance())
            .build();

    private static LogPosition at(long term, long index) {
        return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
    }

    private static ClusterState mark(ClusterState state, int group, LogPosition mark) {
        return StateMachine.apply(
                state,
                Command.newBuilder()
                        .setExpectedVersion(state.getVersion())
                        .putMarks(group, mark)
                        .build());
    }

    @Test
    void aSecondFoundingDoesNothing() {
        ClusterState founded = StateMachine.apply(
                ClusterState.getDefaultInstance(),
                Command.newBuilder().setNext(FIRST).build());
        assertThat(StateMachine.apply(
                        founded,
                        Command.newBuilder()
                                .setNext(FIRST.toBuilder().setFormat(9))
                                .build()))
                .isEqualTo(FIRST);
    }

    @Test
    void aMarkOnlyRisesAndOnlyForAGroupThatExists() {
        ClusterState state = mark(mark(mark(FIRST, 0, at(2, 10)), 0, at(1, 50)), 1, at(9, 9));
        ClusterState next =
                FIRST.toBuilder().setVersion(3).putMarks(0, at(2, 5)).build();
        assertThat(StateMachine.apply(
                                state,
                                Command.newBuilder()
                                        .setExpectedVersion(2)
                                        .setNext(next)
                                        .build())
                        .getMarksMap())
                .isEqualTo(Map.of(0, at(2, 10)));
    }

    @Test
    void theFoundingSlotsAreThoseOfTheStore() {
        for (int groups : List.of(1, 3, 7, 40)) {
            SlotTable table = SlotTable.founding(groups);
            for (int group = 0; group < groups; group++) {
                int own = group;
                assertThat(table.slotsOf(own).stream().toArray())
                        .isEqualTo(IntStream.range(0, SlotTable.SLOTS)
                                .filter(slot -> slot * groups / SlotTable.SLOTS == own)
                                .toArray());
            }
        }
    }
}
