package dev.tallowpay.store.table;

/**
 * How a replica spends memory. All of it follows the heap's size, so a topology has one size to set, and none of
 * it grows with the data. It lies outside the heap, where no collection stops the replica in order to move it.
 *
 * @param bufferBytes a write buffer is flushed at this size. There are two
 * @param cacheBytes for carts and products, as much for history's filters, and twice as much for accounts. Each takes memory as it fills
 * @param keyFilterBytes for the table's keys
 * @param blockCacheBytes RocksDB's, for data, indexes and filters alike
 */
public record MemoryBudget(int bufferBytes, long cacheBytes, int keyFilterBytes, long blockCacheBytes) {
    /** A restart applies again what the buffers held, so they do not grow past this. */
    private static final int LARGEST_BUFFER_BYTES = 32 * 1024 * 1024;

    /** Room for 100 million keys. Their hashes have 32 bits, so beyond that more room helps little. */
    private static final int LARGEST_FILTER_BYTES = 128 * 1024 * 1024;

    /** The most bytes of commands between two flushes. A replica with a small heap is likely to be a slow one. */
    public long replayBytes() {
        return 6L * bufferBytes;
    }

    public static MemoryBudget forHeap(long heapBytes) {
        return new MemoryBudget(
                (int) Math.min(heapBytes / 16, LARGEST_BUFFER_BYTES),
                heapBytes / 4,
                (int) Math.min(heapBytes / 16, LARGEST_FILTER_BYTES),
                heapBytes / 8);
    }
}
