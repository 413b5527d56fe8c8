package dev.tallowpay.store.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** One life of RocksDB in a folder. */
record Rocks(RocksDB db, Tuning tuning, Merger merger) implements AutoCloseable {
    /** The table that is being added. It stays as it is for as long as RocksDB may or may not have listed it. */
    static final String INCOMING = "flush.partial";

    private static final Pattern TABLE = Pattern.compile("\\d+\\.sst(?=:)");

    static {
        // Takes the library from java.library.path if it is there, and else unpacks a copy from the jar.
        RocksDB.loadLibrary();
    }

    /** For writing, or only for reading. */
    interface Mode {
        RocksDB open(Options options, String folder) throws RocksDBException;
    }

    static Rocks open(Path folder, MemoryBudget memory, Mode mode) throws IOException {
        requireListing(folder);
        Tuning tuning = new Tuning(memory);
        try {
            RocksDB db = openWithIncoming(folder, tuning.options(), mode);
            return new Rocks(db, tuning, new Merger(db, tuning, folder));
        } catch (RocksDBException | IOException e) {
            tuning.close();
            throw new IOException("cannot open " + folder + ": " + e.getMessage(), e);
        }
    }

    /** Without it RocksDB would begin an empty database, and delete the tables. */
    private static void requireListing(Path folder) throws IOException {
        Path current = folder.resolve("CURRENT");
        if (Files.notExists(current) && TableCheck.hasTables(folder)) {
            throw new DamageException(current, "is missing");
        }
    }

    /**
     * If the sync that lists a table fails, RocksDB deletes its link to the table, though the listing may have been
     * written. Then the link is made again. RocksDB compares the table's unique id with the listed one, so no other
     * missing table can be taken for it.
     */
    private static RocksDB openWithIncoming(Path folder, Options options, Mode mode)
            throws RocksDBException, IOException {
        try {
            return mode.open(options, folder.toString());
        } catch (RocksDBException e) {
            Path incoming = folder.resolve(INCOMING);
            Matcher table = TABLE.matcher(String.valueOf(e.getMessage()));
            if (!Files.exists(incoming) || !table.find() || Files.exists(folder.resolve(table.group()))) {
                throw e;
            }
            Path link = Files.createLink(folder.resolve(table.group()), incoming);
            try {
                // For reading first: a failure then leaves no doubt whether a new listing counts on the link.
                RocksDB.openReadOnly(options, folder.toString()).close();
            } catch (RocksDBException another) {
                Files.delete(link);
                throw another;
            }
            return mode.open(options, folder.toString());
        }
    }

    @Override
    public void close() {
        merger.close();
        db.close();
        tuning.close();
    }
}
