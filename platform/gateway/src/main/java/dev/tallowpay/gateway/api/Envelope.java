package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.HttpLimits;
import dev.tallowpay.gateway.http.Inbound;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;

/** Refuses a request for how it was sent, whatever it asks. */
final class Envelope {
    private Envelope() {}

    static void checkReceived(Inbound request) throws BadRequest {
        Inbound.Defect defect = request.defect();
        if (defect != null) {
            throw switch (defect) {
                case MALFORMED -> Problem.MALFORMED_REQUEST.because("the request line, a header or a chunk is garbled");
                case BAD_HOST -> Problem.MALFORMED_REQUEST.because("a request needs one valid Host, or :authority");
                case UNKNOWN_VERSION -> Problem.MALFORMED_REQUEST.because("the version must be HTTP/1.1 or HTTP/1.0");
                case UNKNOWN_TRANSFER_CODING ->
                    Problem.MALFORMED_REQUEST.because("the only Transfer-Encoding is chunked");
                case TARGET_TOO_LONG -> overLimit(Problem.TARGET_TOO_LONG, HttpLimits.HEADER_BYTES);
                case HEADERS_TOO_LARGE -> overLimit(Problem.HEADERS_TOO_LARGE, HttpLimits.HEADER_BYTES);
                case BODY_TOO_LARGE -> overLimit(Problem.BODY_TOO_LARGE, HttpLimits.BODY_BYTES);
                case TOO_SLOW -> Problem.TOO_SLOW.because("the body did not all come in time");
            };
        }
        if (request.repeated() != null) {
            throw Problem.INVALID_HEADER.because(request.repeated() + " is given more than once");
        }
        AsciiString coding = request.header(Header.CONTENT_ENCODING);
        if (coding != null
                && request.body().length > 0
                && !coding.isEmpty()
                && !coding.contentEqualsIgnoreCase(HttpHeaderValues.IDENTITY)) {
            throw Problem.ENCODED_BODY.because("send the JSON itself, without gzip or any other Content-Encoding");
        }
    }

    /**
     * A caller who made a request conditional must not have it performed regardless (RFC 9110, 13.1). A cache that only asks
     * whether its copy of a read is still good is given the whole answer.
     */
    static void checkUnconditional(Inbound request, boolean write) throws BadRequest {
        AsciiString noneMatch = request.header(Header.IF_NONE_MATCH);
        if (request.header(Header.IF_MATCH) != null
                || request.header(Header.IF_UNMODIFIED_SINCE) != null
                || (noneMatch != null && (write || noneMatch.contentEquals("*")))) {
            throw Problem.PRECONDITION_FAILED.because(
                    "nothing has an ETag or a date; leave out If-Match, If-None-Match and If-Unmodified-Since");
        }
    }

    private static BadRequest overLimit(Problem problem, int bytes) {
        return problem.because("the limit is " + bytes + " bytes");
    }
}
