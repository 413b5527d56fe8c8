package dev.tallowpay.store.state;

import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.requests.PackedCheckouts;
import dev.tallowpay.store.requests.RecordRun;
import java.util.ArrayList;
import java.util.List;

/** Puts {@linkplain Prepared.Ready ready} commands into one entry after another, as {@link Entries} reads them. For one thread. */
public final class EntryWriter {
    private final PackedCheckouts packer = new PackedCheckouts();
    private final List<Prepared.Ready> all = new ArrayList<>();
    private final List<byte[]> unpacked = new ArrayList<>();

    public void add(Prepared.Ready ready) {
        all.add(ready);
        if (ready instanceof Prepared.Flat flat) {
            packer.add(flat.checkout());
        } else {
            packer.addOther();
            unpacked.add(ready.command());
        }
    }

    /** Gives the commands to a fence that has been told their deadlines, and is ready for the next entry. */
    public void writeTo(Fence fence, int format) {
        if (format >= KnownCommands.PACKED_LOG_FORMAT && unpacked.size() < all.size()) {
            unpacked.forEach(command -> fence.put(UnsafeByteOperations.unsafeWrap(command)));
            fence.putPacked(packer.packed());
        } else {
            RecordRun run = new RecordRun();
            all.forEach(ready -> fence.put(run.shorten(ready.command())));
        }
        clear();
    }

    public void clear() {
        packer.clear();
        all.clear();
        unpacked.clear();
    }
}
