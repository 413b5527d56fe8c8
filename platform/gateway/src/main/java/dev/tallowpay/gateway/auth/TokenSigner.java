package dev.tallowpay.gateway.auth;

import dev.tallowpay.domain.Digests;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * HMAC-SHA-256 (RFC 2104) that hashes its key's two blocks once. The JDK's hashes them again for every text, which is two
 * blocks of a token's five. Thread-safe.
 */
public final class TokenSigner {
    private static final int BLOCK_BYTES = 64;

    private final MessageDigest inner;
    private final MessageDigest outer;

    public TokenSigner(byte[] key) {
        Hs256.requireLongEnough(key);
        byte[] block =
                Arrays.copyOf(key.length > BLOCK_BYTES ? Digests.newSha256().digest(key) : key, BLOCK_BYTES);
        inner = begunWith(block, 0x36);
        outer = begunWith(block, 0x5c);
    }

    public byte[] sign(byte[] text, int start, int end) {
        MessageDigest first = copyOf(inner);
        first.update(text, start, end - start);
        return copyOf(outer).digest(first.digest());
    }

    private static MessageDigest begunWith(byte[] block, int pad) {
        MessageDigest digest = Digests.newSha256();
        for (byte each : block) {
            digest.update((byte) (each ^ pad));
        }
        return digest;
    }

    private static MessageDigest copyOf(MessageDigest begun) {
        try {
            return (MessageDigest) begun.clone();
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException("the JDK's SHA-256 can be copied", e);
        }
    }
}
