package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.http.Inbound.Defect;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Gathers the fields of one header block into a request. */
final class Http2Head implements BiConsumer<AsciiString, AsciiString> {
    private static final AsciiString METHOD = AsciiString.cached(":method");
    private static final AsciiString PATH = AsciiString.cached(":path");
    private static final AsciiString SCHEME = AsciiString.cached(":scheme");
    private static final AsciiString AUTHORITY = AsciiString.cached(":authority");

    private final long arrivedAt;
    private @Nullable AsciiString method;
    private @Nullable AsciiString path;
    private @Nullable Inbound request;
    private boolean malformed;
    private boolean expectsContinue;
    private long declaredBodyBytes = Http2Stream.ANY_LENGTH;

    Http2Head(long arrivedAt) {
        this.arrivedAt = arrivedAt;
    }

    @Override
    public void accept(AsciiString name, AsciiString value) {
        if (name.isEmpty() || name.byteAt(0) == ':') {
            acceptPseudoHeader(name, value);
        } else if (!request().addHeader(name, value)) {
            acceptFraming(name, value);
        }
    }

    private void acceptPseudoHeader(AsciiString name, AsciiString value) {
        malformed |= request != null;
        if (method == null && Header.isExactly(METHOD, name)) {
            method = value;
        } else if (path == null && Header.isExactly(PATH, name)) {
            path = value;
        } else {
            malformed |= !Header.isExactly(SCHEME, name) && !Header.isExactly(AUTHORITY, name);
        }
    }

    private void acceptFraming(AsciiString name, AsciiString value) {
        if (Header.isExactly(HttpHeaderNames.CONTENT_LENGTH, name)) {
            malformed |= declaredBodyBytes != Http2Stream.ANY_LENGTH;
            try {
                declaredBodyBytes = value.parseLong();
                malformed |= declaredBodyBytes < 0;
            } catch (NumberFormatException e) {
                malformed = true;
            }
        } else if (Header.isExactly(HttpHeaderNames.EXPECT, name)) {
            expectsContinue = HttpHeaderValues.CONTINUE.contentEqualsIgnoreCase(value);
        } else {
            malformed |= Header.isExactly(HttpHeaderNames.TRANSFER_ENCODING, name)
                    || Header.isExactly(HttpHeaderNames.CONNECTION, name);
        }
    }

    /** Call when the block has ended. */
    Inbound finish() {
        if (malformed || method == null || path == null) {
            request().spoil(Defect.MALFORMED);
        }
        return request();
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
