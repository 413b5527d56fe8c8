package dev.tallowpay.control.state;

import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.ClusterStateOrBuilder;
import dev.tallowpay.control.wire.Command;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.raft.Position;
import java.util.List;

/** Applies the control group's log. The result depends on nothing but the state and the command. */
public final class StateMachine {
    private StateMachine() {}

    /** A command that was worked out from another version does nothing. So a cluster is founded once. */
    public static ClusterState apply(ClusterState state, Command command) {
        if (command.getExpectedVersion() != state.getVersion()) {
            return state;
        }
        ClusterState.Builder next = (command.hasNext() ? command.getNext() : state).toBuilder();
        for (Group group : next.getGroupsList()) {
            for (var marks : List.of(state.getMarksMap(), command.getMarksMap())) {
                LogPosition mark = marks.get(group.getId());
                if (mark != null && isAhead(mark, markOf(next, group.getId()))) {
                    next.putMarks(group.getId(), mark);
                }
            }
        }
        return next.build();
    }

    public static LogPosition markOf(ClusterStateOrBuilder state, int group) {
        return state.getMarksOrDefault(group, LogPosition.getDefaultInstance());
    }

    public static boolean isAhead(LogPosition one, LogPosition other) {
        return !position(other).covers(position(one));
    }

    public static Position position(LogPosition position) {
        return new Position(position.getIndex(), position.getTerm());
    }
}
