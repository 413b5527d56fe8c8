package dev.tallowpay.store.recent;

import dev.tallowpay.rpc.wire.Span;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The hashes of a segment's index. Callers choose the names, so it has a seed that they cannot know. No answer depends on a hash. */
record Hasher(long seed) {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ODD = 0x9E3779B97F4A7C15L;

    /** Goes on from the hash of what came before. */
    long of(long before, Span name) {
        return of(before, name.array(), name.offset(), name.length());
    }

    long of(long before, byte[] name) {
        return of(before, name, 0, name.length);
    }

    long of(long before, long number) {
        return fold(fold(number ^ seed, before ^ (seed * ODD)), ODD);
    }

    /** Each step takes two words. The last two end with the name, and may overlap the others. */
    private long of(long before, byte[] bytes, int offset, int length) {
        long state = before ^ (seed * ODD);
        int end = offset + length;
        int at = offset;
        for (; end - at > 2 * Long.BYTES; at += 2 * Long.BYTES) {
            state = fold((long) WORD.get(bytes, at) ^ seed, (long) WORD.get(bytes, at + Long.BYTES) ^ state);
        }
        long first = 0;
        long last = 0;
        if (length >= Long.BYTES) {
            first = (long) WORD.get(bytes, Math.min(at, end - Long.BYTES));
            last = (long) WORD.get(bytes, end - Long.BYTES);
        } else {
            for (; at < end; at++) {
                first = (first << Byte.SIZE) | (bytes[at] & 0xFF);
            }
        }
        return fold(fold(first ^ seed, last ^ state) + length, ODD);
    }

    private static long fold(long left, long right) {
        return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
    }
}
