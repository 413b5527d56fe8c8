package dev.tallowpay.archive;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * The contents of a new object, which need not fit in memory.
 *
 * @param source is opened several times. If a stream fails, at its end too, no object has other bytes for that
 */
public record Upload(long bytes, Source source) {
    public interface Source {
        InputStream open() throws IOException;
    }

    public static Upload of(byte[] contents) {
        return new Upload(contents.length, () -> new ByteArrayInputStream(contents));
    }
}
