package dev.tallowpay.rpc;

/**
 * The memory that all the sidings of a node share. A call that finds none is refused late, so there should be room for all
 * that the limits of the tier above let through, at any rate of traffic.
 */
final class SidingRoom {
    /** A call's context, its callbacks and its place in the queue, rounded up. */
    static final int BYTES_BESIDE_BODY = 512;

    private long freeBytes;

    SidingRoom(long bytes) {
        freeBytes = bytes;
    }

    static SidingRoom inThisHeap() {
        return new SidingRoom(Runtime.getRuntime().maxMemory() / 8);
    }

    boolean take(int bodyBytes) {
        boolean fits = freeBytes >= bodyBytes + BYTES_BESIDE_BODY;
        if (fits) {
            freeBytes -= bodyBytes + BYTES_BESIDE_BODY;
        }
        return fits;
    }

    void giveBack(int bodyBytes) {
        freeBytes += bodyBytes + BYTES_BESIDE_BODY;
    }
}
