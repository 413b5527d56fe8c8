package dev.tallowpay.raft.snapshot;

/**
 * The steps of a transfer. Tests make them small.
 *
 * @param chunkBytes the most that one message carries
 * @param blockBytes how much is written between syncs, and compared at once in a file that differs somewhere; a multiple
 *     of {@code chunkBytes}. One large sync would hold up the log of every process on the same file system
 * @param spanBytes how much is compared at once until then; a multiple of {@code blockBytes}. Each costs a round trip
 * @param names the most that one message lists
 */
record TransferSizes(int chunkBytes, int blockBytes, int spanBytes, int names) {
    static final TransferSizes USUAL = new TransferSizes(256 << 10, 4 << 20, 128 << 20, 4_096);
}
