package dev.tallowpay.raft.log;

import java.io.IOException;
import java.nio.file.Path;

/** Bytes that had been synced are no longer what was written. */
public final class CorruptLogException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptLogException(Path file, String finding) {
        super("the log is damaged: " + file + ": " + finding);
    }
}
