package dev.tallowpay.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.HttpToHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.InboundHttp2ToHttpAdapterBuilder;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;

/** A POST over HTTP/2 that announces a body and holds it back, so that no upload races with an early answer. */
final class Http2Head {
    private static final int PATIENCE_MILLIS = 60_000;

    private Http2Head() {}

    /** The caller releases the answer. */
    static FullHttpResponse send(URI server, int bodyBytes) throws IOException {
        var connection = new DefaultHttp2Connection(false);
        var codec = new EmbeddedChannel(new HttpToHttp2ConnectionHandlerBuilder()
                .connection(connection)
                .httpScheme(HttpScheme.HTTP)
                .frameListener(new InboundHttp2ToHttpAdapterBuilder(connection)
                        .maxContentLength(Integer.MAX_VALUE)
                        .build())
                .build());
        var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
        head.headers().set("Host", server.getAuthority()).setInt("Content-Length", bodyBytes);
        codec.writeOutbound(head);
        try (var socket = new Socket(server.getHost(), server.getPort())) {
            socket.setSoTimeout(PATIENCE_MILLIS);
            for (ByteBuf bytes = codec.readOutbound(); bytes != null; bytes = codec.readOutbound()) {
                bytes.readBytes(socket.getOutputStream(), bytes.readableBytes()).release();
            }
            var in = new DataInputStream(socket.getInputStream());
            // Byte by byte, to stop before the reset that follows an early answer.
            while (codec.inboundMessages().isEmpty()) {
                codec.writeInbound(Unpooled.wrappedBuffer(new byte[] {in.readByte()}));
            }
            return codec.readInbound();
        } finally {
            codec.finishAndReleaseAll();
        }
    }
}
