package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Storage;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.store.folder.ForeignFolderException;
import dev.tallowpay.store.state.StateMachine;
import java.util.List;

/** The check that a state was made from a log, which in the folders of earlier releases no label shows. */
final class LogAndState {
    private LogAndState() {}

    /** A state has the log time of its last command. A log that does not reach the state is dropped anyway. */
    static void requireMatch(Storage log, StateMachine state) throws ForeignFolderException {
        long index = state.appliedIndex();
        if (!state.isOpen() || !log.contains(new Position(index, state.appliedTerm()))) {
            return;
        }
        List<Long> changes = log.changes();
        while (index > log.base().index() && (log.termAt(index) != log.termAt(index - 1) || changes.contains(index))) {
            index--;
        }
        if (index > log.base().index()) {
            long micros = Fence.open(log.read(index, index, 1).getFirst().getPayload())
                    .getLogTimeMicros();
            if (micros / 1_000 != state.appliedTimeMillis()) {
                throw new ForeignFolderException("its state was not made from the log beside it");
            }
        }
    }
}
