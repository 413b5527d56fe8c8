package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.fence.LogClock;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.RequestHeads;
import java.util.List;

/** Entries as a leader writes them. */
public final class Payloads {
    private static final long PATIENCE_NANOS = 2_000_000_000;
    private static final ThreadLocal<EntryWriter> WRITERS = ThreadLocal.withInitial(EntryWriter::new);

    private Payloads() {}

    public static ByteString of(Batch.Builder batch, List<byte[]> commands) {
        return ofReady(batch, commands.stream().map(Payloads::ready).toList());
    }

    /** As the search gave the command that has these bytes. */
    public static Prepared.Ready ready(byte[] command) {
        FlatCheckout record = RequestHeads.isCommand(command) ? null : FlatCheckout.of(command, new FieldWriter());
        return record == null ? new Prepared.Searched(command, false) : new Prepared.Flat(record);
    }

    /** In the batch's format and at its log time. All the commands are in time. */
    public static ByteString ofReady(Batch.Builder batch, List<Prepared.Ready> commands) {
        Fence fence = new Fence(new LogClock(batch.getLogTimeMicros(), 0), batch);
        commands.forEach(_ -> fence.expect(PATIENCE_NANOS));
        commands.forEach(WRITERS.get()::add);
        WRITERS.get().writeTo(fence, batch.getFormat());
        return fence.seal(() -> 0);
    }
}
