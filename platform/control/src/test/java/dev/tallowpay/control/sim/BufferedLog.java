package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.MILLIS;

import dev.tallowpay.raft.Ballot;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.sim.MemoryLog;
import dev.tallowpay.raft.wire.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A member's log. Changes reach the volume when a sync ends, and a crash loses the rest. */
final class BufferedLog extends MemoryLog {
    private final MemoryLog platter;
    private final ControlProgram owner;
    private final List<Consumer<MemoryLog>> unsynced = new ArrayList<>();

    BufferedLog(MemoryLog platter, ControlProgram owner) {
        super(platter);
        this.platter = platter;
        this.owner = owner;
    }

    @Override
    public void save(Ballot ballot) {
        super.save(ballot);
        unsynced.add(log -> log.save(ballot));
    }

    @Override
    public void append(Entry entry) {
        super.append(entry);
        unsynced.add(log -> log.append(entry));
        owner.appended(entry);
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

    @Override
    public void sync(Runnable done) {
        finishLater(unsynced.size(), done);
    }

    private void finishLater(int count, Runnable done) {
        Volume volume = owner.machine.volume;
        owner.later(volume.full ? 200 * MILLIS : owner.sim.world.between(MILLIS / 2, 10 * MILLIS), () -> {
            if (volume.full) {
                finishLater(count, done);
                return;
            }
            List<Consumer<MemoryLog>> changes = unsynced.subList(0, count);
            changes.forEach(change -> change.accept(platter));
            changes.clear();
            done.run();
        });
    }
}
