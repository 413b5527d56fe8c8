package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Membership;
import dev.tallowpay.raft.Obstacle;
import dev.tallowpay.raft.Placement;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.RaftConfig;
import dev.tallowpay.raft.wire.Lineage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What outlives a process: the disk, its old copies, and the faults that are acting on them. */
final class Machine {
    private final Group group;
    private final World world;
    private final int self;
    private final List<Image> backups = new ArrayList<>();

    private MemoryLog platter = new MemoryLog();
    private AppState savedState = AppState.EMPTY;
    private Lineage savedLineage = Lineage.getDefaultInstance();
    private boolean mayBegin;
    private @Nullable Server server;
    private List<Integer> peers = List.of();
    private Placement placement;
    private long downUntil;
    private int starts;
    private boolean diskLost;
    private boolean diskFull;
    /** What {@link #mislayDisk} took out, until the replica has taken part on another. */
    private @Nullable Image mislaid;

    private boolean foreign;
    private long frozenUntil;
    private long diskStalledUntil;
    private long diskDelayNanos;
    private long starvedNanos;

    Machine(Group group, int self) {
        this.group = group;
        this.self = self;
        world = group.world();
        Layout layout = group.layout();
        placement = layout.seated() ? new Seats(layout.size()) : Placement.of(layout.founders());
        mayBegin = layout.seated() || self < layout.size();
        know(layout.founders());
    }

    int self() {
        return self;
    }

    List<Integer> peers() {
        return peers;
    }

    /** Takes a version of the directory. */
    void know(List<Integer> holders) {
        peers = holders.stream().filter(holder -> holder != self).toList();
    }

    Placement placement() {
        return placement;
    }

    void want(List<Integer> voters) {
        placement = Placement.of(voters);
    }

    boolean isOf(Membership members) {
        return server != null && server.raft().membership().equals(members);
    }

    boolean ready() {
        return server != null && server.raft().holdsVote();
    }

    /** Nothing starts it before then. */
    void goDown(long nanos) {
        crash();
        downUntil = Math.max(downUntil, world.nanos() + nanos);
        world.after(nanos, this::start);
    }

    boolean destroyed() {
        return downUntil == Long.MAX_VALUE;
    }

    void destroy() {
        crash();
        downUntil = Long.MAX_VALUE;
    }

    @Nullable
    Server server() {
        return server;
    }

    boolean is(Raft.State state) {
        return server != null && server.raft().state() == state;
    }

    void start() {
        if (server == null && world.nanos() >= downUntil) {
            frozenUntil = 0;
            Server[] started = new Server[1];
            SimLog log = new SimLog(
                    platter,
                    entry -> group.judge().stored(self, entry),
                    done -> world.after(syncNanos(), () -> whenThereIsRoom(started[0], done)));
            Layout layout = group.layout();
            List<Integer> founders = layout.seated() || self < layout.size() ? layout.founders() : List.of();
            RaftConfig config = new RaftConfig(self, founders, mayBegin, layout.patience());
            started[0] = new Server(group, this, config, self + "." + ++starts, log, savedState, savedLineage);
            server = started[0];
            server.start();
        }
    }

    private void whenThereIsRoom(Server process, Runnable synced) {
        if (diskFull && process.equals(server)) {
            world.after(50 * World.MILLIS, () -> whenThereIsRoom(process, synced));
        } else {
            run(process, synced);
        }
    }

    /** While it is, no sync ends, and a crash keeps nothing of what waits. */
    void setDiskFull(boolean full) {
        diskFull = full;
    }

    void crash() {
        if (server != null) {
            if (!diskFull) {
                server.log().crash(world);
            }
            server = null;
        }
    }

    /** Runs the event in whichever process is up, once that is not frozen. */
    void deliver(Consumer<Server> event) {
        Server receiver = server;
        if (receiver != null) {
            run(receiver, () -> event.accept(receiver));
        }
    }

    /** Runs the event unless its process has died. */
    void run(Server process, Runnable event) {
        if (!process.equals(server)) {
            return;
        }
        if (world.nanos() < frozenUntil) {
            world.after(frozenUntil - world.nanos(), () -> run(process, event));
            return;
        }
        event.run();
        process.endTurnSoon();
        diskLost &= is(Raft.State.REJOINING);
        if (process.raft().admitted()) {
            mislaid = null;
        }
    }

    void freeze(long nanos) {
        frozenUntil = Math.max(frozenUntil, world.nanos() + nanos);
    }

    void stallDisk(long nanos) {
        diskStalledUntil = world.nanos() + nanos;
    }

    void slowDisk(long nanos) {
        diskDelayNanos = nanos;
    }

    /** Only what it reports. */
    void starve(long nanos) {
        starvedNanos = nanos;
    }

    long starvedNanos() {
        return starvedNanos;
    }

    private long syncNanos() {
        return Math.max(0, diskStalledUntil - world.nanos()) + diskDelayNanos + world.between(0.2, 3);
    }

    void saveState(AppState state, Lineage lineage) {
        savedState = state;
        savedLineage = lineage;
    }

    Image image() {
        return new Image(new MemoryLog(platter), savedState, savedLineage, mayBegin);
    }

    void backUp() {
        if (!foreign) {
            backups.add(image());
        }
    }

    void wipe() {
        replaceDisk(Image.empty(false));
    }

    /** Half the time, the log and the state come from different backups. */
    void rollBack() {
        Image backup = anyBackup();
        replaceDisk(backup.withStateOf(world.chance(0.5) ? backup : anyBackup()));
    }

    /** Loses the disk in a way that an operator can undo. */
    void mislayDisk(Runnable lose) {
        crash();
        Image newest = image();
        lose.run();
        mislaid = newest;
    }

    boolean diskMislaid() {
        return mislaid != null;
    }

    void putNewestBack() {
        if (mislaid != null) {
            replaceDisk(mislaid);
            mislaid = null;
            diskLost = false;
            start();
        }
    }

    private Image anyBackup() {
        return backups.get(world.random().nextInt(backups.size()));
    }

    void mountForeign(Image disk) {
        replaceDisk(disk);
        foreign = true;
    }

    /** Whether it has a foreign disk, and has said so. */
    boolean refusesItsDisk() {
        return foreign && server != null && server.raft().obstacle().equals(Optional.of(Obstacle.STRANGER));
    }

    boolean foreign() {
        return foreign;
    }

    void replaceDisk(Image disk) {
        crash();
        platter = new MemoryLog(disk.log());
        saveState(disk.state(), disk.lineage());
        mayBegin = disk.mayBegin();
        diskLost = true;
        group.judge().lostItsDisk(self);
        foreign = false;
    }

    /** The rule's assumption: another disk may be lost only while this holds. A newcomer has nothing to lose yet. */
    boolean diskSound() {
        return !diskLost
                && (platter.last().index() > 0 || self >= group.layout().size());
    }
}
