package dev.tallowpay.store.state;

/** Whether the applying thread may read some files just now, and what its reads of them have cost. */
final class FileAccess {
    /** The page cache answers well within this. */
    private static final long DISK_NANOS = 50_000;

    private boolean memoryOnly;
    private long reads;
    private long diskWaitNanos;

    boolean memoryOnly() {
        return memoryOnly;
    }

    void setMemoryOnly(boolean memoryOnly) {
        this.memoryOnly = memoryOnly;
    }

    /** Call after each read. */
    void readSince(long startNanos) {
        long took = System.nanoTime() - startNanos;
        reads++;
        diskWaitNanos += took >= DISK_NANOS ? took : 0;
    }

    /** How many there were since the last call. */
    long takeReads() {
        long since = reads;
        reads = 0;
        return since;
    }

    long diskWaitNanos() {
        return diskWaitNanos;
    }
}
