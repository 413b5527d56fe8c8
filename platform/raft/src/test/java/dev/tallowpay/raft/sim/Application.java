package dev.tallowpay.raft.sim;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.Storage;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.fence.LogClock;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Writes, reads and applies through the core's public interface, and tells the judge what clients would see. */
final class Application {
    private record Read(long round, long mustSee) {}

    private final Judge judge;
    private final Raft raft;
    private final Storage log;
    private final LongSupplier nanos;
    private final Set<Position> proposed = new HashSet<>();
    private final ArrayDeque<Read> reads = new ArrayDeque<>();

    private AppState state;
    private long ledTerm;
    private @Nullable LogClock clock;

    Application(Judge judge, Raft raft, Storage log, LongSupplier nanos, AppState state) {
        this.judge = judge;
        this.raft = raft;
        this.log = log;
        this.nanos = nanos;
        this.state = state;
    }

    AppState state() {
        return state;
    }

    void restore(AppState snapshot) {
        state = snapshot;
    }

    boolean open() {
        return clock != null && raft.serving() && raft.term() == ledTerm;
    }

    /** {@code meanwhile} runs between the check of the deadline and the append. */
    void write(long budgetNanos, Runnable meanwhile) {
        if (clock == null || !open() || !raft.hasRoom()) {
            return;
        }
        long command = judge.nextCommand();
        long deadline = nanos.getAsLong() + budgetNanos;
        Fence fence = new Fence(clock);
        fence.add(ByteString.copyFromUtf8(Long.toString(command)), deadline);
        meanwhile.run();
        if (nanos.getAsLong() - deadline >= 0) {
            judge.appendedLate(command);
        }
        proposed.add(new Position(raft.propose(fence.seal(nanos)), raft.term()));
    }

    /** {@code mustSee} is from when the client sent the read, which may be long ago. */
    void read(long mustSee) {
        if (open()) {
            reads.addLast(new Read(raft.beginReadRound(), mustSee));
        }
    }

    void advance() {
        while (state.position().index() < raft.commitIndex()) {
            long index = state.position().index() + 1;
            apply(log.read(index, index, 1).getFirst());
        }
        if (raft.term() != ledTerm || raft.state() != Raft.State.LEADER) {
            clock = null;
            reads.clear();
        }
        if (clock == null && raft.serving()) {
            ledTerm = raft.term();
            clock = new LogClock(state.timeMicros(), nanos.getAsLong());
        }
        while (!reads.isEmpty() && reads.getFirst().round() <= raft.confirmedReadRound()) {
            judge.read(reads.removeFirst().mustSee(), state);
        }
    }

    private void apply(Entry entry) {
        Batch batch = Fence.open(entry.getPayload());
        AppState before = state;
        state = before.apply(entry.getTerm(), batch);
        judge.applied(before, batch, state);
        if (proposed.remove(state.position())) {
            judge.acknowledged(state.position().index());
        }
    }
}
