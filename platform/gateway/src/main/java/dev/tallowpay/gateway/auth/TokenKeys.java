package dev.tallowpay.gateway.auth;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A gateway's secrets.
 *
 * @param accepted the keys that tokens may be signed with now, each of at least 32 bytes, the likeliest first. Asked for
 *     every request, from several threads; it returns the same list until the keys change.
 * @param confirmed whether they are known to be the cluster's; until then no token is either taken or rejected
 * @param salt starts the hashes that all gateways must agree on, so it outlives a rotation
 */
public record TokenKeys(Supplier<List<byte[]>> accepted, BooleanSupplier confirmed, byte[] salt) {
    /** One key, which never changes. */
    public static TokenKeys of(byte[] key) {
        List<byte[]> only = List.of(key);
        return new TokenKeys(() -> only, () -> true, key);
    }
}
