package dev.tallowpay.store.history.index;

/** Fills one {@link IndexPage} after another. */
interface PageWriter {
    /** Takes sorted items from that place on, and returns the place of the first for which the page has no room. */
    int add(ItemBatch items, int from);

    /** The page without its checksum, which is good until {@link #clear}. */
    byte[] finish();

    void clear();
}
