package dev.tallowpay.gateway.http;

import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * Comes with the refusal of a request that was not read, and may do for later ones of the same read. Those are alike in
 * {@linkplain Glance all that a refusal depends on}.
 */
public interface Dismissal {
    /**
     * Asked of each in place of handling it.
     *
     * @param requestId as the caller gave it
     * @return the request's id if it gets the same answer; null if it is to be handled
     */
    @Nullable
    CharSequence extendTo(@Nullable AsciiString requestId);

    /** The read is over. */
    void end();
}
