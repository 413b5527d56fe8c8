package dev.tallowpay.archive;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;

/**
 * Objects that are written once, and never changed. A name is parts of letters, digits, dots, dashes and
 * underscores, joined by slashes; none begins with a dot. Any thread may use it, and every call may take long.
 */
public interface ObjectStore extends AutoCloseable {
    /**
     * Once this returns, the name has a whole and durable object. If it throws, it may have one or not.
     *
     * @return false if it had one with other contents, which stays as it is
     */
    boolean putOnce(String name, Upload contents) throws IOException;

    default boolean putOnce(String name, byte[] contents) throws IOException {
        return putOnce(name, Upload.of(contents));
    }

    /** Throws {@link NoSuchFileException} only if the store answers, and lacks the object. */
    InputStream get(String name) throws IOException;

    /** Reads the whole object. */
    default boolean holds(String name, Upload contents) throws IOException {
        int stepBytes = 64 << 10;
        try (InputStream object = get(name);
                InputStream own = contents.source().open()) {
            byte[] step;
            do {
                step = own.readNBytes(stepBytes);
                if (!Arrays.equals(object.readNBytes(stepBytes), step)) {
                    return false;
                }
            } while (step.length == stepBytes);
            return true;
        }
    }

    /** Exactly so many bytes, and at least one. */
    byte[] get(String name, long offset, int bytes) throws IOException;

    /**
     * The first names of the objects that are directly in a folder, in rising order and without the folder's. There are fewer
     * than the limit only if the folder has no more.
     *
     * @param after only names after this one; empty for all
     */
    List<String> list(String folder, String after, int limit) throws IOException;

    /** One that is not there is no error. */
    void delete(String name) throws IOException;

    @Override
    void close();
}
