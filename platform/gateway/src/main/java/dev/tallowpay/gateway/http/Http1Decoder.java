package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.http2.FrameReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** Netty's decoder of HTTP/1.1 requests, made to tell what it has read and does not hand on. */
final class Http1Decoder extends HttpRequestDecoder {
    /** Netty calls a request whose first line it cannot read a GET, though it may have been meant as a write. */
    private static final HttpMethod UNREADABLE = new HttpMethod("UNREADABLE");

    private boolean inHead;
    private @Nullable AsciiString paddedKey;

    Http1Decoder() {
        super(new HttpDecoderConfig()
                // Inbound checks values, for both protocols alike.
                .setHeadersFactory(DefaultHttpHeadersFactory.headersFactory().withValueValidation(false))
                .setMaxInitialLineLength(FrameReader.MAX_HEADER_BLOCK_BYTES)
                .setMaxHeaderSize(FrameReader.MAX_HEADER_BLOCK_BYTES));
    }

    @Override
    protected HttpMessage createMessage(String[] initialLine) throws Exception {
        inHead = true;
        paddedKey = null;
        return super.createMessage(initialLine);
    }

    @Override
    protected HttpMessage createInvalidMessage() {
        return ((HttpRequest) super.createInvalidMessage()).setMethod(UNREADABLE);
    }

    /** Netty calls this for each header, when it has read to the end of its line. */
    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        AsciiString name = super.splitHeaderName(line, start, length);
        if (Header.IDEMPOTENCY_KEY.lowerCase.contentEqualsIgnoreCase(name)) {
            ByteBuf input = internalBuffer();
            int lineFeed = input.readerIndex() - 1;
            int end = input.getByte(lineFeed - 1) == '\r' ? lineFeed - 1 : lineFeed;
            int afterColon = input.indexOf(lineFeed, 0, (byte) '\n') + 1 + start + length + 1;
            int from = afterColon < end && input.getByte(afterColon) == ' ' ? afterColon + 1 : afterColon;
            boolean padded = from < end && (input.getByte(from) == ' ' || input.getByte(end - 1) == ' ');
            paddedKey = padded ? new AsciiString(ByteBufUtil.getBytes(input, from, end - from), false) : null;
        }
        return name;
    }

    /** The last head's {@code Idempotency-Key} as it was sent, if it had spaces beyond the usual one. Netty drops them. */
    @Nullable
    AsciiString paddedKey() {
        return paddedKey;
    }

    /** Call on being handed a head. */
    void headTaken() {
        inHead = false;
    }

    /** Whether part of a request has come, and waits here for the rest. Call between reads. */
    boolean holdsPart() {
        return inHead || actualReadableBytes() > 0;
    }
}
