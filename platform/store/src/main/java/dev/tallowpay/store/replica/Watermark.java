package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Position;
import dev.tallowpay.store.folder.WatermarkFile;
import java.io.IOException;
import java.lang.System.Logger.Level;

/**
 * The last entry with a caller's write that any replica of the group is known to have applied. It is kept away from the
 * data, so it stays when that goes back, and every later leader's log must have it. It is only evidence: a replica that
 * cannot read or write it goes on without.
 */
final class Watermark {
    private static final System.Logger LOG = System.getLogger(Watermark.class.getName());

    private final WatermarkFile file;
    private volatile Position highest;
    private Position saved = Position.ORIGIN;
    private boolean failing;

    Watermark(WatermarkFile file) {
        this.file = file;
        try {
            saved = file.read();
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Starting without a watermark: {0}", e);
        }
        highest = saved;
    }

    Position position() {
        return highest;
    }

    /** On any thread. */
    synchronized void raise(Position applied) {
        if (!highest.covers(applied)) {
            highest = applied;
        }
    }

    /** On the apply thread, before the answers leave. After a failure, the next call tries again. */
    void save() {
        Position latest = position();
        if (!latest.equals(saved)) {
            try {
                file.write(latest);
                saved = latest;
                failing = false;
            } catch (IOException e) {
                LOG.log(failing ? Level.DEBUG : Level.WARNING, "Cannot write the watermark: {0}", e);
                failing = true;
            }
        }
    }

    /** On the apply thread. */
    void close() {
        save();
        try {
            file.close();
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Cannot sync the watermark: {0}", e);
        }
    }
}
