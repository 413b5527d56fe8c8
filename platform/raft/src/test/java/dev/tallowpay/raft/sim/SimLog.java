package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Ballot;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.wire.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One process's view of its log. Changes reach the platter when a sync ends; a crash keeps a prefix of the rest. */
final class SimLog extends MemoryLog {
    private final MemoryLog platter;
    private final Consumer<Runnable> afterDiskDelay;
    private final Consumer<Position> stored;
    private final List<Consumer<MemoryLog>> unsynced = new ArrayList<>();

    SimLog(MemoryLog platter, Consumer<Position> stored, Consumer<Runnable> afterDiskDelay) {
        super(platter);
        this.platter = platter;
        this.stored = stored;
        this.afterDiskDelay = afterDiskDelay;
    }

    MemoryLog platter() {
        return platter;
    }

    @Override
    public void save(Ballot ballot) {
        super.save(ballot);
        unsynced.add(log -> log.save(ballot));
    }

    @Override
    public void append(Entry entry) {
        super.append(entry);
        unsynced.add(log -> {
            log.append(entry);
            stored.accept(log.last());
        });
    }

    @Override
    public void endAt(Position position) {
        super.endAt(position);
        unsynced.add(log -> log.endAt(position));
    }

    @Override
    public void compact(Position through) {
        super.compact(through);
        unsynced.add(log -> log.compact(through));
    }

    /** Short reads split the stream into many messages, as large entries would. */
    @Override
    public List<Entry> read(long from, long to, int maxBytes) {
        return super.read(from, to, Math.min(maxBytes, 100));
    }

    @Override
    public void sync(Runnable done) {
        int count = unsynced.size();
        afterDiskDelay.accept(() -> {
            persist(count);
            done.run();
        });
    }

    void crash(World world) {
        persist(world.chance(0.5) ? 0 : world.random().nextInt(unsynced.size() + 1));
    }

    private void persist(int count) {
        List<Consumer<MemoryLog>> changes = unsynced.subList(0, count);
        changes.forEach(change -> change.accept(platter));
        changes.clear();
    }
}
