package dev.tallowpay.harness.load;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Grows the heap to what a workload will need, before the clock starts. The first touch of a page is slow, above all on
 * a virtual machine, and a generator that has to grow just as refusals set in falls seconds behind.
 */
final class HeapWarmer {
    /** For each request a second: two seconds of garbage, and the callers who wait to retry when most are refused. */
    private static final long BYTES_PER_RATE = 24 * 1024;

    private static final double MOST_OF_HEAP = 0.5;
    private static final int PIECE_BYTES = 128 * 1024;

    private HeapWarmer() {}

    /** It helps only if the collector keeps the pages, as the launcher tells it to. */
    static void warmFor(double peakPerSecond) {
        double bytes = Math.min(
                peakPerSecond * BYTES_PER_RATE,
                MOST_OF_HEAP * Runtime.getRuntime().maxMemory());
        ByteBuffer[] ballast = new ByteBuffer[(int) (bytes / PIECE_BYTES)];
        Arrays.setAll(ballast, _ -> ByteBuffer.allocate(PIECE_BYTES));
        Arrays.fill(ballast, null);
        System.gc();
    }
}
