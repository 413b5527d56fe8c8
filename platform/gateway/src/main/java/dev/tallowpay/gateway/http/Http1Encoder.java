package dev.tallowpay.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;

/** Encodes answers whose first bytes may have been sent before the rest was known. */
final class Http1Encoder extends HttpResponseEncoder {
    private static final byte[] START_OF_EVERY_ANSWER = "HTTP/1.1 ".getBytes(US_ASCII);

    private int sentAhead;

    /** One more byte of the next answer, which the caller of this must send. Empty when all that are known have gone. */
    ByteBuf takeByteAhead() {
        return sentAhead == START_OF_EVERY_ANSWER.length
                ? Unpooled.EMPTY_BUFFER
                : Unpooled.wrappedBuffer(START_OF_EVERY_ANSWER, sentAhead++, 1);
    }

    @Override
    protected void encodeInitialLine(ByteBuf head, HttpResponse response) throws Exception {
        super.encodeInitialLine(head, response);
        head.skipBytes(sentAhead);
        sentAhead = 0;
    }
}
