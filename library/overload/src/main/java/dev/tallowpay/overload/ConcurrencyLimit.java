package dev.tallowpay.overload;

/** Decides how much work may be in flight. A {@link Gate} enforces it, and calls it under its lock. */
public interface ConcurrencyLimit {
    double current();

    /**
     * A call ended.
     *
     * @param queuedNanos the part of the latency spent waiting behind other work
     */
    void sample(long now, int weight, long latencyNanos, long queuedNanos);

    /** The work that counts against this limit, told before the sample of each answer. */
    default void inFlight(int weight) {}

    /** A call ended without an answer, on a path that is not known to be stalled. */
    default void unanswered(long now, int weight, long latencyNanos) {}

    /** A new limit for the same dependency, which tolerates less queueing and so gives way first. */
    ConcurrencyLimit stricter();

    /** A call was turned away at the limit. */
    void reached();

    /** A stall ended. Samples from before it say nothing about now. */
    void resume(long now);

    /** The same as {@link #resume}, after a stall in which the dependency was gone, and so is likely to be cold. */
    default void resumeCold(long now) {
        resume(now);
    }
}
