package dev.tallowpay.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.List;

/** Picks the protocol from the first bytes. HTTP/2 opens with the same preface after ALPN as in clear text. */
final class ProtocolSniffer extends ByteToMessageDecoder {
    private final Connection connection;

    ProtocolSniffer(Connection connection) {
        this.connection = connection;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        ByteBuf preface = Http2CodecUtil.connectionPrefaceBuf();
        int known = Math.min(input.readableBytes(), preface.readableBytes());
        Session session;
        if (!ByteBufUtil.equals(preface, preface.readerIndex(), input, input.readerIndex(), known)) {
            if (namesNoVersion(input)) {
                // A garbled preface (RFC 9113, 3.4), or another protocol: nobody there would understand an answer.
                input.skipBytes(input.readableBytes());
                connection.abort();
                return;
            }
            Http1Session http1 = new Http1Session(connection);
            context.pipeline().addAfter(context.name(), null, http1).addAfter(context.name(), null, http1.codec());
            session = http1;
        } else if (known == preface.readableBytes()) {
            Http2Session http2 = new Http2Session(connection);
            context.pipeline().addAfter(context.name(), null, http2);
            session = http2;
        } else {
            return;
        }
        connection.speak(session);
        session.onInput(input.readableBytes());
        if (connection.all().closing()) {
            session.announceClose();
        }
        context.pipeline().remove(this);
    }

    /** Whether the first line is all here, and is no request line of any HTTP. */
    private static boolean namesNoVersion(ByteBuf input) {
        int length = input.bytesBefore((byte) '\n');
        return length > 1
                && !input.toString(input.readerIndex(), length, ISO_8859_1).contains("HTTP/");
    }
}
