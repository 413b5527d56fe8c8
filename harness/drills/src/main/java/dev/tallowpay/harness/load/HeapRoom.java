package dev.tallowpay.harness.load;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * How much heap the collector lets fill before it runs. Each collection visits every caller who waits, so at a high rate
 * they must be further apart than callers wait. See journal/load-generator.md.
 */
final class HeapRoom {
    /** For each request a second: half a minute of garbage, and the callers who wait. */
    private static final long BYTES_PER_RATE = 96 * 1024;

    private static final long LEAST_BYTES = 1L << 30;
    private static final double MOST_OF_HEAP = 0.75;
    private static final int PIECE_BYTES = 128 * 1024;

    private HeapRoom() {}

    /** Left to itself the heap would grow to its limit, all of it touched afresh. */
    static void keepSmall() {
        set(LEAST_BYTES);
    }

    /**
     * Makes the room, and touches it. The first touch of a page is slow, above all on a virtual machine, and a generator
     * that has to grow just as refusals set in falls seconds behind. The launcher tells the collector to keep the pages.
     */
    static void reserveFor(double peakPerSecond) {
        long bytes = (long) Math.min(
                peakPerSecond * BYTES_PER_RATE,
                MOST_OF_HEAP * Runtime.getRuntime().maxMemory());
        release();
        ByteBuffer[] ballast = new ByteBuffer[(int) (bytes / PIECE_BYTES)];
        Arrays.setAll(ballast, _ -> ByteBuffer.allocate(PIECE_BYTES));
        Arrays.fill(ballast, null);
        System.gc();
        set(Math.max(LEAST_BYTES, bytes));
    }

    /** For the checker, which comes next. */
    static void release() {
        set(Long.MAX_VALUE);
    }

    private static void set(long bytes) {
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .setVMOption(
                        "SoftMaxHeapSize",
                        Long.toString(Math.min(bytes, Runtime.getRuntime().maxMemory())));
    }
}
