package dev.tallowpay.gateway.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads text eight bytes at a time. Nodes run without loop unrolling, so a loop over single bytes takes a nanosecond for each. */
public final class Words {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Words() {}

    public static long at(byte[] bytes, int index) {
        return (long) LONGS.get(bytes, index);
    }

    /** Whether the text has these bytes at that index. For names of a few bytes, {@code Arrays.equals} takes several times as long. */
    public static boolean match(byte[] text, int index, byte[] name) {
        if (name.length < Long.BYTES) {
            int differences = 0;
            for (int i = 0; i < name.length; i++) {
                differences |= text[index + i] ^ name[i];
            }
            return differences == 0;
        }
        // The last word may overlap the one before it.
        int last = name.length - Long.BYTES;
        long differences = at(text, index + last) ^ at(name, last);
        for (int i = 0; i < last; i += Long.BYTES) {
            differences |= at(text, index + i) ^ at(name, i);
        }
        return differences == 0;
    }
}
