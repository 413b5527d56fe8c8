package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.bytes.Literal;
import dev.tallowpay.gateway.http2.HeaderEncoder;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The headers that the API reads or writes. */
public enum Header {
    AUTHORIZATION("Authorization"),
    IDEMPOTENCY_KEY("Idempotency-Key"),
    REQUEST_ID("X-Request-Id"),
    DEADLINE_MS("Deadline-Ms"),
    SPENT_SECONDS("Spent-Seconds"),
    TRACEPARENT("traceparent"),
    ATTEMPT("Attempt"),
    PATIENCE_MS("Patience-Ms"),
    BEGAN_MS("Began-Ms"),
    RETRY_TICKET("Retry-Ticket"),
    HOST("Host"),
    CONTENT_ENCODING("Content-Encoding"),
    IF_MATCH("If-Match"),
    IF_NONE_MATCH("If-None-Match"),
    IF_UNMODIFIED_SINCE("If-Unmodified-Since"),
    ORIGIN("Origin"),
    FORWARDED("Forwarded"),
    FORWARDED_FOR("X-Forwarded-For"),
    // Only in answers from here on.
    CONTENT_TYPE("Content-Type"),
    CACHE_CONTROL("Cache-Control"),
    OUTCOME("Outcome"),
    REPLAYED("Idempotent-Replayed"),
    RETRY_AFTER("Retry-After"),
    RETRY_AFTER_MS("Retry-After-Ms"),
    NOW_MS("Now-Ms"),
    ALLOW("Allow"),
    ACCEPT_ENCODING("Accept-Encoding"),
    WWW_AUTHENTICATE("WWW-Authenticate"),
    VARY("Vary"),
    ALLOW_ORIGIN("Access-Control-Allow-Origin"),
    EXPOSE_HEADERS("Access-Control-Expose-Headers"),
    ALLOW_METHODS("Access-Control-Allow-Methods"),
    ALLOW_HEADERS("Access-Control-Allow-Headers"),
    MAX_AGE("Access-Control-Max-Age"),
    DATE("Date");

    static final Header[] ALL = values();
    static final int IN_REQUESTS = CONTENT_TYPE.ordinal();

    private static final int SKETCHED = 32;
    private static final @Nullable Header[] BY_SKETCH = new Header[SKETCHED * SKETCHED];

    static {
        for (Header header : Arrays.copyOf(ALL, IN_REQUESTS)) {
            BY_SKETCH[sketch(header.lowerCase)] = header;
        }
    }

    // AsciiString caches its hash, and is otherwise never changed.
    @SuppressWarnings("ImmutableEnumChecker")
    final AsciiString spelling;

    @SuppressWarnings("ImmutableEnumChecker")
    final AsciiString lowerCase;

    @SuppressWarnings("ImmutableEnumChecker") // Its bytes are never changed.
    final HeaderEncoder.Name http2;

    @SuppressWarnings("ImmutableEnumChecker") // Likewise.
    private final Literal literal;

    Header(String spelling) {
        this.spelling = AsciiString.cached(spelling);
        this.lowerCase = this.spelling.toLowerCase();
        this.literal = new Literal(lowerCase);
        this.http2 = new HeaderEncoder.Name(lowerCase);
    }

    /** Whether several lines of it are one list (RFC 9110, 5.3). A list of traces is malformed, and so replaced. */
    boolean isList() {
        return this == CONTENT_ENCODING
                || this == IF_MATCH
                || this == IF_NONE_MATCH
                || this == ORIGIN
                || this == FORWARDED
                || this == FORWARDED_FOR
                || this == TRACEPARENT;
    }

    /** The header of requests that has this name, which is in lower case. */
    static @Nullable Header inRequests(AsciiString name) {
        Header known = name.isEmpty() ? null : BY_SKETCH[sketch(name)];
        return known != null && isExactly(known.literal, name) ? known : null;
    }

    /** Differs between any two headers of requests. */
    private static int sketch(AsciiString name) {
        return (name.length() & (SKETCHED - 1)) * SKETCHED + (name.array()[name.arrayOffset()] & (SKETCHED - 1));
    }

    /** Much quicker than {@code equals}, which hashes first. */
    static boolean isExactly(Literal known, AsciiString name) {
        return name.length() == known.length() && known.isAt(name.array(), name.arrayOffset());
    }

    @Override
    public String toString() {
        return spelling.toString();
    }
}
