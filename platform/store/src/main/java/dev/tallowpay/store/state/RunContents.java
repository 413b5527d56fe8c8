package dev.tallowpay.store.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The end of a {@link Run}'s file: each block's first hash, the number of blocks, and a checksum of those. Memory holds
 * the hash of every block or, of a large run, every so many.
 */
final class RunContents {
    static final int TRAILER_BYTES = 2 * Integer.BYTES;

    /** The runs that reach it are few, as each tier's are four times as large as the last's. */
    static final int MOST_HASHES = (int) Math.min(Runtime.getRuntime().maxMemory() / 128 / Long.BYTES, 1 << 24);

    private static final int BLOCKS_AT_ONCE = 64;
    private static final int HASHES_AT_ONCE = 8192;

    private final int blocks;
    private final int stride;
    private final long[] firstHashes;

    private RunContents(int blocks, int mostHashes) {
        this.blocks = blocks;
        stride = Math.max(1, Math.ceilDiv(blocks, mostHashes));
        firstHashes = new long[Math.ceilDiv(blocks, stride)];
    }

    /** Appends it to the blocks, which it reads back, since their hashes might not fit in memory. */
    static void write(StoredFile file, int blocks, SyncedOutput out) throws IOException {
        CRC32C checksum = new CRC32C();
        ByteBuffer read = ByteBuffer.allocate(BLOCKS_AT_ONCE * IndexBlock.BYTES);
        ByteBuffer hashes = ByteBuffer.allocate(HASHES_AT_ONCE * Long.BYTES + TRAILER_BYTES);
        for (int block = 0; block < blocks; block++) {
            int at = block % BLOCKS_AT_ONCE * IndexBlock.BYTES;
            if (at == 0) {
                file.read(read.clear(), (long) block * IndexBlock.BYTES);
            }
            IndexBlock.checkedCount(read, at, block, file.path());
            if (hashes.putLong(IndexBlock.hash(read, at)).remaining() == TRAILER_BYTES) {
                checksum.update(hashes.array(), 0, hashes.position());
                out.write(hashes.flip());
                hashes.clear();
            }
        }
        checksum.update(hashes.putInt(blocks).array(), 0, hashes.position());
        out.write(hashes.putInt((int) checksum.getValue()).flip());
    }

    static RunContents read(StoredFile file, int mostHashes) throws IOException {
        int blocks = (int) (file.channel().size() / (IndexBlock.BYTES + Long.BYTES));
        RunContents contents = new RunContents(blocks, mostHashes);
        CRC32C checksum = new CRC32C();
        long offset = (long) blocks * IndexBlock.BYTES;
        ByteBuffer hashes = ByteBuffer.allocate(HASHES_AT_ONCE * Long.BYTES);
        for (int block = 0; block < blocks; ) {
            int bytes = Math.min(HASHES_AT_ONCE, blocks - block) * Long.BYTES;
            file.read(hashes.clear().limit(bytes), offset).limit(bytes);
            checksum.update(hashes.array(), 0, bytes);
            offset += bytes;
            for (; hashes.hasRemaining(); block++) {
                long hash = hashes.getLong();
                if (block % contents.stride == 0) {
                    contents.firstHashes[block / contents.stride] = hash;
                }
            }
        }
        ByteBuffer trailer = file.read(ByteBuffer.allocate(TRAILER_BYTES), offset);
        checksum.update(trailer.array(), 0, Integer.BYTES);
        if (trailer.limit() < TRAILER_BYTES
                || trailer.getInt() != blocks
                || trailer.getInt() != (int) checksum.getValue()) {
            throw new DamageException(file.path(), "fails its checksum at the end");
        }
        return contents;
    }

    int blocks() {
        return blocks;
    }

    /** How many blocks share a hash in memory. */
    int stride() {
        return stride;
    }

    /** The first of the blocks, a stride of them, in which entries with this hash may begin. */
    int strideOf(long hash) {
        return Math.max(0, Run.countBelow(firstHashes.length, i -> firstHashes[i] < hash) - 1) * stride;
    }

    /** False if the block is known to begin after the hash. */
    boolean mayReach(int block, long hash) {
        return block < blocks && firstHashes[block / stride] <= hash;
    }
}
