package dev.tallowpay.store.state;

import dev.tallowpay.store.history.HistoryFiles;
import dev.tallowpay.store.recent.PartFiles;
import dev.tallowpay.store.table.SortedRun;
import dev.tallowpay.store.table.StoredPosition;
import dev.tallowpay.store.table.TableCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.CompactionStyle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * What can be said of a state's files without opening the state. Any thread may ask. RocksDB's Java binding garbles the
 * characters of a path that lie beyond U+FFFF, so give no path that a user has chosen.
 */
public final class StateFiles {
    /** With a limit, opening a database reads only a few of its table files. */
    private static final int OPEN_FILES = 32;

    private StateFiles() {}

    /** The flat folder that the state in {@code root} would open, which is what a checkpoint replaces. */
    public static Path live(Path root) {
        Path replacement = root.resolve("replacement");
        return Files.exists(replacement) ? replacement : root.resolve("db");
    }

    /** Checks every block of a finished file against its checksum. A file that has none passes. */
    public static void verify(Path file) throws IOException {
        String name = file.getFileName().toString();
        if (name.endsWith(PartFiles.SUFFIX)) {
            PartFiles.verify(file);
        } else if (name.endsWith(".sst")) {
            TableCheck.verify(file);
        } else {
            HistoryFiles.verify(file);
        }
    }

    /** Like {@link #verify}, for a copy of a peer's file. What it can, it first mends from the state in {@code root}. */
    public static void verifyOrMend(Path copy, Path root) throws IOException {
        if (HistoryFiles.isOne(copy)) {
            HistoryFiles.verifyOrMend(copy, live(root));
        } else {
            verify(copy);
        }
    }

    /**
     * Checks that a checkpoint opens, and holds the log through exactly this entry. That covers its list of its files,
     * which a running database never reads again.
     */
    public static void verifyPosition(Path checkpoint, long index) throws IOException {
        RocksDB.loadLibrary();
        try (Options options = new Options()) {
            options.setCompactionStyle(CompactionStyle.UNIVERSAL)
                    .setNumLevels(SortedRun.LEVELS)
                    .setMaxOpenFiles(OPEN_FILES);
            try (RocksDB db = RocksDB.openReadOnly(options, checkpoint.toString())) {
                StoredPosition.requireExactly(index, db, checkpoint);
            }
        } catch (RocksDBException e) {
            throw new IOException(e.getMessage(), e);
        }
    }
}
