package dev.tallowpay.gateway.auth;

import dev.tallowpay.overload.Hmac;
import javax.crypto.Mac;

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
        return Hmac.sha256(key);
    }
}
