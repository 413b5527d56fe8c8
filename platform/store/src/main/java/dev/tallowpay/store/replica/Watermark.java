package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.log.Disk;
import dev.tallowpay.store.folder.WatermarkFile;

/**
 * The last entry with a caller's write that any replica of the group is known to have applied. It is kept away from the
 * data, so it stays when that goes back, and every later leader's log must have it.
 */
final class Watermark {
    private final SavedPosition ofGroup;
    private final SavedPosition ofLog;
    private final Disk disk;
    private volatile boolean syncDue;

    Watermark(WatermarkFile apart, WatermarkFile besideTheLog, Disk disk) {
        this.disk = disk;
        ofGroup = new SavedPosition(apart);
        ofLog = new SavedPosition(besideTheLog);
    }

    Position position() {
        return ofGroup.position();
    }

    /** The last write that was applied from this very log. It goes wherever the log goes, and so vouches for one that is put back. */
    Position ofLog() {
        return ofLog.position();
    }

    /** On any thread. */
    void hear(Position appliedElsewhere) {
        ofGroup.raise(appliedElsewhere);
    }

    /** On the apply thread. */
    void raise(Position applied) {
        ofGroup.raise(applied);
        ofLog.raise(applied);
        if (syncDue) {
            syncDue = false;
            ofGroup.sync(disk);
        }
    }

    /** On any thread. */
    void syncNextWrite() {
        syncDue = true;
    }

    /** On the apply thread, before the answers leave. */
    void save() {
        ofGroup.save();
        ofLog.save();
    }

    /** On the apply thread. */
    void close() {
        ofGroup.close();
        ofLog.close();
    }
}
