package dev.tallowpay.overload.admission;

/** Why an attempt did nothing. */
public enum Reason {
    EXPIRED,
    /** A concurrency limit or a queue is full. */
    OVERLOADED,
    /** Its caller or tenant has more than a fair part of one. */
    UNFAIR,
    /** Nothing sent this way has completed lately. */
    STALLED,
    /** Nothing that could serve it can be reached. */
    UNAVAILABLE,
    /** The spare is spent. */
    RETRY_BUDGET;

    /** Whether it shows a path that is closed, and not merely full. */
    public boolean closesPath() {
        return this == STALLED || this == UNAVAILABLE;
    }
}
