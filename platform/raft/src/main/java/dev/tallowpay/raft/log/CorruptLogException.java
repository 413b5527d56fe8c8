package dev.tallowpay.raft.log;

import java.io.IOException;
import java.nio.file.Path;

/** Bytes that had been synced are no longer what was written. */
public final class CorruptLogException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptLogException(Path file, String finding) {
        super("the log is damaged: " + file + ": " + finding + ". If the shard's other two replicas are healthy,"
                + " move this replica's data folder aside and start it again; it will be rebuilt from them");
    }
}
