package dev.tallowpay.gateway.auth;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The one signature algorithm of our tokens. */
final class Hs256 {
    /** RFC 7518 asks for a key as long as the hash. */
    private static final int MIN_KEY_BYTES = 32;

    private Hs256() {}

    static Mac mac(byte[] key) {
        if (key.length < MIN_KEY_BYTES) {
            throw new IllegalArgumentException(
                    "the token key has " + key.length + " bytes and needs at least " + MIN_KEY_BYTES);
        }
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(key, "HmacSHA256"));
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HmacSHA256", e);
        }
    }
}
