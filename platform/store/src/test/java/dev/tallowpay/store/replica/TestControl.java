package dev.tallowpay.store.replica;

import dev.tallowpay.control.node.StoreReplica;
import dev.tallowpay.control.wire.Confirmation;
import dev.tallowpay.control.wire.LeaderReport;
import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.raft.Position;
import java.util.List;

/** Stands in for the control group. Unless told to keep marks it has none, as if it had gone back with the store. */
final class TestControl {
    volatile boolean answers = true;
    volatile boolean markFromDisk;
    volatile boolean keepsMarks;
    volatile LogPosition mark = LogPosition.getDefaultInstance();
    volatile List<Integer> liveGroups = List.of();
    volatile List<Integer> unusedGroups = List.of();

    /** One heartbeat, on the replica's loop. */
    void hear(StoreReplica replica) {
        LeaderReport leader = replica.report().getLeader();
        if (answers && leader.getDoubt() != 0) {
            replica.confirm(confirmation(leader.getDoubt()));
        } else if (answers && keepsMarks && leader.hasMark()) {
            keep(leader.getMark());
        }
    }

    /** A deposed leader may report after its heir. */
    private synchronized void keep(LogPosition reported) {
        if (new Position(reported.getIndex(), reported.getTerm())
                .covers(new Position(mark.getIndex(), mark.getTerm()))) {
            mark = reported;
        }
    }

    Confirmation confirmation(long doubt) {
        return Confirmation.newBuilder()
                .setDoubt(doubt)
                .setMark(mark)
                .setMarkFromDisk(markFromDisk)
                .addAllLiveGroups(liveGroups)
                .addAllUnusedGroups(unusedGroups)
                .build();
    }
}
