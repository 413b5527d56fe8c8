package dev.tallowpay.store.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Checks all of a table file, including the two parts that RocksDB's {@code verifyChecksum} leaves out. */
public final class TableCheck {
    private static final String PROPERTY_PREFIX = "rocksdb.";
    private static final String SEQUENCE_NUMBER = "external_sst_file.global_seqno";

    /** The properties take about a quarter of this, and only a few dozen bytes follow them. */
    private static final int TAIL_BYTES = 4096;

    private TableCheck() {}

    /** A reader that is told of the filter checks the filter's blocks as it opens. */
    public static void verify(Path file) throws IOException {
        RocksDB.loadLibrary();
        try (BloomFilter filter = new BloomFilter();
                Options options =
                        new Options().setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(file.toString());
            reader.verifyChecksum();
            if (reader.getTableProperties()
                    .getUserCollectedProperties()
                    .containsKey(PROPERTY_PREFIX + SEQUENCE_NUMBER)) {
                requireNoSequenceNumber(file);
            }
        } catch (RocksDBException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /**
     * A flushed table has this property, which no checksum covers. It is written as zero, and with a wrong value the
     * database does not open. The Java binding cuts it off at its first zero byte, so it is read from the file.
     */
    private static void requireNoSequenceNumber(Path file) throws IOException {
        try (RandomAccessFile table = new RandomAccessFile(file.toFile(), "r")) {
            byte[] tail = new byte[(int) Math.min(TAIL_BYTES, table.length())];
            table.seek(table.length() - tail.length);
            table.readFully(tail);
            String text = new String(tail, ISO_8859_1);
            if (!text.startsWith(SEQUENCE_NUMBER + "\0".repeat(Long.BYTES), text.lastIndexOf(SEQUENCE_NUMBER))) {
                throw new DamageException(file, "has a wrong sequence number");
            }
        }
    }

    /** Whether anything was ever flushed to this flat folder. */
    public static boolean hasTables(Path folder) throws IOException {
        if (Files.notExists(folder)) {
            return false;
        }
        try (DirectoryStream<Path> tables = Files.newDirectoryStream(folder, "*.sst")) {
            return tables.iterator().hasNext();
        }
    }
}
