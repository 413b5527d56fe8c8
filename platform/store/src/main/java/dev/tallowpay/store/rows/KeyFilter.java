package dev.tallowpay.store.rows;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.table.StorageKeys;

/**
 * A small Bloom filter of one owner's once-keys. Nearly every key that arrives is new, and this says so
 * without a search of the history. With 50 keys it is wrong about one new key in 60, and with 300
 * about more than half, which are left to the {@link ShardKeyFilter}.
 */
final class KeyFilter {
    private static final int BYTES = 64;
    private static final int BITS_PER_PROBE = Integer.numberOfTrailingZeros(BYTES * Byte.SIZE);
    private static final int PROBES = 3;

    private KeyFilter() {}

    static boolean mayContain(Span filter, byte[] key) {
        if (filter.length() == 0) {
            return false;
        }
        long hash = StorageKeys.hash(key);
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bit(hash, probe);
            if ((filter.array()[filter.offset() + bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
                return false;
            }
        }
        return true;
    }

    static Span with(Span filter, byte[] key) {
        byte[] bits = filter.length() == 0 ? new byte[BYTES] : filter.toByteArray();
        long hash = StorageKeys.hash(key);
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bit(hash, probe);
            bits[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
        }
        return Span.of(bits);
    }

    private static int bit(long hash, int probe) {
        return (int) (hash << (probe * BITS_PER_PROBE) >>> (Long.SIZE - BITS_PER_PROBE));
    }
}
