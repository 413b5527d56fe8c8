package dev.tallowpay.store.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file of index entries, by hash and then newest first. It ends with each block's first hash, the number of blocks,
 * and a checksum of those. They are held in memory, so a search reads one block.
 */
final class Run implements AutoCloseable {
    static final String SUFFIX = ".run";
    static final int TRAILER_BYTES = 2 * Integer.BYTES;

    private final StoredFile file;
    private final long[] firstHashes;

    private Run(StoredFile file, long[] firstHashes) {
        this.file = file;
        this.firstHashes = firstHashes;
    }

    static Run open(Path path) throws IOException {
        StoredFile file = StoredFile.open(path);
        try {
            return new Run(file, readFirstHashes(file));
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    static void verify(Path path) throws IOException {
        try (Run run = open(path)) {
            RunCursor.merge(List.of(run), false, (_, _) -> {});
        }
    }

    static int checksumOfEnd(ByteBuffer end) {
        CRC32C checksum = new CRC32C();
        checksum.update(end.slice(0, end.capacity() - Integer.BYTES));
        return (int) checksum.getValue();
    }

    StoredFile file() {
        return file;
    }

    String name() {
        return file.path().getFileName().toString();
    }

    int blocks() {
        return firstHashes.length;
    }

    long bytes() {
        return (long) blocks() * (IndexBlock.BYTES + Long.BYTES) + TRAILER_BYTES;
    }

    /** The first result that is not null, among the positions that have the hash. */
    <T> @Nullable T find(long hash, ByteBuffer block, LongFunction<@Nullable T> confirm) throws IOException {
        for (int number = Math.max(0, countBelow(blocks(), i -> firstHashes[i] < hash) - 1);
                number < blocks() && firstHashes[number] <= hash;
                number++) {
            file.read(block.clear(), (long) number * IndexBlock.BYTES);
            int count = IndexBlock.checkedCount(block, 0, number, file.path());
            int entry = countBelow(count, i -> IndexBlock.hash(block, i * IndexBlock.ENTRY_BYTES) < hash);
            for (; entry < count && IndexBlock.hash(block, entry * IndexBlock.ENTRY_BYTES) == hash; entry++) {
                T found = confirm.apply(IndexBlock.position(block, entry * IndexBlock.ENTRY_BYTES));
                if (found != null) {
                    return found;
                }
            }
        }
        return null;
    }

    @Override
    public void close() {
        file.close();
    }

    private static int countBelow(int count, IntPredicate isBelow) {
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (isBelow.test(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static long[] readFirstHashes(StoredFile file) throws IOException {
        int blocks = (int) (file.channel().size() / (IndexBlock.BYTES + Long.BYTES));
        ByteBuffer end =
                file.read(ByteBuffer.allocate(blocks * Long.BYTES + TRAILER_BYTES), (long) blocks * IndexBlock.BYTES);
        int trailer = blocks * Long.BYTES;
        if (end.limit() < end.capacity()
                || end.getInt(trailer) != blocks
                || end.getInt(trailer + Integer.BYTES) != checksumOfEnd(end)) {
            throw new DamageException(file.path(), "fails its checksum at the end");
        }
        long[] hashes = new long[blocks];
        end.asLongBuffer().get(hashes);
        return hashes;
    }
}
