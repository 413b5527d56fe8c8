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

    private long of(long before, byte[] bytes, int offset, int length) {
        long other = seed * ODD;
        long state = fold(seed + before, other + length);
        int at = offset;
        int end = at + length;
        for (; at + Long.BYTES < end; at += Long.BYTES) {
            state = fold((long) WORD.get(bytes, at) ^ seed, state ^ other);
        }
        long rest = 0;
        if (length >= Long.BYTES) {
            rest = (long) WORD.get(bytes, end - Long.BYTES);
        } else {
            for (; at < end; at++) {
                rest = (rest << Byte.SIZE) | (bytes[at] & 0xFF);
            }
        }
        return fold(fold(rest ^ seed, state ^ other), ODD);
    }

    private static long fold(long left, long right) {
        return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
    }
}
