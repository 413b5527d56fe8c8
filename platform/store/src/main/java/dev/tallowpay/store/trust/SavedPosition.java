package dev.tallowpay.store.trust;

import dev.tallowpay.raft.EntryId;
import dev.tallowpay.raft.log.Disk;
import dev.tallowpay.store.folder.PositionFile;
import dev.tallowpay.store.folder.PositionFile.Contents;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.Optional;

/** A position that only rises, and its file. It is only evidence: a replica that cannot read or write it goes on without. */
final class SavedPosition {
    private static final System.Logger LOG = System.getLogger(SavedPosition.class.getName());

    private final PositionFile file;
    private volatile Contents current;
    private Contents saved = new Contents(EntryId.ORIGIN);
    private boolean failing;

    SavedPosition(PositionFile file) {
        this.file = file;
        try {
            saved = file.read();
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Starting without a watermark: {0}", e.toString());
        }
        current = saved;
    }

    EntryId latest() {
        return current.latest();
    }

    Optional<EntryId> missing() {
        return current.missing();
    }

    /** On any thread. */
    synchronized void raise(EntryId applied) {
        if (!latest().position().covers(applied.position())) {
            current = new Contents(applied, missing());
        }
    }

    /** On any thread. */
    synchronized void setMissing(Optional<EntryId> write) {
        current = new Contents(latest(), write);
    }

    /** On the apply thread, before the answers leave. After a failure, the next call tries again. */
    void save() {
        Contents latest = current;
        if (!latest.equals(saved)) {
            try {
                file.write(latest);
                saved = latest;
                failing = false;
            } catch (IOException e) {
                LOG.log(failing ? Level.DEBUG : Level.WARNING, "Cannot write the watermark: {0}", e.toString());
                failing = true;
            }
        }
    }

    /** On the apply thread. */
    void sync(Disk disk) {
        save();
        try {
            file.sync(disk);
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Cannot sync the watermark: {0}", e.toString());
        }
    }

    /** On the apply thread. */
    void close() {
        save();
        try {
            file.close();
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Cannot close the watermark: {0}", e.toString());
        }
    }
}
