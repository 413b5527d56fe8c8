package dev.tallowpay.gateway.auth;

import java.util.List;
import java.util.function.Supplier;

/**
 * A gateway's secrets.
 *
 * @param accepted the keys that tokens may be signed with now, each of at least 32 bytes, the likeliest first. Asked for
 *     every request, from several threads; it returns the same list until the keys change.
 * @param salt starts the hashes that all gateways must agree on, so it outlives a rotation
 */
public record TokenKeys(Supplier<List<Key>> accepted, byte[] salt) {
    /**
     * Its version goes with each call that it admits.
     *
     * @param offerScope unless it is 0, the key's offers hold only where it has the same
     */
    public record Key(int version, byte[] secret, long offerScope) {
        public Key(int version, byte[] secret) {
            this(version, secret, 0);
        }
    }

    /** One key, which never changes. */
    public static TokenKeys of(byte[] key) {
        List<Key> only = List.of(new Key(1, key));
        return new TokenKeys(() -> only, key);
    }
}
