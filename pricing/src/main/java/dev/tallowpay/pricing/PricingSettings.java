package dev.tallowpay.pricing;

/**
 * The size of a node's copy of the catalog, and how eagerly it is filled.
 *
 * @param tableBytes the most memory that prices may take, over all shards
 * @param prefetchRows how many further prices each read-through brings back with it
 */
public record PricingSettings(long tableBytes, int prefetchRows) {
    /** A heap of 128 MiB holds a million prices, in a table that is 60% full. */
    public static PricingSettings forHeap(long heapBytes) {
        return new PricingSettings(heapBytes / 5, 128);
    }
}
