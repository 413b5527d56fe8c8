package dev.tallowpay.control.member;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.control.state.StateMachine;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Command;
import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.control.wire.Snapshot;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.raft.wire.Lineage;
import java.io.IOException;
import java.util.List;

/** A member's state machine, how far in the log it has come, and its snapshots. */
final class AppliedState {
    /** A start replays at most about this many entries, and a follower that is this far behind needs no snapshot. */
    private static final int ENTRIES_PER_SNAPSHOT = 64;

    private static final System.Logger LOG = System.getLogger(AppliedState.class.getName());

    private final MemberDisk disk;
    private Snapshot saved;
    private ClusterState state;
    private Position position;
    private long saveAt;

    AppliedState(MemberDisk disk) throws IOException {
        this.disk = disk;
        saved = Snapshot.parseFrom(disk.snapshot().read().orElse(new byte[0]));
        state = saved.getState();
        position = StateMachine.position(saved.getPosition());
        saveAt = position.index() + ENTRIES_PER_SNAPSHOT;
    }

    static ByteString payload(Command command) {
        return Batch.newBuilder().addCommands(command.toByteString()).build().toByteString();
    }

    ClusterState state() {
        return state;
    }

    Position position() {
        return position;
    }

    LogPosition wirePosition() {
        return LogPosition.newBuilder()
                .setIndex(position.index())
                .setTerm(position.term())
                .build();
    }

    Lineage savedLineage() throws InvalidProtocolBufferException {
        return Lineage.parseFrom(saved.getLineage());
    }

    void catchUp(Raft raft) throws IOException {
        while (position.index() < raft.commitIndex()) {
            long index = position.index() + 1;
            List<Entry> read = disk.log().read(index, index, 1);
            if (read.isEmpty()) {
                throw new IOException("entry " + index + " of the control group's log is damaged");
            }
            for (ByteString command :
                    Batch.parseFrom(read.getFirst().getPayload()).getCommandsList()) {
                state = StateMachine.apply(state, Command.parseFrom(command));
            }
            position = new Position(index, read.getFirst().getTerm());
        }
        if (position.index() >= saveAt) {
            saveAt = position.index() + ENTRIES_PER_SNAPSHOT;
            Position previous = StateMachine.position(saved.getPosition());
            if (save(snapshot(raft))) {
                disk.dropLogThrough().accept(previous);
            }
        }
    }

    Snapshot snapshot(Raft raft) {
        return Snapshot.newBuilder()
                .setPosition(wirePosition())
                .setLineage(raft.lineage().toByteString())
                .setState(state)
                .build();
    }

    void install(Snapshot snapshot, Raft raft) throws InvalidProtocolBufferException {
        if (snapshot.getPosition().getIndex() > position.index() && save(snapshot)) {
            state = snapshot.getState();
            position = StateMachine.position(snapshot.getPosition());
            raft.restored(position, savedLineage());
        }
    }

    private boolean save(Snapshot snapshot) {
        try {
            disk.snapshot().write(snapshot.toByteArray());
            saved = snapshot;
            return true;
        } catch (IOException e) {
            LOG.log(System.Logger.Level.WARNING, "cannot save the control group's state: {0}", e.getMessage());
            return false;
        }
    }
}
