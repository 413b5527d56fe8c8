package dev.tallowpay.store.history.index;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Stands on one item of an index after another, in their order. */
public abstract class ItemCursor {
    int partition;
    long key;
    long rank;
    long value;

    ItemCursor() {}

    /** Goes to the first item, or to the next. False at the end. */
    public abstract boolean next() throws IOException;

    public final long key() {
        return key;
    }

    public final long rank() {
        return rank;
    }

    public final long value() {
        return value;
    }

    /** That the item points to. Not for {@link IndexKind#PLACES}. */
    public final int block() {
        return (int) (IndexKind.of(partition).hasValues() ? value : rank);
    }

    /** For an item of {@link IndexKind#PAGES}: whether it vouches for this digest of its entry. */
    public final boolean hasDigest(long digest) {
        long kept = value >>> Integer.SIZE;
        return kept != 0 && kept == pageValue(0, digest) >>> Integer.SIZE;
    }

    /** A wrong entry has one chance in 2^31. One more bit would cost the item a byte. */
    static long pageValue(int block, long digest) {
        return digest >>> (Integer.SIZE + 1) << Integer.SIZE | block;
    }

    /** The run that the item was read from, if any. */
    @Nullable
    RunFile source() {
        return null;
    }

    final int compareTo(int otherPartition, long otherKey, long otherRank) {
        if (partition != otherPartition) {
            return Integer.compare(partition, otherPartition);
        }
        return key == otherKey ? Long.compare(rank, otherRank) : Long.compareUnsigned(key, otherKey);
    }

    final void standOn(int newPartition, long newKey, long newRank, long newValue) {
        partition = newPartition;
        key = newKey;
        rank = newRank;
        value = newValue;
    }
}
