package dev.tallowpay.gateway.http;

import static java.util.Objects.requireNonNull;

import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** One answer, whichever protocol will carry it. */
public final class Outbound {
    /** A URL is the same for every caller, and a browser's cache pays no heed to the token. */
    private static final AsciiString NO_STORE = AsciiString.cached("no-store");

    interface HeaderWriter<T> {
        void write(T target, Header header, CharSequence value);
    }

    private final int status;
    private final byte[] body;
    private final @Nullable CharSequence[] headers = new CharSequence[Header.ALL.length];

    /** A bit for each header that is set, by its ordinal. */
    private long present;

    private @Nullable Dismissal dismissal;

    /** The body is not copied, and may be shared between answers. */
    public Outbound(int status, CharSequence contentType, byte[] body) {
        this.status = status;
        this.body = body;
        with(Header.CONTENT_TYPE, contentType);
        with(Header.CACHE_CONTROL, NO_STORE);
    }

    /** Sets a header, or with null leaves it out. The value must be printable ASCII. */
    public Outbound with(Header header, @Nullable CharSequence value) {
        headers[header.ordinal()] = value;
        present = value == null ? present & ~(1L << header.ordinal()) : present | 1L << header.ordinal();
        return this;
    }

    public Outbound with(Dismissal others) {
        dismissal = others;
        return this;
    }

    @Nullable
    Dismissal dismissal() {
        return dismissal;
    }

    public int status() {
        return status;
    }

    public @Nullable CharSequence header(Header header) {
        return headers[header.ordinal()];
    }

    /** In the order of {@link Header}. */
    <T> void forEachHeader(T target, HeaderWriter<T> writer) {
        for (long left = present; left != 0; left &= left - 1) {
            int ordinal = Long.numberOfTrailingZeros(left);
            writer.write(target, Header.ALL[ordinal], requireNonNull(headers[ordinal]));
        }
    }

    public byte[] body() {
        return body;
    }
}
