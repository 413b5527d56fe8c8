package dev.tallowpay.overload;

/** Events per second, averaged with a memory of about two seconds. Not thread-safe. */
public final class RateMeter {
    private static final double MEMORY_NANOS = 2e9;
    private static final double SHORTEST_SPAN_NANOS = 2.5e8;

    private final long startedAt;
    private long updatedAt;
    private double count;

    public RateMeter(long now) {
        startedAt = now;
        updatedAt = now;
    }

    public void record(long now) {
        count = countAt(now) + 1;
        updatedAt = now;
    }

    public double perSecond(long now) {
        double age = Math.max(SHORTEST_SPAN_NANOS, (double) (now - startedAt));
        double spanNanos = -MEMORY_NANOS * Math.expm1(-age / MEMORY_NANOS);
        // Whoever asks has usually just been counted, which at low rates would inflate the answer.
        return Math.max(0, countAt(now) - 1) * 1e9 / spanNanos;
    }

    public long nanosSinceLast(long now) {
        return now - updatedAt;
    }

    private double countAt(long now) {
        return count * Math.exp((updatedAt - now) / MEMORY_NANOS);
    }
}
