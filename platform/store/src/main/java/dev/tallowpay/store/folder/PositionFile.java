package dev.tallowpay.store.folder;

import dev.tallowpay.raft.EntryId;
import dev.tallowpay.raft.log.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;

/** Where a watermark is kept. For one thread at a time. */
public interface PositionFile extends Closeable {
    /** The last write that is known, and one that the replica's history lacks. */
    record Contents(EntryId latest, Optional<EntryId> missing) {
        public Contents(EntryId latest) {
            this(latest, Optional.empty());
        }
    }

    /** The origin if nothing has been written. */
    Contents read() throws IOException;

    /** It outlasts the process at once, and a power cut within a few seconds. */
    void write(Contents contents) throws IOException;

    /** Makes the last write durable now. */
    void sync(Disk disk) throws IOException;
}
