package dev.tallowpay.store.backup;

/** A group's state after one entry of its archived log, and the base from which it can be made. */
public record ArchivedState(long cluster, int group, BaseName base, long index, long timeMs) {}
