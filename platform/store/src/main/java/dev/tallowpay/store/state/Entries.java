package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.format.FormatGate;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.PackedCheckouts;
import dev.tallowpay.store.requests.RecordRun;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** What a committed entry does to a state machine. */
public final class Entries {
    private static final Duration ROOM_LIMIT = Duration.ofSeconds(30);
    private static final Duration ROOM_POLL = Duration.ofMillis(20);

    private Entries() {}

    /** {@code batch} is the entry's opened payload. Answers only the commands that were in time. */
    public static List<byte[]> apply(StateMachine state, long index, Entry entry, Batch batch, boolean answer) {
        UnpackedCommands commands = open(batch);
        List<@Nullable FlatCheckout> checkouts = commands.checkouts();
        // What reads as a flat checkout has only fields that every format has.
        List<byte[]> unread = new ArrayList<>();
        for (int i = 0; i < commands.size(); i++) {
            if (checkouts.get(i) == null) {
                unread.add(commands.get(i));
            }
        }
        FormatGate.requireKnown(KnownCommands.OF_THIS_BUILD, index, batch, unread);
        state.enterFormat(batch.getFormat());
        state.raiseTokenFloor(batch.getTokenFloor());
        long time = Math.max(batch.getLogTimeMicros() / 1_000, state.appliedTimeMillis());
        int checksum = Openings.markOf(index, entry).getPayloadCrc32C();
        return state.apply(
                new LogEntry(
                        index,
                        entry.getTerm(),
                        time,
                        batch.getTimeMs(),
                        batch.getTimeAheadMs(),
                        commands,
                        checksum,
                        checkouts),
                answer);
    }

    /** Applies the next entry to a state that serves nobody. It waits for the disk, unless that stays full. */
    public static void replay(StateMachine state, Entry entry) throws IOException {
        replay(state, entry, false);
    }

    /** The same, with the answers to its {@link #commandsInTime} if they are wanted. */
    public static List<byte[]> replay(StateMachine state, Entry entry, boolean answer) throws IOException {
        long began = System.nanoTime();
        while (!state.hasRoom() && !state.maintain()) {
            if (System.nanoTime() - began > ROOM_LIMIT.toNanos()
                    || Thread.currentThread().isInterrupted()) {
                throw new IOException("the disk takes no more");
            }
            LockSupport.parkNanos(ROOM_POLL.toNanos());
        }
        return apply(state, state.appliedIndex() + 1, entry, Fence.open(entry.getPayload()), answer);
    }

    /** The group's time at this entry, if it was {@code earlierMs} at the one before. */
    public static long timeAfter(long earlierMs, Batch batch) {
        UnpackedCommands commands = open(batch);
        return LogEntry.timeAfter(earlierMs, batch.getTimeMs(), commands, commands.checkouts());
    }

    public static List<byte[]> commandsInTime(Batch batch) {
        return open(batch);
    }

    /** Those that were in time. */
    private static UnpackedCommands open(Batch batch) {
        if (!batch.getPacked().isEmpty()) {
            return unpack(batch);
        }
        UnpackedCommands commands = new UnpackedCommands(batch.getCommandsCount());
        RecordRun run = new RecordRun();
        FieldWriter scratch = new FieldWriter();
        // The entry that raises the format has a command without a deadline, which is not for this build.
        for (int i = 0; i < batch.getDeadlineMicrosCount(); i++) {
            byte[] command = run.restore(batch.getCommands(i));
            if (Fence.inTime(batch, i)) {
                commands.append(command, FlatCheckout.of(command, scratch));
            }
        }
        return commands;
    }

    private static UnpackedCommands unpack(Batch batch) {
        // A later format may pack otherwise. Applying says so.
        List<@Nullable FlatCheckout> all = Integer.compareUnsigned(batch.getFormat(), KnownCommands.NEWEST_FORMAT) > 0
                ? List.of()
                : PackedCheckouts.read(batch.getPacked());
        UnpackedCommands commands = new UnpackedCommands(all.size());
        Iterator<ByteString> others = batch.getCommandsList().iterator();
        FieldWriter scratch = new FieldWriter();
        boolean allInTime = batch.getLate().isEmpty();
        for (int i = 0; i < all.size(); i++) {
            FlatCheckout checkout = all.get(i);
            byte[] other = checkout == null ? others.next().toByteArray() : null;
            if (allInTime || Fence.inTime(batch, i)) {
                commands.append(other, other == null ? checkout : FlatCheckout.of(other, scratch));
            }
        }
        return commands;
    }
}
