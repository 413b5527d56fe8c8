package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import org.jspecify.annotations.Nullable;

/** What a request can do, and so what a refusal of it may promise. */
enum Effect {
    READ,
    WRITE,

    /**
     * When a kept connection closes without an answer, a browser sends the request again, and tells the page nothing. The
     * copies are alike, and the first may take effect.
     */
    BROWSERS_WRITE;

    /** A browser names the origin of every write, even to the page's own. */
    static Effect of(Inbound request, @Nullable Route route) {
        if (route == null || !route.write()) {
            return READ;
        }
        return request.header(Header.ORIGIN) == null ? WRITE : BROWSERS_WRITE;
    }

    /** For a bad request, whose path need not show what was meant. */
    Effect meantAs(boolean write) {
        if (!write) {
            return READ;
        }
        return writes() ? this : WRITE;
    }

    boolean writes() {
        return this != READ;
    }
}
