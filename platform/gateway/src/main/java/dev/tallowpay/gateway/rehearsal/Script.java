package dev.tallowpay.gateway.rehearsal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.List;

/** All that a caller sends on one connection, written out once so that playing it costs next to nothing. */
final class Script {
    private static final int CANCEL_EVERY = 16;

    private final byte[] bytes;
    private final int requests;

    private Script(byte[] bytes, int requests) {
        this.bytes = bytes;
        this.requests = requests;
    }

    static Script http1(List<Line> lines) {
        StringBuilder text = new StringBuilder();
        for (Line line : lines) {
            text.append(line.method() + " " + line.path() + " HTTP/1.1\r\nhost: rehearsal\r\n");
            line.headers().forEach((name, value) -> text.append(name + ": " + value + "\r\n"));
            text.append("content-length: " + line.body().length() + "\r\n\r\n" + line.body());
        }
        return new Script(text.toString().getBytes(US_ASCII), lines.size());
    }

    /** The requests and their answers must fit the initial flow-control window, since a script does not listen. */
    static Script http2(List<Line> lines) {
        ByteBuf out = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        frame(out, Http2FrameTypes.SETTINGS, 0, 0, Unpooled.EMPTY_BUFFER);
        var hpack = new DefaultHttp2HeadersEncoder();
        for (int i = 0, stream = 1; i < lines.size(); i++, stream += 2) {
            Line line = lines.get(i);
            boolean bodyless = line.body().isEmpty();
            int flags = Http2Flags.END_HEADERS | (bodyless ? Http2Flags.END_STREAM : 0);
            frame(out, Http2FrameTypes.HEADERS, flags, stream, headerBlock(hpack, stream, line));
            if (!bodyless) {
                ByteBuf body = Unpooled.copiedBuffer(line.body(), US_ASCII);
                frame(out, Http2FrameTypes.DATA, Http2Flags.END_STREAM, stream, body);
            }
            if (i % CANCEL_EVERY == 0) {
                // One more, which its caller gives up before it is whole.
                stream += 2;
                frame(out, Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, stream, headerBlock(hpack, stream, line));
                frame(out, Http2FrameTypes.RST_STREAM, 0, stream, Unpooled.copyInt((int) Http2Error.CANCEL.code()));
            }
        }
        return new Script(ByteBufUtil.getBytes(out), lines.size());
    }

    byte[] bytes() {
        return bytes;
    }

    int requests() {
        return requests;
    }

    private static ByteBuf headerBlock(DefaultHttp2HeadersEncoder hpack, int stream, Line line) {
        Http2Headers headers = new DefaultHttp2Headers()
                .method(line.method())
                .scheme("http")
                .authority("rehearsal")
                .path(line.path());
        line.headers().forEach(headers::add);
        ByteBuf block = Unpooled.buffer();
        try {
            hpack.encodeHeaders(stream, headers, block);
        } catch (Http2Exception e) {
            throw new IllegalStateException("the headers are small and well formed", e);
        }
        return block;
    }

    private static void frame(ByteBuf out, byte type, int flags, int stream, ByteBuf payload) {
        out.writeMedium(payload.readableBytes())
                .writeByte(type)
                .writeByte(flags)
                .writeInt(stream)
                .writeBytes(payload);
    }
}
