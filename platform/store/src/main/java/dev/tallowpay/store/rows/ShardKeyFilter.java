package dev.tallowpay.store.rows;

import dev.tallowpay.store.table.RawMemory;
import dev.tallowpay.store.table.StorageKeys;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A Bloom filter of the keys of all the shard's rows. It answers with one read of memory, where a search of the table
 * takes longer than all the rest of a checkout.
 *
 * <p>The applying thread adds every key that it creates, and a {@link KeyLoader} adds those that were stored before
 * this start. Until it has finished, any key may be there. Keys are given by their {@link StorageKeys#shortHash}.
 */
public final class ShardKeyFilter {
    private static final VarHandle WORD = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int PROBES = 4;
    private static final int BITS_PER_PROBE = Integer.numberOfTrailingZeros(Long.SIZE);

    /** All of a key's bits are in one word. */
    private final ByteBuffer words;

    /** The same, for prefetches. */
    private final RawMemory raw;

    private final long wordCount;

    private volatile boolean loaded;

    public ShardKeyFilter(int bytes, Arena memory) {
        raw = new RawMemory(memory, bytes);
        words = raw.segment().asByteBuffer();
        wordCount = bytes / Long.BYTES;
    }

    /** With a key for each bit, nine new keys in ten pass. */
    public boolean isUsefulWith(long keys) {
        return keys < (long) words.capacity() * Byte.SIZE;
    }

    /** Any thread may call it. */
    public void add(int key) {
        set(StorageKeys.spread(key));
    }

    private void set(long hash) {
        long _ = (long) WORD.getAndBitwiseOr(words, wordAt(hash), bits(hash));
    }

    public void addAll(int[] keys) {
        // Atomic writes would miss the cache one after another.
        prefetch(Arrays.stream(keys).mapToLong(StorageKeys::spread).toArray(), keys.length);
        for (int key : keys) {
            add(key);
        }
    }

    public boolean mayContain(int key) {
        return isSet(StorageKeys.spread(key));
    }

    boolean isSet(long hash) {
        return !loaded || (~(long) WORD.getAcquire(words, wordAt(hash)) & bits(hash)) == 0;
    }

    /** Reads the words of these spread hashes, so that their misses of the processor's cache overlap. Closing must wait for the caller. */
    public void prefetch(long[] hashes, int count) {
        long[] places = new long[count];
        for (int i = 0; i < count; i++) {
            places[i] = wordAt(hashes[i]);
        }
        raw.getAll(places, count);
    }

    long wordOf(long hash) {
        return raw.get(wordAt(hash));
    }

    /** Call once every key that was stored before this start has been added. */
    public void markLoaded() {
        loaded = true;
    }

    private int wordAt(long hash) {
        return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE) * Long.BYTES;
    }

    private static long bits(long hash) {
        long bits = 0;
        for (int probe = 0; probe < PROBES; probe++) {
            bits |= 1L << (hash >>> (probe * BITS_PER_PROBE));
        }
        return bits;
    }
}
