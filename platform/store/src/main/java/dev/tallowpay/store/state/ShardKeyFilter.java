package dev.tallowpay.store.state;

import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A Bloom filter of all the shard's once-keys, for owners whose own {@link KeyFilter} has filled. It answers with one
 * read of memory, where a search of the history takes several times as long as all the rest of a checkout.
 *
 * <p>The applying thread adds every key that it settles, and a {@link KeyLoader} adds those that were stored before
 * this start. Until it has finished, any key may be there. Keys are given by their {@link StorageKeys#shortHash}.
 */
final class ShardKeyFilter {
    private static final VarHandle WORD = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int PROBES = 4;
    private static final int BITS_PER_PROBE = Integer.numberOfTrailingZeros(Long.SIZE);

    /** All of a key's bits are in one word. */
    private final ByteBuffer words;

    private volatile boolean loaded;

    /** Keeps the compiler from dropping a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    ShardKeyFilter(int bytes, Arena memory) {
        words = memory.allocate(bytes, Long.BYTES).asByteBuffer();
    }

    /** With a key for each bit, nine new keys in ten pass. */
    boolean isUsefulWith(long keys) {
        return keys < (long) words.capacity() * Byte.SIZE;
    }

    /** Any thread may call it. */
    void add(int key) {
        set(StorageKeys.spread(key));
    }

    /** For a filter of an index's hashes. Their order is that of the words, so a run is added in one sweep. */
    void addIndexed(long hash) {
        set(widen(hash));
    }

    boolean mayContainIndexed(long hash) {
        return isSet(widen(hash));
    }

    static long widen(long hash) {
        return (hash << (Long.SIZE - IndexBlock.HASH_BITS) >>> Integer.SIZE << Integer.SIZE)
                | Integer.toUnsignedLong((int) hash);
    }

    private void set(long hash) {
        long _ = (long) WORD.getAndBitwiseOr(words, wordAt(hash), bits(hash));
    }

    void addAll(int[] keys) {
        // Atomic writes would miss the cache one after another.
        prefetch(Arrays.stream(keys).mapToLong(StorageKeys::spread).toArray());
        for (int key : keys) {
            add(key);
        }
    }

    boolean mayContain(int key) {
        return isSet(StorageKeys.spread(key));
    }

    private boolean isSet(long hash) {
        return !loaded || (~(long) WORD.getAcquire(words, wordAt(hash)) & bits(hash)) == 0;
    }

    /** Reads the words of these spread or widened hashes, so that their misses of the processor's cache overlap. */
    void prefetch(long[] hashes) {
        long sum = 0;
        for (long hash : hashes) {
            sum += words.getLong(wordAt(hash));
        }
        prefetched = sum;
    }

    /** Call once every key that was stored before this start has been added. */
    void markLoaded() {
        loaded = true;
    }

    private int wordAt(long hash) {
        return (int) (((hash >>> Integer.SIZE) * (words.capacity() / Long.BYTES)) >>> Integer.SIZE) * Long.BYTES;
    }

    private static long bits(long hash) {
        long bits = 0;
        for (int probe = 0; probe < PROBES; probe++) {
            bits |= 1L << (hash >>> (probe * BITS_PER_PROBE));
        }
        return bits;
    }
}
