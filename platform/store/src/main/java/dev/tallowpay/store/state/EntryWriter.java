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
        if (format >= KnownCommands.PACKED_LOG_FORMAT && commands.stream().anyMatch(FlatCheckout::isRecord)) {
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
}
