package dev.tallowpay.overload;

/** Memory that several queues share. Not thread-safe. */
public final class ByteAllowance {
    private long totalBytes;
    private long usedBytes;

    public ByteAllowance(long totalBytes) {
        this.totalBytes = totalBytes;
    }

    /** What is in use stays, even if that is more. */
    public void resize(long bytes) {
        totalBytes = bytes;
    }

    /** Whether no more than this part of the whole would be in use with so many more bytes. */
    public boolean fits(int bytes, double part) {
        return usedBytes + bytes <= part * totalBytes;
    }

    /** A negative number gives back. */
    public void add(int bytes) {
        usedBytes += bytes;
    }
}
