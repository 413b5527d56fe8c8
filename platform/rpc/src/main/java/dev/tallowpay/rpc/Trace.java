package dev.tallowpay.rpc;

/** The 128-bit W3C trace id of an attempt, carried through every tier. */
public record Trace(long high, long low) {
    /** For work that no caller asked for. */
    public static final Trace NONE = new Trace(0, 0);
}
