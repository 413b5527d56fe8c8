package dev.tallowpay.overload;

/**
 * The latency of the calls that were under way when latency was seen to rise. If the dependency has only become slower,
 * later calls take as long as they did. If it is saturated, later calls take longer and longer.
 */
final class Plateau {
    final long roseAt;
    private int calls;
    private double latencySum;

    Plateau(long roseAt) {
        this.roseAt = roseAt;
    }

    /** Returns whether the call is one of those that set the level. */
    boolean measure(long startedAt, long latencyNanos) {
        if (startedAt - roseAt > 0) {
            return false;
        }
        calls++;
        latencySum += (double) latencyNanos;
        return true;
    }

    double level() {
        return latencySum / calls;
    }
}
