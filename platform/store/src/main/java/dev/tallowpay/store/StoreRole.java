package dev.tallowpay.store;

import dev.tallowpay.files.FolderLock;
import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.log.CorruptLogException;
import dev.tallowpay.raft.log.FileLog;
import dev.tallowpay.raft.log.LocalizedSegments;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.store.folder.DamagedFolderException;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.ForeignFolderException;
import dev.tallowpay.store.folder.Seat;
import dev.tallowpay.store.replica.Bystander;
import dev.tallowpay.store.replica.PendingStart;
import dev.tallowpay.store.replica.Replica;
import dev.tallowpay.store.state.OtherShardException;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.store.state.StateMachine;
import java.io.IOException;
import java.lang.System.Logger.Level;

/** Starts a store node: one replica of one shard, with its state in RocksDB. */
public final class StoreRole {
    private static final System.Logger LOG = System.getLogger(StoreRole.class.getName());

    private StoreRole() {}

    /**
     * Call on the loop. A folder that is another's is refused, and one that is damaged is rebuilt. A disk that
     * fails is waited for. Throws if the folder is in use, or may not be written.
     */
    public static Role start(Node node, long cluster, StoreSettings settings) {
        DataFolder folder =
                new DataFolder(settings.dataDir(), Seat.of(cluster, node.self().index()));
        return PendingStart.of(node.loop(), () -> start(node, folder, settings));
    }

    /** A replica keeps the lock until its process ends. */
    private static Role start(Node node, DataFolder folder, StoreSettings settings) throws IOException {
        Folders.create(folder.dir());
        try {
            FolderLock lock = lock(folder);
            try {
                return openOrRebuild(node, folder, settings);
            } catch (IOException e) {
                lock.close();
                throw e;
            }
        } catch (IOException e) {
            if (e instanceof ForeignFolderException || e.getCause() instanceof OtherShardException) {
                return Bystander.start(node, folder.seat(), String.valueOf(e.getMessage()));
            }
            throw e;
        }
    }

    /** RocksDB's own lock is not held while the state is damaged, or its disk is full. */
    private static FolderLock lock(DataFolder folder) throws IOException {
        try {
            return FolderLock.take(folder.dir());
        } catch (IOException e) {
            // That it is another's says more than that it is in use.
            folder.check();
            throw e;
        }
    }

    private static Role openOrRebuild(Node node, DataFolder folder, StoreSettings settings) throws IOException {
        try {
            folder.takeBack();
            return open(node, folder, settings);
        } catch (CorruptLogException | DamagedFolderException e) {
            LOG.log(
                    Level.ERROR,
                    "Rebuilding from the peers, and keeping the old data in {0} until then: {1}",
                    folder.damaged(),
                    e.getMessage());
            folder.setAside();
            return open(node, folder, settings);
        }
    }

    private static Role open(Node node, DataFolder folder, StoreSettings settings) throws IOException {
        folder.check();
        DeferredRegistry metrics = new DeferredRegistry();
        StateMachine state = RocksStateMachine.unopened(
                folder.state(), folder.seat().shard(), node.roster().slots().foundingShards(), metrics);
        openUnlessDamaged(state);
        try {
            LocalizedSegments.adopt(folder.log());
            Role replica = Replica.start(node, folder, settings, state, FileLog.SEGMENT_BYTES);
            metrics.moveTo(node.metrics());
            return replica;
        } catch (IOException e) {
            state.close();
            throw e;
        }
    }

    /** The log and the vote are sound without the state, which the replica then gets from a peer. */
    private static void openUnlessDamaged(StateMachine state) throws IOException {
        try {
            state.reopen();
        } catch (IOException e) {
            if (!StateFiles.isDamage(e)) {
                throw e;
            }
            LOG.log(Level.ERROR, "The state is damaged, and does not open: {0}", e.getMessage());
        }
    }
}
