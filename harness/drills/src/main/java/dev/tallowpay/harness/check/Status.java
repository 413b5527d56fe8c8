package dev.tallowpay.harness.check;

/** What became of one check. */
public enum Status {
    HELD,
    BROKEN,
    /** The record lacks what the check needs. */
    NOT_RUN
}
