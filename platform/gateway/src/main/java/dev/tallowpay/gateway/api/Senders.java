package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.gateway.json.JsonCursor;
import dev.tallowpay.gateway.json.MalformedJson;
import dev.tallowpay.gateway.json.Names;

/**
 * Guesses whose request it is, for a small part of what checking its token and parsing its body cost. A guess only decides
 * who is refused first, so a false one gains nothing that a new token or merchant would not. Each is a hash, or 0 for nobody.
 */
final class Senders {
    private static final String MERCHANT = "merchant";
    private static final Names NAMES = new Names(MERCHANT);

    private final long seed;

    Senders(long seed) {
        this.seed = seed;
    }

    /** By the end of the token's signature, which nobody else knows. */
    long callerOf(Inbound request) {
        long end = request.tokenEnd();
        return end == 0 ? 0 : Hashes.extend(seed, end);
    }

    long merchantOf(Inbound request) {
        JsonCursor json = new JsonCursor(request.body(), 0);
        try {
            if (!json.atEnd() && json.peek() == JsonCursor.Kind.OBJECT) {
                for (json.open(); json.nextMember(); json.skip()) {
                    if (json.name(NAMES).equals(MERCHANT) && json.peek() == JsonCursor.Kind.STRING) {
                        return Hashes.extend(seed, json.string());
                    }
                }
            }
            return 0;
        } catch (MalformedJson _) {
            return 0;
        }
    }
}
