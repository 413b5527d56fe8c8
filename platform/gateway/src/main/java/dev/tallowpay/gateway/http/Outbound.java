package dev.tallowpay.gateway.http;

import org.jspecify.annotations.Nullable;

/** One answer, whichever protocol will carry it. */
public final class Outbound {
    private final int status;
    private final byte[] body;
    private final @Nullable CharSequence[] headers = new CharSequence[Header.ALL.length];
    private @Nullable Dismissal dismissal;

    /** The body is not copied, and may be shared between answers. */
    public Outbound(int status, CharSequence contentType, byte[] body) {
        this.status = status;
        this.body = body;
        with(Header.CONTENT_TYPE, contentType);
    }

    /** Sets a header, or with null leaves it out. The value must be printable ASCII. */
    public Outbound with(Header header, @Nullable CharSequence value) {
        headers[header.ordinal()] = value;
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

    public byte[] body() {
        return body;
    }
}
