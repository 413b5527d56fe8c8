package dev.tallowpay.store.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A file of index entries, by hash and then newest first. With its {@link RunContents} a search reads one block, and one
 * more for each time that the run has doubled since those stopped growing.
 */
final class Run implements AutoCloseable {
    static final String SUFFIX = ".run";

    private final StoredFile file;
    private final RunContents contents;

    private Run(StoredFile file, RunContents contents) {
        this.file = file;
        this.contents = contents;
    }

    static Run open(Path path) throws IOException {
        return open(path, RunContents.MOST_HASHES);
    }

    static Run open(Path path, int mostHashes) throws IOException {
        StoredFile file = StoredFile.open(path);
        try {
            return new Run(file, RunContents.read(file, mostHashes));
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

    StoredFile file() {
        return file;
    }

    String name() {
        return file.path().getFileName().toString();
    }

    int blocks() {
        return contents.blocks();
    }

    long bytes() {
        return (long) blocks() * (IndexBlock.BYTES + Long.BYTES) + RunContents.TRAILER_BYTES;
    }

    /** The first result that is not null, among the positions that have the hash. */
    <T> @Nullable T find(long hash, ByteBuffer block, LongFunction<@Nullable T> confirm) throws IOException {
        for (int number = firstBlockOf(hash, block); contents.mayReach(number, hash); number++) {
            int count = read(number, block);
            int entry = countBelow(count, i -> IndexBlock.hash(block, i * IndexBlock.ENTRY_BYTES) < hash);
            for (; entry < count && IndexBlock.hash(block, entry * IndexBlock.ENTRY_BYTES) == hash; entry++) {
                T found = confirm.apply(IndexBlock.position(block, entry * IndexBlock.ENTRY_BYTES));
                if (found != null) {
                    return found;
                }
            }
            if (entry < count) {
                break;
            }
        }
        return null;
    }

    /** The last block that begins below the hash, or the first of all. */
    private int firstBlockOf(long hash, ByteBuffer block) throws IOException {
        int low = contents.strideOf(hash);
        for (int high = Math.min(low + contents.stride(), blocks()); high - low > 1; ) {
            int middle = (low + high) >>> 1;
            read(middle, block);
            if (IndexBlock.hash(block, 0) < hash) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns how many entries it has. */
    private int read(int number, ByteBuffer block) throws IOException {
        file.read(block.clear(), (long) number * IndexBlock.BYTES);
        return IndexBlock.checkedCount(block, 0, number, file.path());
    }

    @Override
    public void close() {
        file.close();
    }

    static int countBelow(int count, IntPredicate isBelow) {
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
}
