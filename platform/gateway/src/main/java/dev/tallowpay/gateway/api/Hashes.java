package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Digests;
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

    static long extend(long start, CharSequence text) {
        long hash = start;
        for (int i = 0; i < text.length(); i++) {
            hash = step(hash, text.charAt(i));
        }
        return finish(hash, text.length());
    }

    static long extend(long start, byte[] bytes) {
        long hash = start;
        for (byte b : bytes) {
            hash = step(hash, b);
        }
        return finish(hash, bytes.length);
    }

    private static long step(long hash, int value) {
        return Long.rotateLeft((hash ^ value) * ODD, 29);
    }

    /** Mixes until every bit is fit to index a table. */
    private static long finish(long hash, int length) {
        long mixed = step(hash, length);
        mixed = (mixed ^ (mixed >>> 32)) * ODD;
        return mixed ^ (mixed >>> 32);
    }
}
