package dev.tallowpay.store.replica;

import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.state.StateMachine;

/** Lets a replica take data of formats that the store itself refuses. */
public interface Converter {
    Converter NONE = (state, _, _) -> state;

    /** Neither state machine is open yet. */
    StateMachine around(StateMachine state, DataFolder folder, ShardId id);
}
