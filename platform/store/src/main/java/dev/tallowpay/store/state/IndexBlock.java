package dev.tallowpay.store.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The unit in which a {@link Run} is read and checked: entries of 12 bytes, their count, and a checksum. An entry is a
 * hash and a position in the journal.
 */
final class IndexBlock {
    static final int BYTES = 2048;
    static final int ENTRY_BYTES = 12;
    static final int HASH_BITS = 52;
    static final int ENTRIES = 170;

    private static final int HIGH_POSITION_BITS = Long.SIZE - HASH_BITS;
    private static final long POSITIONS = 1L << (HIGH_POSITION_BITS + Integer.SIZE);
    private static final int COUNT_AT = ENTRIES * ENTRY_BYTES;
    private static final int CHECKSUM_AT = COUNT_AT + Integer.BYTES;

    private IndexBlock() {}

    static long hash(ByteBuffer blocks, int entryAt) {
        return blocks.getLong(entryAt) >>> HIGH_POSITION_BITS;
    }

    static long position(ByteBuffer blocks, int entryAt) {
        long high = blocks.getLong(entryAt) & ((1 << HIGH_POSITION_BITS) - 1);
        return (high << Integer.SIZE) | Integer.toUnsignedLong(blocks.getInt(entryAt + Long.BYTES));
    }

    static void put(ByteBuffer blocks, int entryAt, long hash, long position) throws IOException {
        if (position >= POSITIONS) {
            throw new IOException("the journal has reached 16 TiB, which is all that one shard's indexes can address");
        }
        blocks.putLong(entryAt, (hash << HIGH_POSITION_BITS) | (position >>> Integer.SIZE))
                .putInt(entryAt + Long.BYTES, (int) position);
    }

    static void seal(ByteBuffer blocks, int blockAt, int count, int number) {
        blocks.putInt(blockAt + COUNT_AT, count).putInt(blockAt + CHECKSUM_AT, checksum(blocks, blockAt, number));
    }

    static int checkedCount(ByteBuffer blocks, int blockAt, int number, Path file) throws DamageException {
        if (blocks.limit() < blockAt + BYTES
                || blocks.getInt(blockAt + CHECKSUM_AT) != checksum(blocks, blockAt, number)) {
            throw new DamageException(file, "fails its checksum in block " + number);
        }
        return blocks.getInt(blockAt + COUNT_AT);
    }

    private static int checksum(ByteBuffer blocks, int blockAt, int number) {
        CRC32C checksum = new CRC32C();
        checksum.update(blocks.slice(blockAt, CHECKSUM_AT));
        return StoredFile.checksum(checksum, number);
    }
}
