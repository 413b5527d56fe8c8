package dev.tallowpay.store.state;

import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.Semaphore;

/**
 * A Bloom filter of all the shard's once-keys, for owners whose own {@link KeyFilter} has filled. It answers with one
 * read of memory, where a search of the history takes as long as all the rest of a checkout.
 *
 * <p>It is never stored. The applying thread adds every key that it settles, and a {@link KeyScan} adds those of
 * earlier runs, slot by slot. Until a slot has been scanned, any of its keys may be there.
 */
final class ShardKeyFilter {
    private static final VarHandle WORD = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int PROBES = 4;
    private static final int BITS_PER_PROBE = Integer.numberOfTrailingZeros(Long.SIZE);

    /** All of a key's bits are in one word. */
    private final ByteBuffer words;

    private final Semaphore unanswered = new Semaphore(0);
    private volatile int scannedSlots;

    ShardKeyFilter(int bytes, Arena memory) {
        words = memory.allocate(bytes, Long.BYTES).asByteBuffer();
    }

    /** Any thread may call it. */
    void add(byte[] key) {
        long hash = StorageKeys.hash(key);
        long _ = (long) WORD.getAndBitwiseOr(words, wordAt(hash), bits(hash));
    }

    boolean mayContain(byte[] key) {
        if (StorageKeys.slot(key) >= scannedSlots) {
            unanswered.release();
            return true;
        }
        long hash = StorageKeys.hash(key);
        return (~(long) WORD.getAcquire(words, wordAt(hash)) & bits(hash)) == 0;
    }

    /** Blocks until this many more keys have been asked about in slots that are not yet scanned. */
    void awaitUnanswered(int keys) throws InterruptedException {
        unanswered.drainPermits();
        unanswered.acquire(keys);
    }

    /** Call once every stored key of the slots below this one has been added. */
    void scannedUntil(int slot) {
        scannedSlots = slot;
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
