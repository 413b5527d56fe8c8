package dev.tallowpay.gateway.oidc;

import dev.tallowpay.gateway.auth.TokenVerifier.Check;
import dev.tallowpay.gateway.auth.TokenVerifier.Expired;
import dev.tallowpay.gateway.auth.TokenVerifier.Valid;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The tokens whose signatures were good, the least recently used leaving first. Bad tokens never enter. Thread-safe. */
final class TokenCache {
    /** The SHA-256 of a whole token. */
    record Digest(long first, long second, long third, long fourth) {}

    private record Entry(Valid valid, SigningKey key) {}

    private final int capacity;
    private final LinkedHashMap<Digest, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    TokenCache(int capacity) {
        this.capacity = capacity;
    }

    /** Null if the token must be verified. */
    synchronized @Nullable Check find(Digest token, long nowMillis) {
        Entry entry = entries.get(token);
        if (entry == null) {
            return null;
        }
        if (entry.key().withdrawn()) {
            entries.remove(token);
            return null;
        }
        return nowMillis < entry.valid().expiresAtMillis() ? entry.valid() : new Expired();
    }

    synchronized void add(Digest token, Valid valid, SigningKey key) {
        entries.put(token, new Entry(valid, key));
        if (entries.size() > capacity) {
            entries.pollFirstEntry();
        }
    }
}
