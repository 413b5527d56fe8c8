package dev.tallowpay.store.rows;

import java.util.List;

/** What a {@link CacheLoader} fills. For the applying thread. */
interface Cache {
    /** From now on, another thread may read values as they stand, for {@link #offer}. No entry has been applied yet. */
    default void beginOffers() {}

    /** Keeps those values that cannot have been replaced since offers began. Returns false once it wants no more. */
    boolean offer(List<byte[]> keys, List<byte[]> values);

    default void endOffers() {}

    /** How often a row had to be sought in the table. */
    long misses();
}
