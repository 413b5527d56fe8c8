package dev.tallowpay.store.trust;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.raft.EntryId;
import dev.tallowpay.raft.log.Disk;
import dev.tallowpay.raft.sim.MemoryLog;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.store.folder.PositionFile;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A replica's data, the watermark that lies apart from that, and its process. */
final class StoreMachine extends Machine {
    static final class Data {
        MemoryLog log = new MemoryLog();
        Lineage lineage = Lineage.getDefaultInstance();
        /** The state is as of this entry of the log. */
        long flushedIndex;

        MemoryPosition lastWrite = new MemoryPosition();

        Data copy() {
            Data copy = new Data();
            copy.log = new MemoryLog(log);
            copy.lineage = lineage;
            copy.flushedIndex = flushedIndex;
            copy.lastWrite = lastWrite.copy();
            return copy;
        }
    }

    static final class MemoryPosition implements PositionFile {
        private Contents contents = new Contents(EntryId.ORIGIN);

        MemoryPosition copy() {
            MemoryPosition copy = new MemoryPosition();
            copy.contents = contents;
            return copy;
        }

        @Override
        public Contents read() {
            return contents;
        }

        @Override
        public void write(Contents next) {
            contents = next;
        }

        @Override
        public void sync(Disk disk) {}

        @Override
        public void close() {}
    }

    final MemoryFile view = new MemoryFile();

    Data data = new Data();
    MemoryPosition watermark = new MemoryPosition();

    private @Nullable SimulatedReplica replica;

    StoreMachine(World world, Node node) {
        super(world, node);
    }

    int id() {
        return node.getSeat().getReplica();
    }

    Optional<SimulatedReplica> replica() {
        return Optional.ofNullable(replica).filter(_ -> isUp());
    }

    @Override
    void launch() throws IOException {
        data.log = opened(data.log);
        replica = new SimulatedReplica(this, replica == null);
    }

    @Override
    void tick() {
        requireNonNull(replica).tick();
    }

    @Override
    void receive(Envelope envelope) {
        requireNonNull(replica).receive(envelope);
    }

    @Override
    void endTurn() {
        requireNonNull(replica).advance();
    }
}
