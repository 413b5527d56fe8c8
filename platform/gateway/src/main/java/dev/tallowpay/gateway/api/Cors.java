package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.gateway.http.Outbound;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lets pages of the listed origins call the API, by the CORS protocol of the Fetch standard. No cookies are involved. */
public final class Cors {
    public static final Cors OFF = new Cors(List.of());

    private static final AsciiString ORIGIN = AsciiString.cached(Header.ORIGIN.toString());
    private static final AsciiString METHODS =
            list(Stream.of(Route.ALL).map(route -> route.method).distinct());

    /** The star is for what tracing libraries add. It never covers {@code Authorization}. */
    private static final AsciiString ALLOWED = list(Stream.of(
            Header.AUTHORIZATION,
            Header.CONTENT_TYPE,
            Header.IDEMPOTENCY_KEY,
            Header.REQUEST_ID,
            Header.DEADLINE_MS,
            Header.TRACEPARENT,
            Header.ATTEMPT,
            Header.PATIENCE_MS,
            Header.BEGAN_MS,
            Header.RETRY_TICKET,
            "*"));

    private static final AsciiString EXPOSED = list(Stream.of(
            Header.OUTCOME,
            Header.REPLAYED,
            Header.RETRY_AFTER,
            Header.RETRY_AFTER_MS,
            Header.NOW_MS,
            Header.RETRY_TICKET,
            Header.REQUEST_ID,
            Header.WWW_AUTHENTICATE,
            Header.ALLOW));

    /** The longest that Chromium keeps a preflight's answer. */
    private static final AsciiString MAX_AGE_SECONDS = AsciiString.cached("7200");

    /** Each to itself, so that an answer does not keep its request's buffer alive. */
    private volatile Map<AsciiString, AsciiString> origins = Map.of();

    public Cors(List<String> origins) {
        allow(origins);
    }

    /** In place of those before. From any thread. */
    public void allow(List<String> origins) {
        this.origins =
                origins.stream().distinct().collect(Collectors.toUnmodifiableMap(AsciiString::new, AsciiString::new));
    }

    private static AsciiString list(Stream<?> names) {
        return AsciiString.cached(names.map(String::valueOf).collect(Collectors.joining(", ")));
    }

    /** The request's origin, if it is listed. */
    @Nullable
    AsciiString listedOrigin(Inbound request) {
        AsciiString origin = request.header(Header.ORIGIN);
        return origin == null ? null : origins.get(origin);
    }

    /** The same for every path, so that a page can read a 404 or a 405 too. */
    static Outbound preflight() {
        return new Outbound(200, "text/plain", new byte[0])
                .with(Header.ALLOW_METHODS, METHODS)
                .with(Header.ALLOW_HEADERS, ALLOWED)
                .with(Header.MAX_AGE, MAX_AGE_SECONDS);
    }

    void share(Outbound answer, @Nullable AsciiString listedOrigin) {
        if (!origins.isEmpty()) {
            answer.with(Header.VARY, ORIGIN)
                    .with(Header.ALLOW_ORIGIN, listedOrigin)
                    .with(Header.EXPOSE_HEADERS, listedOrigin == null ? null : EXPOSED);
        }
    }
}
