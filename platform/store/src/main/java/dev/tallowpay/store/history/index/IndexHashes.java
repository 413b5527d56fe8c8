package dev.tallowpay.store.history.index;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Party;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Callers choose the names, so each slot's hashes have a seed that they cannot know. Every hit but that of a last entry is confirmed in its block. */
public final class IndexHashes {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ODD = 0x9E3779B97F4A7C15L;

    /** A false hit costs a refund one more read, once in a million in a slot of a million orders. */
    private static final int CREDIT_BITS = 40;

    private IndexHashes() {}

    public static long owner(long seed, Span subject) {
        return absorb(seed, seed * ODD, subject);
    }

    public static long owner(long seed, Party owner) {
        return owner(seed, Span.of(Names.subject(owner)));
    }

    public static long key(long seed, long owner, Span serial) {
        return absorb(seed, owner, serial);
    }

    /** The payer is a serialized {@code Party}: an order's shopper, or the other party to a top-up */
    public static long credit(long seed, long owner, Span payer, Span serial) {
        return absorb(seed, absorb(seed, owner, payer), serial) >>> (Long.SIZE - CREDIT_BITS);
    }

    /** It counts only for its own block, so a wrong entry has one chance in 2^40 for each item of that block. */
    public static long lastEntry(long seed, long owner, long sequence, long digest) {
        long state = absorb(seed, owner + 2 * Long.BYTES, Long.reverseBytes(sequence));
        return end(seed, absorb(seed, state, Long.reverseBytes(digest)), 0) >>> (Long.SIZE - CREDIT_BITS);
    }

    private static long absorb(long seed, long before, Span name) {
        return absorb(seed, before, name.array(), name.offset(), name.length());
    }

    private static long absorb(long seed, long before, byte[] bytes, int from, int length) {
        long state = before + length;
        int at = from;
        int end = from + length;
        for (; at + Long.BYTES <= end; at += Long.BYTES) {
            state = absorb(seed, state, (long) WORD.get(bytes, at));
        }
        long rest = 0;
        if (end >= Long.BYTES) {
            rest = Long.reverseBytes((long) WORD.get(bytes, end - Long.BYTES)) & ((1L << (Byte.SIZE * (end - at))) - 1);
        } else {
            for (; at < end; at++) {
                rest = (rest << Byte.SIZE) | (bytes[at] & 0xFF);
            }
        }
        return end(seed, state, rest);
    }

    private static long absorb(long seed, long state, long word) {
        return fold(word ^ seed, state ^ ODD);
    }

    private static long end(long seed, long state, long rest) {
        return fold(absorb(seed, state, rest), ODD);
    }

    private static long fold(long left, long right) {
        return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
    }
}
