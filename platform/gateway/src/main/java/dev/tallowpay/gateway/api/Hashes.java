package dev.tallowpay.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.domain.Digests;
import dev.tallowpay.gateway.bytes.Words;
import java.nio.ByteBuffer;

/** Quick 64-bit hashes for admission. They agree across a cluster's gateways, and start from its secret. */
final class Hashes {
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private final long seed;

    Hashes(byte[] secret) {
        this.seed = ByteBuffer.wrap(Digests.sha256(secret)).getLong();
    }

    long of(String text) {
        return extend(seed, text);
    }

    long of(byte[] text) {
        return extend(seed, text);
    }

    static long extend(long start, String text) {
        return extend(start, text.getBytes(UTF_8));
    }

    static long extend(long start, long word) {
        return finish(step(start, word), Long.BYTES);
    }

    static long extend(long start, byte[] bytes) {
        long hash = start;
        int at = 0;
        for (; at + Long.BYTES <= bytes.length; at += Long.BYTES) {
            hash = step(hash, Words.at(bytes, at));
        }
        long rest = 0;
        for (; at < bytes.length; at++) {
            rest = (rest << Byte.SIZE) | (bytes[at] & 0xff);
        }
        return finish(step(hash, rest), bytes.length);
    }

    /** Folding in the product's upper half lets every bit of a word change every bit of the hash, in ways that depend on the seed. */
    private static long step(long hash, long word) {
        long mixed = hash ^ word;
        return (mixed * ODD) ^ Math.unsignedMultiplyHigh(mixed, ODD);
    }

    /** Mixes until every bit is fit to index a table. */
    private static long finish(long hash, int length) {
        long mixed = step(hash, length);
        mixed = (mixed ^ (mixed >>> 32)) * ODD;
        return mixed ^ (mixed >>> 32);
    }
}
