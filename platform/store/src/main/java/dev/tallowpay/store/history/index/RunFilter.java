package dev.tallowpay.store.history.index;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Makes the filter that a run has up to format 8. An earlier release needs it if it takes this replica's state. */
final class RunFilter implements AutoCloseable {
    private static final int BYTES_PER_KEY = 2;

    /** It is made twice as large only up to this part of the memory for all. */
    private static final int SMALL_SHARE = 32;

    /** Those releases may halve it four times. */
    private static final int STEP_BYTES = 16 * Bloom.BUCKET_BYTES;

    private final long mostBytes;
    private @Nullable Bloom filter;

    /** All keys, for as long as its size is not known. */
    private long[] hashes = {};

    private int count;

    RunFilter(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** Told before the first key, this spares it the memory for all. */
    Bloom expectKeys(long keys) {
        long ample = Math.min(2 * keys * BYTES_PER_KEY, mostBytes / SMALL_SHARE);
        long bytes = Math.clamp(keys * BYTES_PER_KEY, ample, mostBytes);
        filter = new Bloom((bytes / STEP_BYTES + 1) * STEP_BYTES, Bloom.MOST_WORDS);
        return filter;
    }

    void add(ItemBatch keys) {
        if (filter != null) {
            filter.addAll(keys.keys, keys.count);
            return;
        }
        if (count + keys.count > hashes.length) {
            hashes = Arrays.copyOf(hashes, Math.max(count + keys.count, 2 * count));
        }
        System.arraycopy(keys.keys, 0, hashes, count, keys.count);
        count += keys.count;
    }

    /** Returns how many bytes it has. */
    long writeTo(Bloom.Sink out) throws IOException {
        Bloom whole = filter == null ? expectKeys(count) : filter;
        whole.addAll(hashes, count);
        whole.writeTo(out);
        return whole.bytes();
    }

    @Override
    public void close() {
        if (filter != null) {
            filter.free();
        }
    }
}
