package dev.tallowpay.domain;

import dev.tallowpay.rpc.wire.Span;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256, without looking the algorithm up for every request. */
public final class Digests {
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Digests::create);

    private Digests() {}

    /** The parts are separated by a zero byte, so only the last may contain one, unless its length is fixed. */
    public static byte[] sha256(byte[]... parts) {
        Span[] spans = new Span[parts.length];
        for (int i = 0; i < parts.length; i++) {
            spans[i] = Span.of(parts[i]);
        }
        return sha256(spans);
    }

    public static byte[] sha256(Span... parts) {
        int length = 0;
        for (Span part : parts) {
            length += part.length() + 1;
        }
        // One update costs less than two for each part.
        byte[] input = new byte[length];
        int at = 0;
        for (Span part : parts) {
            at = part.copyTo(input, at) + 1;
        }
        return SHA_256.get().digest(input);
    }

    private static MessageDigest create() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
