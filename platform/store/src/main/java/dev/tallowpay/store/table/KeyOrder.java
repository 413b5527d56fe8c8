package dev.tallowpay.store.table;

import dev.tallowpay.store.table.WriteBuffer.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Sorts writes by their keys, and leaves those of one key in their order. Keys have long beginnings in common, so it sorts
 * numbers that hold the first bytes in which they differ.
 */
final class KeyOrder {
    private static final Comparator<Write> BY_KEY = (one, other) -> Arrays.compareUnsigned(one.key(), other.key());
    private static final int FEW = 8;

    /** A number is some bytes of a key, and then the write's place. */
    private static final int KEY_BYTES = 5;

    private static final int PLACE_BITS = Long.SIZE - KEY_BYTES * Byte.SIZE;

    private KeyOrder() {}

    /** In the order of their keys. Of two writes of one key, the older must come first. */
    static List<Write> latestOfEach(Write[] writes) {
        sort(writes);
        List<Write> latest = new ArrayList<>(writes.length);
        for (int i = 0; i < writes.length; i++) {
            if (i + 1 == writes.length || !Arrays.equals(writes[i].key(), writes[i + 1].key())) {
                latest.add(writes[i]);
            }
        }
        return latest;
    }

    static void sort(Write[] writes) {
        sort(writes, 0, writes.length);
    }

    private static void sort(Write[] writes, int from, int until) {
        int count = until - from;
        if (count <= FEW || count > 1 << PLACE_BITS) {
            Arrays.sort(writes, from, until, BY_KEY);
            return;
        }
        Write[] unsorted = Arrays.copyOfRange(writes, from, until);
        int common = commonBytes(unsorted);
        long[] numbers = new long[count];
        for (int i = 0; i < count; i++) {
            numbers[i] = ((bytesAt(unsorted[i].key(), common) << PLACE_BITS) | i) ^ Long.MIN_VALUE;
        }
        Arrays.sort(numbers);
        for (int i = 0; i < count; i++) {
            writes[from + i] = unsorted[(int) numbers[i] & ((1 << PLACE_BITS) - 1)];
        }
        for (int first = 0, end = 1; first < count; first = end++) {
            while (end < count && (numbers[first] ^ numbers[end]) >>> PLACE_BITS == 0) {
                end++;
            }
            if (end - first == count) {
                // A key ends here, and looks like those that go on with zeros.
                Arrays.sort(writes, from, until, BY_KEY);
            } else if (end - first > 1) {
                sort(writes, from + first, from + end);
            }
        }
    }

    private static int commonBytes(Write[] writes) {
        byte[] first = writes[0].key();
        int common = first.length;
        for (Write write : writes) {
            byte[] key = write.key();
            int differs = Arrays.mismatch(first, 0, common, key, 0, Math.min(common, key.length));
            common = differs < 0 ? common : differs;
        }
        return common;
    }

    private static long bytesAt(byte[] key, int from) {
        long bytes = 0;
        for (int i = from; i < from + KEY_BYTES; i++) {
            bytes = (bytes << Byte.SIZE) | (i < key.length ? Byte.toUnsignedInt(key[i]) : 0);
        }
        return bytes;
    }
}
