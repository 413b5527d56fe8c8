package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Batch;

/** The simulated state machine: a running hash of every command that took effect. */
record AppState(Position position, long timeMicros, long hash) {
    static final AppState EMPTY = new AppState(Position.ORIGIN, 0, 0);

    AppState apply(long term, Batch batch) {
        long next = hash;
        for (int i = 0; i < batch.getCommandsCount(); i++) {
            if (Fence.inTime(batch, i)) {
                next = next * 1_000_003 + Long.parseLong(batch.getCommands(i).toStringUtf8());
            }
        }
        return new AppState(
                new Position(position.index() + 1, term), Math.max(timeMicros, batch.getLogTimeMicros()), next);
    }
}
