package dev.tallowpay.store.replica;

import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.store.format.FormatGate;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.state.StateMachine;
import java.util.ArrayList;
import java.util.List;

/** What a committed entry does to a state machine. */
final class Entries {
    private Entries() {}

    /** {@code batch} is the entry's opened payload. Answers only the commands that were in time. */
    static List<byte[]> apply(
            StateMachine state, Custody custody, long index, Entry entry, Batch batch, boolean answer) {
        List<byte[]> commands = new ArrayList<>(batch.getCommandsCount());
        // The entry that raises the format has a command without a deadline, which is not for this build.
        for (int i = 0; i < batch.getDeadlineMicrosCount(); i++) {
            if (Fence.inTime(batch, i)) {
                commands.add(batch.getCommands(i).toByteArray());
            }
        }
        FormatGate.requireKnown(KnownCommands.OF_THIS_BUILD, index, batch, commands);
        state.enterFormat(batch.getFormat());
        // Format 1 opened each term with an empty entry.
        if (entry.getPayload().isEmpty() || (batch.getNonce() != 0 && custody.beganInFormat1())) {
            state.beganInFormat1();
        }
        long time = Math.max(batch.getLogTimeMicros() / 1_000, state.appliedTimeMillis());
        return state.apply(index, entry.getTerm(), time, commands, answer);
    }
}
