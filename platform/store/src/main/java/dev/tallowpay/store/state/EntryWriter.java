package dev.tallowpay.store.state;

import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.PackedCheckouts;
import dev.tallowpay.store.requests.RecordRun;
import java.util.List;

/** Puts {@linkplain Prepared.Ready ready} commands into entries, as {@link Entries} reads them. For one thread. */
public final class EntryWriter {
    private final PackedCheckouts packer = new PackedCheckouts();

    /** Adds all the commands of one entry of this format, whose deadlines the fence has been told in the same order. */
    public void write(Fence fence, int format, List<byte[]> commands) {
        if (format >= KnownCommands.PACKED_LOG_FORMAT && recordsAmong(commands) > 0) {
            for (byte[] command : commands) {
                if (!packer.add(command)) {
                    fence.put(UnsafeByteOperations.unsafeWrap(command));
                }
            }
            fence.putPacked(packer.finish());
        } else {
            RecordRun run = new RecordRun();
            commands.forEach(command -> fence.put(run.shorten(command)));
        }
    }

    /** Counting all brings them into the processor's cache together. */
    private static int recordsAmong(List<byte[]> commands) {
        int records = 0;
        for (byte[] command : commands) {
            records += FlatCheckout.isRecord(command) ? 1 : 0;
        }
        return records;
    }
}
