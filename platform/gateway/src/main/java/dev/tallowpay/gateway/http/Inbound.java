package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.bytes.Words;
import dev.tallowpay.overload.Deadline;
import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One request, whichever protocol brought it. Each char of its texts is one byte from the wire. */
public final class Inbound {
    /** Why a request could not be received whole. It is still handed on, to be answered. */
    public enum Defect {
        MALFORMED,
        BAD_HOST,
        UNKNOWN_VERSION,
        UNKNOWN_TRANSFER_CODING,
        TARGET_TOO_LONG,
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
    private final @Nullable AsciiString[] headers = new AsciiString[Header.IN_REQUESTS];
    private final Cancellation cancellation = new Cancellation();
    private Object connection = cancellation;
    private long readyAt;
    private @Nullable AsciiString paddedKey;
    private @Nullable Header repeated;
    private @Nullable Defect defect;
    private boolean alone;
    private int headerBytes;
    private int keptAliveBytes;
    private byte[] body = EMPTY;
    private int bodyLength;

    public Inbound(CharSequence method, CharSequence target, long arrivedAt) {
        this.method = method.toString();
        this.target = target.toString();
        this.arrivedAt = arrivedAt;
        this.readyAt = arrivedAt;
        if (!Syntax.isToken(AsciiString.of(method)) || !Syntax.isTarget(AsciiString.of(target))) {
            spoil(Defect.MALFORMED);
        } else if (target.length() > HttpLimits.HEADER_BYTES) {
            spoil(Defect.TARGET_TOO_LONG);
        }
    }

    public void addHeader(CharSequence name, CharSequence value) {
        addLowerCase(AsciiString.of(name).toLowerCase(), AsciiString.of(value));
    }

    /** Returns whether it is a header that the API reads. */
    boolean addLowerCase(AsciiString name, AsciiString asSent) {
        AsciiString value = Syntax.withoutPadding(asSent);
        headerBytes += name.length() + value.length();
        if (headerBytes > HttpLimits.HEADER_BYTES) {
            spoil(Defect.HEADERS_TOO_LARGE);
        }
        if (!Syntax.isFieldValue(value)) {
            spoil(Defect.MALFORMED);
            return false;
        }
        Header header = Header.inRequests(name);
        if (header == null) {
            return false;
        }
        AsciiString earlier = headers[header.ordinal()];
        if (earlier != null && header.isList()) {
            value = defect == null ? earlier.concat(", ").concat(value) : earlier;
        } else if (earlier != null) {
            repeated = header;
        }
        headers[header.ordinal()] = value;
        if (header == Header.IDEMPOTENCY_KEY && value.length() < asSent.length()) {
            paddedKey = asSent;
        }
        return true;
    }

    /** For a decoder that hands values on without their white space. */
    void keySentAs(@Nullable AsciiString padded) {
        if (padded != null && Syntax.withoutPadding(padded).equals(header(Header.IDEMPOTENCY_KEY))) {
            paddedKey = padded;
        }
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

    /** That a proxy can be reached says nothing of its callers. */
    boolean proxied() {
        return header(Header.FORWARDED_FOR) != null || header(Header.FORWARDED) != null;
    }

    void spoil(Defect cause) {
        if (defect == null) {
            defect = cause;
        }
    }

    /** Call when the headers have ended, of a request that must name its host. */
    void requireHost() {
        AsciiString host = header(Header.HOST);
        if (host == null || repeated == Header.HOST || !Syntax.isHost(host)) {
            spoil(Defect.BAD_HOST);
        }
    }

    /** Until then the request waited for its caller, the caller's earlier requests or its token's check, and not for its loop. */
    public void notReadyBefore(long moment) {
        if (moment - readyAt > 0) {
            readyAt = moment;
        }
    }

    /** Notes the size of the buffers of which the headers are views. */
    void keepsAlive(int bytes) {
        keptAliveBytes = bytes;
    }

    void cameOn(Connection its) {
        connection = its;
    }

    /** The same object for all requests of one connection. */
    public Object connection() {
        return connection;
    }

    /** A hash of the caller's address; 0 if that is unknown. */
    public long source() {
        return connection instanceof Connection its ? its.source() : 0;
    }

    /** Whatever a request does to its handler must cost its own connection, and no other. */
    public void dropConnectionFor(RuntimeException bug) {
        if (!(connection instanceof Connection its)) {
            throw bug;
        }
        its.fail(bug);
    }

    void setAlone(boolean only) {
        alone = only;
    }

    /** Whether it has an HTTP/2 connection to itself, as a device's request does. Getting it off the socket was most of its cost. */
    public boolean alone() {
        return alone;
    }

    public int heldBytes() {
        return OVERHEAD_BYTES + target.length() + headerBytes + keptAliveBytes + body.length;
    }

    String method() {
        return method;
    }

    public boolean methodIs(String name) {
        return method.equals(name);
    }

    public String target() {
        return target;
    }

    /** The earliest moment at which the request's headers could have reached this machine. Its deadline counts from here. */
    public long arrivedAt() {
        return arrivedAt;
    }

    /** The earliest moment at which it could have been served. Only a wait since then says that the gateway is behind. */
    public long readyAt() {
        return readyAt;
    }

    /** Whether it has waited through a pause, and can wait as long again, which is what the pause's backlog takes to serve. */
    public boolean outlastsItsBacklog(Deadline deadline, long now) {
        long waited = now - readyAt;
        return waited > Intake.PAUSE_NANOS
                && deadline.remainingNanos(now) > Math.max(waited, Connection.USUAL_DEADLINE_NANOS);
    }

    public @Nullable AsciiString header(Header header) {
        return headers[header.ordinal()];
    }

    /** The last eight bytes of its credentials, which tell one token from another; 0 if it has none so long. */
    public long tokenEnd() {
        AsciiString token = header(Header.AUTHORIZATION);
        return token == null || token.length() < Long.BYTES
                ? 0
                : Words.at(token.array(), token.arrayOffset() + token.length() - Long.BYTES);
    }

    /** The {@code Idempotency-Key} as it was sent, if it came with white space around it. */
    public @Nullable AsciiString paddedKey() {
        return paddedKey;
    }

    /** A header that came more than once, which makes the request ambiguous. */
    public @Nullable Header repeated() {
        return repeated;
    }

    public @Nullable Defect defect() {
        return defect;
    }

    public Cancellation cancellation() {
        return cancellation;
    }

    public byte[] body() {
        if (body.length != bodyLength) {
            body = Arrays.copyOf(body, bodyLength);
        }
        return body;
    }
}
