package dev.tallowpay.store.history.index;

/** The indexes of a slot. An item of each has a key, a rank and perhaps a value, and they are sorted by key and then by rank. */
public enum IndexKind {
    /** A block's number, and then its {@link BlockPlace}. */
    PLACES(true),
    /** The hash of an owner and its key's serial, and a block. It also finds a shopper's order. */
    KEYS(false),
    /**
     * The hash of an owner and of an order or a top-up, and a block. Up to format 6, also the hash of each owner's last
     * entry in a block, which earlier releases keep and never ask for.
     */
    CREDITS(false),
    /** The hash of an owner, the last of its sequences in a block, and that block. From format 7, with some of that entry's digest. */
    PAGES(true);

    /** A constant, so that the compiler need not divide. */
    static final int COUNT = 4;

    private static final IndexKind[] ALL = values();

    private final boolean hasValues;

    IndexKind(boolean hasValues) {
        this.hasValues = hasValues;
    }

    /** A partition is one index of one slot. */
    int partition(int slot) {
        return slot * COUNT + ordinal();
    }

    static IndexKind of(int partition) {
        return ALL[partition % COUNT];
    }

    static int slotOf(int partition) {
        return partition / COUNT;
    }

    boolean hasValues() {
        return hasValues;
    }
}
