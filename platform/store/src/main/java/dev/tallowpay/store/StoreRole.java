package dev.tallowpay.store;

import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.log.FileLog;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.store.replica.Replica;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Starts a store node: one replica of one shard, with its state in RocksDB. */
public final class StoreRole {
    private StoreRole() {}

    /** Call on the loop. Throws if the data folder is in use, damaged, or another shard's. */
    public static Role start(Node node, StoreSettings settings) {
        try {
            Folders.create(settings.dataDir());
            // First, because RocksDB's lock is what keeps a second process out of the folder.
            StateMachine state = RocksStateMachine.open(
                    settings.dataDir().resolve("state"),
                    node.self().index() / Roster.REPLICAS,
                    node.roster().shards(),
                    node.metrics());
            return Replica.start(node, settings, state, FileLog.SEGMENT_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }
}
