package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.bytes.Literal;
import dev.tallowpay.gateway.http.Inbound.Defect;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Gathers the fields of one header block into a request. */
final class Http2Head implements BiConsumer<AsciiString, AsciiString> {
    private static final Literal METHOD = new Literal(":method");
    private static final Literal PATH = new Literal(":path");
    private static final Literal SCHEME = new Literal(":scheme");
    private static final Literal AUTHORITY = new Literal(":authority");
    private static final Literal CONTENT_LENGTH = new Literal(HttpHeaderNames.CONTENT_LENGTH);
    private static final Literal EXPECT = new Literal(HttpHeaderNames.EXPECT);
    private static final Literal TE = new Literal(HttpHeaderNames.TE);

    /** RFC 9113, 8.2.2. */
    private static final Literal[] OF_HTTP_1_CONNECTIONS = {
        new Literal(HttpHeaderNames.CONNECTION),
        new Literal(HttpHeaderNames.TRANSFER_ENCODING),
        new Literal(HttpHeaderNames.UPGRADE),
        new Literal("keep-alive"),
        new Literal("proxy-connection")
    };

    private final long arrivedAt;
    private @Nullable AsciiString method;
    private @Nullable AsciiString path;
    private @Nullable AsciiString authority;
    private boolean hasScheme;
    private @Nullable Inbound request;
    private boolean malformed;
    private boolean expectsContinue;
    private long declaredBodyBytes = Http2Stream.ANY_LENGTH;

    Http2Head(long arrivedAt) {
        this.arrivedAt = arrivedAt;
    }

    @Override
    public void accept(AsciiString name, AsciiString value) {
        if (!name.isEmpty() && name.array()[name.arrayOffset()] == ':') {
            acceptPseudoHeader(name, value);
            return;
        }
        if (!request().addLowerCase(name, value)) {
            malformed |= !Syntax.isLowerCaseToken(name);
            acceptFraming(name, Syntax.withoutPadding(value));
        }
    }

    private void acceptPseudoHeader(AsciiString name, AsciiString value) {
        malformed |= request != null;
        if (method == null && Header.isExactly(METHOD, name)) {
            method = value;
        } else if (path == null && Header.isExactly(PATH, name)) {
            path = value;
        } else if (!hasScheme && Header.isExactly(SCHEME, name)) {
            hasScheme = true;
        } else if (authority == null && Header.isExactly(AUTHORITY, name)) {
            authority = value;
        } else {
            malformed = true;
        }
    }

    private void acceptFraming(AsciiString name, AsciiString value) {
        if (Header.isExactly(CONTENT_LENGTH, name)) {
            malformed |= declaredBodyBytes != Http2Stream.ANY_LENGTH;
            try {
                declaredBodyBytes = value.parseLong();
                malformed |= !Character.isDigit(value.charAt(0));
            } catch (NumberFormatException e) {
                malformed = true;
            }
        } else if (Header.isExactly(EXPECT, name)) {
            expectsContinue = HttpHeaderValues.CONTINUE.contentEqualsIgnoreCase(value);
        } else if (Header.isExactly(TE, name)) {
            malformed |= !HttpHeaderValues.TRAILERS.contentEqualsIgnoreCase(value);
        } else {
            for (Literal forbidden : OF_HTTP_1_CONNECTIONS) {
                malformed |= Header.isExactly(forbidden, name);
            }
        }
    }

    /** Call when the block has ended. */
    Inbound finish() {
        Inbound whole = request();
        if (malformed || !hasScheme) {
            whole.spoil(Defect.MALFORMED);
        }
        if (authority != null && whole.header(Header.HOST) == null) {
            whole.addLowerCase(Header.HOST.lowerCase, authority);
        }
        whole.requireHost();
        if (declaredBodyBytes > HttpLimits.BODY_BYTES) {
            whole.spoil(Defect.BODY_TOO_LARGE);
        }
        return whole;
    }

    boolean expectsContinue() {
        return expectsContinue;
    }

    long declaredBodyBytes() {
        return declaredBodyBytes;
    }

    private Inbound request() {
        if (request == null) {
            request = new Inbound(method == null ? "" : method, path == null ? "" : path, arrivedAt);
        }
        return request;
    }
}
