package dev.tallowpay.pricing;

import dev.tallowpay.rpc.wire.Span;
import java.nio.ByteBuffer;

/**
 * Prices by product name, at 16 bytes each and with no object for the collector to trace. It grows
 * to a fixed size, and from then on a new product may push out another.
 *
 * <p>A slot holds 88 bits of the name's {@link SipHash}, keyed with a salt, and 40 bits of price. A look-up compares at
 * most 32 slots, so it finds another product's price with a chance below 10^-24, and nobody who lacks
 * the salt can do better.
 */
final class PriceTable {
    /** Prices are positive. */
    static final long ABSENT = 0;

    private static final int SLOT_BYTES = 2 * Long.BYTES;
    private static final long PRICE_MASK = (1L << 40) - 1;

    /** An entry is within this many slots of its home. Slots are never emptied, so a search ends at an empty one. */
    private static final int WINDOW = 32;

    /** Parts of the table are named by the top 32 bits of their digests. */
    private static final long ALL_DIGESTS = 1L << 32;

    /** Half a MiB, which keeps neither loop from its calls for more than a millisecond or so. */
    private static final int PART_SLOTS = 1 << 15;

    /**
     * Slots as they are, for another table with the same salt.
     *
     * @param next where the next part begins, or 0
     */
    record Part(ByteBuffer slots, long next) {}

    private final SipHash hash;
    private int maxSlots;

    /** Pairs: the digest's first 64 bits; 24 more and the price. The last window runs past the last home. */
    private long[] words = new long[2 * WINDOW];

    private int homes = 1;
    private int size;
    private int evictions;

    @SuppressWarnings("UnusedVariable") // Without it the compiler would leave the reads out.
    private long fetched;

    PriceTable(long maxBytes, byte[] salt) {
        limitTo(maxBytes);
        hash = new SipHash(salt);
    }

    /** A table that is larger drops the prices that no longer fit. */
    void limitTo(long maxBytes) {
        maxSlots = Math.clamp(maxBytes / SLOT_BYTES, WINDOW, 1 << 28);
        if (slots() > maxSlots) {
            resize(maxSlots);
        }
    }

    int size() {
        return size;
    }

    /** Whether more products would now and then push out others. */
    boolean full() {
        return crowded() && slots() == maxSlots;
    }

    long get(Span name) {
        return get(digestOf(name));
    }

    /** It is the same in all tables that have one salt. */
    SipHash.Digest digestOf(Span name) {
        return hash.of(name);
    }

    long get(SipHash.Digest name) {
        int at = find(name.first(), name.second());
        return at < 0 ? ABSENT : words[at + 1] & PRICE_MASK;
    }

    /** Each look-up misses the cache. With nothing else in between, the processor waits for many together. */
    void fetch(SipHash.Digest[] names) {
        for (SipHash.Digest name : names) {
            fetched += words[home(name.first())];
        }
    }

    /** @param admit whether to add the product if it is not held; one that is held is always updated */
    void put(Span name, long price, boolean admit) {
        SipHash.Digest digest = hash.of(name);
        put(digest.first(), (digest.second() & ~PRICE_MASK) | price, admit);
    }

    Part part(long from) {
        long until = Math.min(ALL_DIGESTS, from + Math.ceilDiv(ALL_DIGESTS * PART_SLOTS, slots()));
        int first = home(from << 32);
        int end = home((until << 32) - 1) + 2 * WINDOW;
        ByteBuffer slots = ByteBuffer.allocate((end - first) * Long.BYTES);
        for (int at = first; at < end; at += 2) {
            long top = words[at] >>> 32;
            if (words[at + 1] != 0 && top >= from && top < until) {
                slots.putLong(words[at]).putLong(words[at + 1]);
            }
        }
        return new Part(slots.flip(), until % ALL_DIGESTS);
    }

    /** Takes in a part of a table that holds {@code total} prices. */
    void putAll(ByteBuffer slots, int total) {
        // A part is one run of homes, and would overflow their windows in a table that had yet to grow.
        int needed = Math.min(maxSlots, 4 * Integer.highestOneBit(total));
        if (slots() < needed) {
            resize(needed);
        }
        while (slots.hasRemaining()) {
            put(slots.getLong(), slots.getLong(), !full());
        }
    }

    private void put(long high, long low, boolean admit) {
        int at = find(high, low);
        if (at >= 0 && words[at + 1] != 0) {
            words[at + 1] = low;
        } else if (admit) {
            if (crowded() && slots() < maxSlots) {
                resize(Math.min(maxSlots, slots() * 2));
            }
            insert(high, low);
        }
    }

    void clear() {
        words = new long[words.length];
        size = 0;
    }

    /** The index of the product's slot, or else of the empty slot where it belongs, or else -1. */
    private int find(long high, long low) {
        int home = home(high);
        for (int at = home; at < home + 2 * WINDOW; at += 2) {
            if (words[at + 1] == 0 || (words[at] == high && ((words[at + 1] ^ low) & ~PRICE_MASK) == 0)) {
                return at;
            }
        }
        return -1;
    }

    private void insert(long high, long low) {
        int at = find(high, low);
        if (at < 0) {
            at = home(high) + 2 * Math.floorMod(evictions++, WINDOW);
        } else {
            size++;
        }
        words[at] = high;
        words[at + 1] = low;
    }

    private void resize(int slots) {
        long[] old = words;
        words = new long[2 * slots];
        homes = slots - WINDOW + 1;
        size = 0;
        for (int at = 0; at < old.length; at += 2) {
            if (old[at + 1] != 0) {
                insert(old[at], old[at + 1]);
            }
        }
    }

    private int home(long high) {
        return 2 * (int) Math.unsignedMultiplyHigh(high, homes);
    }

    private int slots() {
        return words.length / 2;
    }

    /** A table that can still grow does so at half full, before any window is likely to overflow. */
    private boolean crowded() {
        return size >= slots() * (slots() < maxSlots ? 0.5 : 0.8);
    }
}
