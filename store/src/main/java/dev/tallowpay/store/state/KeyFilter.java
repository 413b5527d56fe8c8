package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;

/**
 * Bloom filters of one owner's once-keys. Nearly every key that arrives is new, and this says so without a search of the
 * history. It is wrong about one new key in 60 with 50 keys, and one in 12 with 300, each of which costs only that search.
 *
 * @param all 64 bytes that hold every key. Older releases read only these, and drop the generations when they write.
 * @param generations empty while the keys are few. Then a copy of {@code all} as it was, and filters of the keys since,
 *     each twice the size of the last. Every key is in one of them.
 */
record KeyFilter(ByteString all, List<ByteString> generations) {
    private static final int BYTES = 64;
    private static final int LARGEST_BYTES = 512;
    private static final int PROBES = 3;
    private static final int TOP_BITS_PER_PROBE = Integer.numberOfTrailingZeros(BYTES * Byte.SIZE);
    private static final int LOW_BITS_PER_PROBE = Integer.numberOfTrailingZeros(LARGEST_BYTES * Byte.SIZE);

    /** A filter with this share of its bits set holds about a key for each byte, and is wrong one time in 30. */
    private static final double FULL = 0.32;

    boolean mayContain(byte[] key) {
        long hash = StorageKeys.hash(key);
        if (all.isEmpty() || !has(all, hash)) {
            return false;
        }
        return generations.isEmpty() || generations.stream().anyMatch(generation -> has(generation, hash));
    }

    KeyFilter with(byte[] key) {
        long hash = StorageKeys.hash(key);
        ByteString grown = add(all.isEmpty() ? empty(BYTES) : all, hash);
        if (generations.isEmpty() && !full(all)) {
            return new KeyFilter(grown, generations);
        }
        List<ByteString> next = new ArrayList<>(generations.isEmpty() ? List.of(all) : generations);
        ByteString newest = next.getLast();
        if (newest.size() < LARGEST_BYTES && full(newest)) {
            next.add(empty(2 * newest.size()));
        }
        next.set(next.size() - 1, add(next.getLast(), hash));
        return new KeyFilter(grown, next);
    }

    private static ByteString empty(int bytes) {
        return UnsafeByteOperations.unsafeWrap(new byte[bytes]);
    }

    private static boolean full(ByteString filter) {
        int set = 0;
        for (int i = 0; i < filter.size(); i++) {
            set += Integer.bitCount(filter.byteAt(i) & 0xff);
        }
        return set > FULL * filter.size() * Byte.SIZE;
    }

    private static boolean has(ByteString filter, long hash) {
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bit(hash, probe, filter.size());
            if ((filter.byteAt(bit / Byte.SIZE) & (1 << (bit % Byte.SIZE))) == 0) {
                return false;
            }
        }
        return true;
    }

    private static ByteString add(ByteString filter, long hash) {
        byte[] bits = filter.toByteArray();
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bit(hash, probe, bits.length);
            bits[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
        }
        return UnsafeByteOperations.unsafeWrap(bits);
    }

    /** Larger filters use the other end of the hash, so that they do not err about the same keys as {@code all}. */
    private static int bit(long hash, int probe, int filterBytes) {
        return filterBytes == BYTES
                ? (int) (hash << (probe * TOP_BITS_PER_PROBE) >>> (Long.SIZE - TOP_BITS_PER_PROBE))
                : (int) (hash >>> (probe * LOW_BITS_PER_PROBE)) & (filterBytes * Byte.SIZE - 1);
    }
}
