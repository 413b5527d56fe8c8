package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import org.jspecify.annotations.Nullable;

/** What a request can do, and so what a refusal of it may promise. */
enum Effect {
    READ,
    WRITE,

    /**
     * No refusal can promise that its key is untouched. So it is with a funding that has been referred, and with every write
     * of a browser: when a kept connection closes without an answer, a browser sends the request again, and tells the page nothing. The
     * copies are alike, and the first may take effect.
     */
    WRITE_IN_DOUBT;

    /** A browser names the origin of every write, even to the page's own. */
    static Effect of(Inbound request, @Nullable Route route) {
        if (route == null || !route.write()) {
            return READ;
        }
        return request.header(Header.ORIGIN) == null ? WRITE : WRITE_IN_DOUBT;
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
