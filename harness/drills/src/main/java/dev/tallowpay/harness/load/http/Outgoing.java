package dev.tallowpay.harness.load.http;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A request, ready to be written in either version of HTTP. All of it is ASCII. */
public final class Outgoing {
    /** The headers that devices send. */
    public enum Header {
        AUTHORIZATION,
        IDEMPOTENCY_KEY,
        X_REQUEST_ID,
        TRACEPARENT,
        DEADLINE_MS,
        ATTEMPT,
        PATIENCE_MS,
        RETRY_TICKET;

        static final Header[] ALL = values();

        final String wireName = name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    final String method;
    final String path;
    final String body;
    final @Nullable String[] headers = new String[Header.ALL.length];

    public Outgoing(String method, String path, String body) {
        this.method = method;
        this.path = path;
        this.body = body;
    }

    public Outgoing with(Header header, @Nullable String value) {
        headers[header.ordinal()] = value;
        return this;
    }
}
