package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.wire.Lineage;

/** A copy of a machine's disk. */
record Image(MemoryLog log, AppState state, Lineage lineage, boolean mayBegin) {
    static Image empty(boolean mayBegin) {
        return new Image(new MemoryLog(), AppState.EMPTY, Lineage.getDefaultInstance(), mayBegin);
    }

    Image withStateOf(Image other) {
        return new Image(log, other.state, other.lineage, mayBegin);
    }
}
