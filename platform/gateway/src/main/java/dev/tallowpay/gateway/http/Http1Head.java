package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.http.Inbound.Defect;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.List;

/** Makes a request of an HTTP/1.1 head, with the checks of RFC 9112 that Netty's decoder leaves to its user. */
final class Http1Head {
    private Http1Head() {}

    static Inbound read(HttpRequest head, long arrivedAt) {
        Inbound request = new Inbound(head.method().asciiName(), head.uri(), arrivedAt);
        head.headers()
                .iteratorCharSequence()
                .forEachRemaining(header -> request.addHeader(header.getKey(), header.getValue()));
        HttpVersion version = head.protocolVersion();
        if (head.decoderResult().isFailure()) {
            request.spoil(
                    switch (head.decoderResult().cause()) {
                        case TooLongHttpLineException _ -> Defect.TARGET_TOO_LONG;
                        case TooLongHttpHeaderException _ -> Defect.HEADERS_TOO_LARGE;
                        default -> Defect.MALFORMED;
                    });
        } else if (version.majorVersion() != 1) {
            request.spoil(Defect.UNKNOWN_VERSION);
        } else if (version.minorVersion() > 0 || request.header(Header.HOST) != null) {
            request.requireHost();
        }
        List<String> codings = head.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING);
        if (!codings.isEmpty() && !HttpHeaderValues.CHUNKED.contentEqualsIgnoreCase(String.join(",", codings))) {
            request.spoil(Defect.UNKNOWN_TRANSFER_CODING);
        }
        return request;
    }
}
