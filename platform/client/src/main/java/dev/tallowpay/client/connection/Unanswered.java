package dev.tallowpay.client.connection;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The silence of gateways that cannot be pinged. It is kept by gateway, since each timeout there closes a connection. */
final class Unanswered {
    /** Most devices never meet such a gateway. */
    private @Nullable Map<Integer, Long> since;

    void sent(int gateway, long now) {
        since = since == null ? new HashMap<>() : since;
        since.putIfAbsent(gateway, now);
    }

    void clear(int gateway) {
        if (since != null) {
            since.remove(gateway);
        }
    }

    boolean silent(int gateway, long now) {
        Long first = since == null ? null : since.get(gateway);
        return first != null && now - first >= Connection.SILENT_NANOS;
    }
}
