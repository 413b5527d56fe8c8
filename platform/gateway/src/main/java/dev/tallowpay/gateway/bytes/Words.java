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

    /**
     * Takes as long wherever they differ, as a signature needs. It is for short texts: under the nodes' compiler flags
     * {@code Arrays.equals} takes several times as long to begin.
     */
    public static boolean equal(byte[] known, int knownStart, byte[] text, int start, int length) {
        long difference = 0;
        if (length < Long.BYTES) {
            for (int i = 0; i < length; i++) {
                difference |= known[knownStart + i] ^ text[start + i];
            }
        } else {
            // The last word overlaps the one before it.
            for (int word = 0; word < length; word += Long.BYTES) {
                int i = Math.min(word, length - Long.BYTES);
                difference |= at(known, knownStart + i) ^ at(text, start + i);
            }
        }
        return difference == 0;
    }
}
