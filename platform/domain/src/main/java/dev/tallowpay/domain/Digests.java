package dev.tallowpay.domain;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.ShortSha256;
import java.util.Arrays;

/** SHA-256 of several parts. */
public final class Digests {
    private Digests() {}

    /** Each part is followed by a zero byte, so only the last may contain one, unless its length is fixed. */
    public static byte[] sha256(byte[]... parts) {
        return sha256(Arrays.stream(parts).map(Span::of).toArray(Span[]::new)).toByteArray();
    }

    public static Span sha256(Span... parts) {
        int length = 0;
        for (Span part : parts) {
            length += part.length() + 1;
        }
        // One update costs less than two for each part.
        byte[] text = new byte[Math.max(length, ShortSha256.BYTES)];
        int at = 0;
        for (Span part : parts) {
            at = part.copyTo(text, at) + 1;
        }
        ShortSha256.ofThisThread().replace(text, length);
        return new Span(text, 0, ShortSha256.BYTES);
    }
}
