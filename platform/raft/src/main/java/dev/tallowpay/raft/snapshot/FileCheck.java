package dev.tallowpay.raft.snapshot;

import java.io.IOException;
import java.nio.file.Path;

/**
 * Holds a snapshot's file against the checksums that it was written with. Those of the chunks cover only the way, and
 * would pass on damage that the file already had.
 */
@FunctionalInterface
public interface FileCheck {
    void verify(Path file) throws IOException;
}
