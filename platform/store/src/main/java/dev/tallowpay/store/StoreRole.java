package dev.tallowpay.store;

import dev.tallowpay.control.node.StoreReplica;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.files.FolderLock;
import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.log.CorruptLogException;
import dev.tallowpay.raft.log.FileLog;
import dev.tallowpay.raft.log.LocalizedSegments;
import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.archive.ArchiveTrial;
import dev.tallowpay.store.archive.MarkArchive;
import dev.tallowpay.store.archive.SegmentArchive;
import dev.tallowpay.store.backup.ArchivedTail;
import dev.tallowpay.store.folder.DamagedFolderException;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.ForeignFolderException;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.replica.Bystander;
import dev.tallowpay.store.replica.GroupView;
import dev.tallowpay.store.replica.PendingStart;
import dev.tallowpay.store.replica.Replica;
import dev.tallowpay.store.replica.StoreSettings;
import dev.tallowpay.store.state.OtherShardException;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateFiles;
import dev.tallowpay.store.state.StateMachine;
import dev.tallowpay.store.table.Failures;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Starts a store node: one replica of one shard, with its state in RocksDB. */
public final class StoreRole implements Role {
    /** The newest format of stored data that this build knows. */
    public static final int NEWEST_FORMAT = KnownCommands.NEWEST_FORMAT;

    private static final System.Logger LOG = System.getLogger(StoreRole.class.getName());

    private final ReusableNode node;
    private final GroupView group;
    private final DataFolder folder;
    private final StoreSettings settings;
    private final ArchiveCatchUp role;
    private @Nullable Replica replica;
    private @Nullable FolderLock lock;

    private StoreRole(Node node, GroupView group, StoreSettings settings) {
        this.node = new ReusableNode(node);
        this.group = group;
        this.settings = settings;
        folder = new DataFolder(settings.dataDir(), group.seat());
        role = new ArchiveCatchUp(
                node.loop(), folder, () -> PendingStart.of(node.loop(), this::start), this::release, this::comparer);
    }

    /**
     * Call on the loop, once the node has a seat. A folder that is another's is refused, and one that is damaged is rebuilt.
     * A disk that fails is waited for. Throws if the folder is in use, or may not be written.
     */
    public static StoreRole start(
            Node node, ClusterState view, dev.tallowpay.control.wire.Node self, StoreSettings settings) {
        return new StoreRole(node, new GroupView(view, self), settings);
    }

    /** Need not wait for the view's roster. */
    public void takeIssuerRemovals(ClusterState view) {
        group.hearOfIssuerRemovals(view.getSpec().getIssuerRemovals());
    }

    public void follow(ClusterState view) {
        group.follow(view);
    }

    /** Empty while the disk does not let it start, and if it has refused its folder. */
    public Optional<StoreReplica> replica() {
        return Optional.ofNullable(replica).filter(_ -> !role.isHalted()).map(Replica::controlled);
    }

    private Optional<ArchiveCatchUp.Comparer> comparer() {
        int founding = node.roster().slots().foundingShards();
        List<Integer> voters = group.voters();
        return Optional.ofNullable(replica).map(running -> (lastWrite, asFarAsReadable, scratch, checkpoint) -> {
            try (var archive = new SegmentArchive(folder, group::archive, group::viewpoint, new PrometheusRegistry())) {
                new MarkArchive(archive).requirePresentPlace();
                running.checkpoint(StateFiles.live(scratch));
                return new ArchivedTail(
                                archive.store(),
                                folder.seat(),
                                founding,
                                lastWrite,
                                voters,
                                group.view(),
                                asFarAsReadable)
                        .compare(scratch, checkpoint);
            }
        });
    }

    @Override
    public boolean ready() {
        return role.ready();
    }

    @Override
    public Map<String, Object> status() {
        return role.status();
    }

    @Override
    public Console console() {
        return ArchiveTrial.beside(role.console());
    }

    @Override
    public void stop(Runnable stopped) {
        role.stop(() -> {
            unlock();
            stopped.run();
        });
    }

    private void release() {
        unlock();
        node.vacate();
    }

    private void unlock() {
        if (lock != null) {
            lock.close();
            lock = null;
        }
    }

    /** A replica keeps the lock until it has stopped. */
    private Role start() throws IOException {
        replica = null;
        Folders.create(folder.dir());
        try {
            FolderLock taken = lock(folder);
            try {
                Role opened = openOrRebuild();
                lock = taken;
                return opened;
            } catch (IOException e) {
                taken.close();
                throw e;
            }
        } catch (IOException e) {
            if (e instanceof ForeignFolderException || e.getCause() instanceof OtherShardException) {
                return Bystander.start(node, group, String.valueOf(e.getMessage()));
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

    private Role openOrRebuild() throws IOException {
        try {
            folder.takeBack();
            return open();
        } catch (CorruptLogException | DamagedFolderException e) {
            LOG.log(
                    Level.ERROR,
                    "Rebuilding from the peers, and keeping the old data in {0} until then: {1}",
                    folder.damaged(),
                    e.getMessage());
            folder.setAside();
            return open();
        }
    }

    private Role open() throws IOException {
        folder.check();
        DeferredRegistry metrics = new DeferredRegistry();
        var archive = new SegmentArchive(folder, group::archive, group::viewpoint, metrics);
        if (!folder.hasData() && !group.foundsTheCluster()) {
            archive.joinLate();
        }
        var id = new ShardId(
                folder.seat().shard(), new Placement(node.roster().slots().foundingShards()));
        StateMachine current = RocksStateMachine.unopened(
                folder.state(), id.number(), id.founding().shards(), archive, metrics);
        StateMachine state = settings.converter().around(current, folder, id);
        openUnlessDamaged(state);
        try {
            LocalizedSegments.adopt(folder.log());
            replica = Replica.start(node, group, folder, settings, state, archive, FileLog.SEGMENT_BYTES, node.loop());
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
            if (!Failures.isDamage(e)) {
                throw e;
            }
            LOG.log(Level.ERROR, "The state is damaged, and does not open: {0}", e.getMessage());
        }
    }
}
