package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.http2.FrameReader;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.ssl.SslHandler;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code Upgrade: h2c}, which is how curl and java.net.http ask for HTTP/2 in clear text. */
final class Http2Upgrade {
    private Http2Upgrade() {}

    /** The caller's settings if the request asks for HTTP/2 properly; otherwise null. */
    static @Nullable Http2Settings askedBy(ChannelHandlerContext context, HttpRequest head) {
        if (!head.headers().containsValue(HttpHeaderNames.UPGRADE, Http2CodecUtil.HTTP_UPGRADE_PROTOCOL_NAME, true)
                || head.protocolVersion().equals(HttpVersion.HTTP_1_0)
                // A balancer would tunnel the connection, and so tie its caller to this gateway.
                || head.headers().contains("X-Forwarded-For")
                || head.headers().contains("Forwarded")
                || context.pipeline().get(SslHandler.class) != null) {
            return null;
        }
        List<String> settings = head.headers().getAll(Http2CodecUtil.HTTP_UPGRADE_SETTINGS_HEADER);
        try {
            return settings.size() == 1
                    ? FrameReader.settings(
                            Unpooled.wrappedBuffer(Base64.getUrlDecoder().decode(settings.getFirst())))
                    : null;
        } catch (IllegalArgumentException | Http2Exception garbled) {
            return null;
        }
    }

    /** Agrees, and replaces the HTTP/1.1 handlers. */
    static Http2Session accept(
            ChannelHandlerContext context, CombinedChannelDuplexHandler<?, ?> http1, Connection connection) {
        FullHttpResponse switching =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.SWITCHING_PROTOCOLS);
        switching
                .headers()
                .add(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE)
                .add(HttpHeaderNames.UPGRADE, Http2CodecUtil.HTTP_UPGRADE_PROTOCOL_NAME);
        context.writeAndFlush(switching);
        http1.removeOutboundHandler();
        Http2Session session = new Http2Session(connection);
        context.pipeline().replace(context.handler(), null, session);
        context.pipeline().remove(http1);
        connection.speak(session);
        return session;
    }
}
