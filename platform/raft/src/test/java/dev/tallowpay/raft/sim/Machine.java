package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.RaftConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What outlives a process: the disk, its old copies, and the faults that are acting on them. */
final class Machine {
    private record Backup(MemoryLog log, AppState state) {}

    private final Group group;
    private final World world;
    private final RaftConfig config;
    private final List<Backup> backups = new ArrayList<>();

    private MemoryLog platter = new MemoryLog();
    private AppState savedState = AppState.EMPTY;
    private @Nullable Server server;
    private int starts;
    private boolean diskLost;
    private long frozenUntil;
    private long diskStalledUntil;
    private long diskDelayNanos;

    Machine(Group group, RaftConfig config) {
        this.group = group;
        this.config = config;
        world = group.world();
    }

    @Nullable
    Server server() {
        return server;
    }

    boolean is(Raft.State state) {
        return server != null && server.raft().state() == state;
    }

    void start() {
        if (server == null) {
            frozenUntil = 0;
            Server[] started = new Server[1];
            SimLog log = new SimLog(platter, done -> world.after(syncNanos(), () -> run(started[0], done)));
            started[0] = new Server(group, this, config, config.self() + "." + ++starts, log, savedState);
            server = started[0];
            server.start();
        }
    }

    void crash() {
        if (server != null) {
            server.log().crash(world);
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

    private long syncNanos() {
        return Math.max(0, diskStalledUntil - world.nanos()) + diskDelayNanos + world.between(0.2, 3);
    }

    void saveState(AppState state) {
        savedState = state;
    }

    void backUp() {
        backups.add(new Backup(new MemoryLog(platter), savedState));
    }

    void wipe() {
        replaceDisk(new MemoryLog(), AppState.EMPTY);
    }

    /** Half the time, the log and the state come from different backups. */
    void rollBack() {
        Backup backup = anyBackup();
        replaceDisk(new MemoryLog(backup.log()), (world.chance(0.5) ? backup : anyBackup()).state());
    }

    private Backup anyBackup() {
        return backups.get(world.random().nextInt(backups.size()));
    }

    private void replaceDisk(MemoryLog log, AppState state) {
        crash();
        platter = log;
        savedState = state;
        diskLost = true;
    }

    /** The rule's assumption: another disk may be lost only while this holds. */
    boolean diskSound() {
        return !diskLost && platter.last().index() > 0;
    }
}
