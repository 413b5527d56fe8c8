package dev.tallowpay.control.io;

import java.io.IOException;
import java.util.Optional;

/** A small file that is replaced as a whole. */
public interface SavedFile {
    /** Empty if it has never been written. Throws if it is damaged. */
    Optional<byte[]> read() throws IOException;

    /** Durable on return. After a failure or a crash the file has the old contents or the new. */
    void write(byte[] contents) throws IOException;
}
