package dev.tallowpay.gateway.http;

import org.jspecify.annotations.Nullable;

/** Comes with the refusal of a request that waited too long, which may do for others like it. */
@FunctionalInterface
public interface Dismissal {
    /**
     * Asked of the later requests in the same read, in place of handling them, as soon as their headers are known.
     *
     * @return the request's id if it gets the same answer, and has been counted; null if it is to be handled
     */
    @Nullable
    CharSequence extendTo(Inbound request);
}
