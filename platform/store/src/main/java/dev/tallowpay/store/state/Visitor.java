package dev.tallowpay.store.state;

/** Takes the rows of a scan, in order, for as long as it returns true. */
interface Visitor {
    boolean visit(byte[] key, byte[] value);
}
