package dev.tallowpay.store.cold;

/**
 * Reads something from the state's files into memory, ahead of the applying thread. It changes no state and yields no
 * answer, so it may run on any thread, late, twice or never.
 */
public record Fetch(Kind kind, Runnable read) {
    /** By what it costs. */
    public enum Kind {
        /** An account, a key or some rows. */
        RECORD,
        /** The credits of an order, for which every run of an index is searched. */
        CREDITS,
        /** Many events of a feed, each of which is a read of its own. */
        STATEMENT,
        /** A page of the feed of all orders. It waits for the archive itself. */
        FEED,
        /** A block that only the archive has. */
        ARCHIVED
    }
}
