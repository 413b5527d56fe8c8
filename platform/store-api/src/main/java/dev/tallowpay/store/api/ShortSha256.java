package dev.tallowpay.store.api;

import java.security.DigestException;
import java.security.MessageDigest;

/**
 * SHA-256 for texts of a block or two, where the JDK's bookkeeping takes longer than the hash. Once a digest has run without
 * the processor's instructions, it wipes a work array after every text. A new one has none, so it is replaced now and then.
 */
public final class ShortSha256 {
    public static final int BYTES = 32;

    private static final int TEXTS_OF_ONE_DIGEST = 1 << 14;
    private static final ThreadLocal<ShortSha256> OF_THREADS = ThreadLocal.withInitial(ShortSha256::new);

    private MessageDigest digest = Names.newSha256();
    private int texts;

    private ShortSha256() {}

    public static ShortSha256 ofThisThread() {
        return OF_THREADS.get();
    }

    /** The hash of the array's first bytes takes their place. It must have room for that. */
    public void replace(byte[] text, int length) {
        if (++texts % TEXTS_OF_ONE_DIGEST == 0) {
            digest = Names.newSha256();
        }
        digest.update(text, 0, length);
        try {
            digest.digest(text, 0, BYTES);
        } catch (DigestException e) {
            throw new IllegalArgumentException("the array has no room for a SHA-256", e);
        }
    }
}
