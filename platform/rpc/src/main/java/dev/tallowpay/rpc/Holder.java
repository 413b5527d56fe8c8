package dev.tallowpay.rpc;

/**
 * A store process, as the holder of the seat that it is named for.
 *
 * @param generation 0 for a seat's first holder, and higher for each that follows
 */
public record Holder(Peer peer, int generation) {}
