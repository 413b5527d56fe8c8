package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.RetryBudget;
import dev.tallowpay.overload.admission.AdmissionSettings.CatchUp;
import dev.tallowpay.rpc.ElapsedClock;
import java.util.Locale;

/**
 * What one gateway's admission is given.
 *
 * @param retryShare the most retries per first attempt; fewer are taken if a tier below asks
 * @param secret signs tickets, and is the same at every gateway
 * @param epochNanos what to add to the loop's clock for a time on which the gateways agree
 * @param queueBytes the most memory that waiting requests may keep
 */
public record EdgeSettings(
        double retryShare, ReportStore memory, byte[] secret, long epochNanos, long queueBytes, CatchUp catchUp) {
    /** An idle gateway keeps 12 to 18 MiB, and the collector needs room to work in. */
    private static final long NODE_BYTES = 24 << 20;

    /** Twice what an idle one keeps. */
    private static final long CONNECTION_BYTES = 8 << 10;

    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    /** For a gateway in this process. The wall clock is read once, so a later step of it changes nothing. */
    public static EdgeSettings of(double retryShare, ReportStore memory, byte[] secret) {
        long epochNanos = System.currentTimeMillis() * 1_000_000 - ElapsedClock.SHARED.nanos();
        return new EdgeSettings(retryShare, memory, secret, epochNanos, queueBytesOf(HEAP_BYTES, 0), CatchUp.PACED);
    }

    /** What waiting requests may keep while so many connections are open. */
    long queueBytesBeside(int connections) {
        return Math.min(queueBytes, queueBytesOf(HEAP_BYTES, connections));
    }

    /** Half, unless the node itself, its calls and its connections would then have too little. */
    static long queueBytesOf(long heapBytes, int connections) {
        return Math.clamp((heapBytes - NODE_BYTES - connections * CONNECTION_BYTES) * 2 / 3, 0, heapBytes / 2);
    }

    /** Takes the topology's {@code catch_up}: {@code paced} or {@code capacity} */
    public EdgeSettings withCatchUp(String label) {
        return new EdgeSettings(
                retryShare, memory, secret, epochNanos, queueBytes, CatchUp.valueOf(label.toUpperCase(Locale.ROOT)));
    }

    /** For a gateway that remembers no earlier run. */
    public static EdgeSettings fresh(byte[] secret) {
        return of(RetryBudget.MAX_SHARE, ReportStore.NONE, secret);
    }
}
