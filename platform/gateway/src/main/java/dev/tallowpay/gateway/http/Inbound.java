package dev.tallowpay.gateway.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One request, whichever protocol brought it. */
public final class Inbound {
    /** Why a request could not be received whole. It is still handed on, to be answered. */
    public enum Defect {
        MALFORMED,
        HEADERS_TOO_LARGE,
        BODY_TOO_LARGE,
        TOO_SLOW
    }

    private static final byte[] EMPTY = {};

    /** Roughly what a request and its stream take on the heap, apart from their text. */
    private static final int OVERHEAD_BYTES = 640;

    private final String method;
    private final String target;
    private final long arrivedAt;
    private final @Nullable CharSequence[] headers = new CharSequence[Header.IN_REQUESTS];
    private @Nullable Header repeated;
    private @Nullable Defect defect;
    private int headerBytes;
    private int keptAliveBytes;
    private byte[] body = EMPTY;
    private int bodyLength;

    public Inbound(CharSequence method, CharSequence target, long arrivedAt) {
        this.method = method.toString();
        this.target = target.toString();
        this.arrivedAt = arrivedAt;
    }

    /** Returns whether it is a header that the API reads. */
    public boolean addHeader(CharSequence name, CharSequence value) {
        headerBytes += name.length() + value.length();
        if (headerBytes > HttpLimits.HEADER_BYTES) {
            spoil(Defect.HEADERS_TOO_LARGE);
        }
        Header header = Header.inRequests(name);
        if (header != null) {
            if (headers[header.ordinal()] != null) {
                repeated = header;
            }
            headers[header.ordinal()] = value;
        }
        return header != null;
    }

    public void addContent(ByteBuf content) {
        int length = bodyLength + content.readableBytes();
        if (length > HttpLimits.BODY_BYTES) {
            spoil(Defect.BODY_TOO_LARGE);
            return;
        }
        if (length > body.length) {
            body = Arrays.copyOf(body, Math.max(length, Math.min(2 * body.length, HttpLimits.BODY_BYTES)));
        }
        content.getBytes(content.readerIndex(), body, bodyLength, content.readableBytes());
        bodyLength = length;
    }

    void spoil(Defect cause) {
        if (defect == null) {
            defect = cause;
        }
    }

    /** Notes the size of the buffers of which the headers are views. */
    void keepsAlive(int bytes) {
        keptAliveBytes = bytes;
    }

    int heldBytes() {
        return OVERHEAD_BYTES + target.length() + headerBytes + keptAliveBytes + body.length;
    }

    public boolean methodIs(String name) {
        return method.equals(name);
    }

    public String target() {
        return target;
    }

    /** The earliest moment at which the request could have reached this machine. */
    public long arrivedAt() {
        return arrivedAt;
    }

    /** Each char of the value is one byte from the wire. */
    public @Nullable CharSequence header(Header header) {
        return headers[header.ordinal()];
    }

    /** A header that came more than once, which makes the request ambiguous. */
    public @Nullable Header repeated() {
        return repeated;
    }

    public @Nullable Defect defect() {
        return defect;
    }

    public byte[] body() {
        if (body.length != bodyLength) {
            body = Arrays.copyOf(body, bodyLength);
        }
        return body;
    }
}
