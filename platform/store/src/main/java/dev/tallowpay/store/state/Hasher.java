package dev.tallowpay.store.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The hashes of the archive's indexes. Callers choose the names, so each state has a seed that they cannot know. No answer
 * depends on a hash.
 *
 * @param bits how many are kept; fewer than {@link IndexBlock#HASH_BITS} only to make collisions common in tests
 */
record Hasher(long seed, int bits) {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ODD = 0x9E3779B97F4A7C15L;

    /** Each variant is a hash of its own. */
    long of(byte[] name, int variant) {
        long other = seed * ODD;
        long state = fold(seed + variant, other + name.length);
        int at = 0;
        for (; at + Long.BYTES <= name.length; at += Long.BYTES) {
            state = fold((long) WORD.get(name, at) ^ seed, state ^ other);
        }
        long rest = 0;
        for (; at < name.length; at++) {
            rest = (rest << Byte.SIZE) | (name[at] & 0xFF);
        }
        return (fold(fold(rest ^ seed, state ^ other), ODD) >>> (Long.SIZE - bits)) << (IndexBlock.HASH_BITS - bits);
    }

    private static long fold(long left, long right) {
        return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
    }
}
