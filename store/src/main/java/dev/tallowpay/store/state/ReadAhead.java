package dev.tallowpay.store.state;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.LiveFileMetaData;

/**
 * Brings a database's newest files into the page cache. After a power loss that cache is empty, and
 * replaying the log would fetch each owner's head with a disk read of its own, one after another.
 */
final class ReadAhead {
    private static final System.Logger LOG = System.getLogger(ReadAhead.class.getName());

    /** About a second's reading, and several minutes of a busy shard's writes. */
    private static final long LIMIT_BYTES = 1L << 30;

    private ReadAhead() {}

    /** Returns at once. The reading touches no native object, so it may outlive the database. */
    static void start(List<LiveFileMetaData> files) {
        Thread.ofPlatform().name("read-ahead").daemon().start(() -> read(files));
    }

    private static void read(List<LiveFileMetaData> files) {
        long readBytes = 0;
        for (LiveFileMetaData file : files.stream()
                .sorted(Comparator.comparingLong(LiveFileMetaData::largestSeqno).reversed())
                .toList()) {
            if (readBytes >= LIMIT_BYTES) {
                return;
            }
            try {
                readBytes += Files.copy(Path.of(file.path(), file.fileName()), OutputStream.nullOutputStream());
            } catch (IOException e) {
                // Most likely it was merged away. Damage is for the database's own reads to report.
                LOG.log(Level.DEBUG, "Did not read ahead: {0}", e.getMessage());
            }
        }
    }
}
