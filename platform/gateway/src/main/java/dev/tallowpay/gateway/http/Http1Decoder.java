package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.http2.FrameReader;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;

/** Netty's decoder of HTTP/1.1 requests, made to say what it has read and not yet handed on. */
final class Http1Decoder extends HttpRequestDecoder {
    /** Netty calls a request whose first line it cannot read a GET, though it may have been meant as a write. */
    private static final HttpMethod UNREADABLE = new HttpMethod("UNREADABLE");

    private boolean inHead;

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
        return super.createMessage(initialLine);
    }

    @Override
    protected HttpMessage createInvalidMessage() {
        return ((HttpRequest) super.createInvalidMessage()).setMethod(UNREADABLE);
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
