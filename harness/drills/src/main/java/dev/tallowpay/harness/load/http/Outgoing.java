package dev.tallowpay.harness.load.http;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A request, ready to be written in either version of HTTP. All of it is ASCII. An event loop has one, and fills it anew for each request. */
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
        RETRY_TICKET,
        BEGAN_MS;

        static final Header[] ALL = values();

        final String wireName = name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    final Ascii body = new Ascii();

    /** The headers' values, end to end. */
    final Ascii values = new Ascii();

    /** Each write to a buffer of Netty's is checked at length, so the frames are put together here first. */
    final Ascii scratch = new Ascii();

    String method = "";
    String path = "";
    int headers;

    private final int[] names = new int[Header.ALL.length];
    private final int[] starts = new int[Header.ALL.length];

    /** Forgets the last request. Returns where to write the body. */
    public Ascii begin(String newMethod, String newPath) {
        method = newMethod;
        path = newPath;
        headers = 0;
        values.clear();
        return body.clear();
    }

    /** Returns where to write the header's value, until the next is begun. */
    public Ascii header(Header header) {
        names[headers] = header.ordinal();
        starts[headers++] = values.length();
        return values;
    }

    /** Null leaves the header out. */
    public Outgoing with(Header header, @Nullable String value) {
        if (value != null) {
            header(header).add(value);
        }
        return this;
    }

    public Outgoing with(Header header, long value) {
        header(header).decimal(value);
        return this;
    }

    Header name(int index) {
        return Header.ALL[names[index]];
    }

    int start(int index) {
        return starts[index];
    }

    int end(int index) {
        return index + 1 < headers ? starts[index + 1] : values.length();
    }
}
