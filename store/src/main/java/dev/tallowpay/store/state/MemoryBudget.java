package dev.tallowpay.store.state;

/**
 * How a replica spends memory. All of it follows the heap, so a topology has one size to set, and none of
 * it grows with the data.
 *
 * @param bufferBytes a write buffer is flushed at this size. There are two, on the heap
 * @param headCacheBytes on the heap
 * @param blockCacheBytes RocksDB's, for data, indexes and filters alike; outside the heap
 */
record MemoryBudget(int bufferBytes, long headCacheBytes, long blockCacheBytes) {
    /** A restart applies again what the buffers held, so they do not grow past this. */
    private static final int LARGEST_BUFFER_BYTES = 32 * 1024 * 1024;

    static MemoryBudget forHeap(long heapBytes) {
        return new MemoryBudget((int) Math.min(heapBytes / 16, LARGEST_BUFFER_BYTES), heapBytes / 4, heapBytes / 8);
    }
}
