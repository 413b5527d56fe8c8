package dev.tallowpay.pricing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.domain.Digests;
import java.util.Arrays;

/**
 * The size of a node's copy of the catalog, and how eagerly it is filled.
 *
 * @param tableBytes the most memory that prices may take, over all shards
 * @param prefetchRows how many further prices each read-through brings back with it
 * @param salt for the digests of product names; the same on every node of a cluster, and unknown outside it
 */
public record PricingSettings(long tableBytes, int prefetchRows, byte[] salt) {
    /** A heap of 128 MiB holds a million prices, in a table that is 60% full. */
    public static PricingSettings forHeap(long heapBytes, byte[] clusterSecret) {
        byte[] salt = Digests.sha256("price table".getBytes(UTF_8), clusterSecret);
        return new PricingSettings(heapBytes / 5, 128, Arrays.copyOf(salt, SipHash.KEY_BYTES));
    }
}
