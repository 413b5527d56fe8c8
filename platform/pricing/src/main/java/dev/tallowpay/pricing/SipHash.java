package dev.tallowpay.pricing;

import dev.tallowpay.rpc.wire.Span;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * SipHash-2-4 with 128 bits of output, by Aumasson and Bernstein: a keyed hash for short inputs, whose collisions nobody
 * can find without the key. For one thread.
 */
final class SipHash {
    static final int KEY_BYTES = 16;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    record Digest(long first, long second) {}

    private final long key0;
    private final long key1;
    private long v0;
    private long v1;
    private long v2;
    private long v3;

    SipHash(byte[] key) {
        key0 = (long) WORD.get(key, 0);
        key1 = (long) WORD.get(key, Long.BYTES);
    }

    Digest of(Span input) {
        v0 = key0 ^ 0x736f6d6570736575L;
        v1 = key1 ^ 0x646f72616e646f6dL ^ 0xee;
        v2 = key0 ^ 0x6c7967656e657261L;
        v3 = key1 ^ 0x7465646279746573L;
        int at = input.offset();
        int end = at + input.length();
        for (; end - at >= Long.BYTES; at += Long.BYTES) {
            absorb((long) WORD.get(input.array(), at));
        }
        long last = (long) input.length() << 56;
        for (int shift = 0; at < end; shift += Byte.SIZE) {
            last |= (input.array()[at++] & 0xFFL) << shift;
        }
        absorb(last);
        v2 ^= 0xee;
        long first = squeeze();
        v1 ^= 0xdd;
        return new Digest(first, squeeze());
    }

    private void absorb(long word) {
        v3 ^= word;
        rounds(2);
        v0 ^= word;
    }

    private long squeeze() {
        rounds(4);
        return v0 ^ v1 ^ v2 ^ v3;
    }

    private void rounds(int count) {
        long a = v0;
        long b = v1;
        long c = v2;
        long d = v3;
        for (int round = 0; round < count; round++) {
            a += b;
            c += d;
            b = Long.rotateLeft(b, 13) ^ a;
            d = Long.rotateLeft(d, 16) ^ c;
            c += b;
            a = Long.rotateLeft(a, 32) + d;
            b = Long.rotateLeft(b, 17) ^ c;
            d = Long.rotateLeft(d, 21) ^ a;
            c = Long.rotateLeft(c, 32);
        }
        v0 = a;
        v1 = b;
        v2 = c;
        v3 = d;
    }
}
