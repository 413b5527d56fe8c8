package dev.tallowpay.gateway.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ServerUpgradeCodec;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/** {@code Upgrade: h2c}, which is how curl and java.net.http ask for HTTP/2 in clear text. */
final class Http2Upgrade {
    private Http2Upgrade() {}

    /** Replaces the HTTP/1.1 handlers if the request asks for that properly; otherwise returns null. */
    static @Nullable Http2Session accept(
            ChannelHandlerContext context, HttpServerCodec http1, HttpRequest head, Connection connection) {
        if (!head.headers().containsValue(HttpHeaderNames.UPGRADE, Http2CodecUtil.HTTP_UPGRADE_PROTOCOL_NAME, true)
                || context.pipeline().get(SslHandler.class) != null) {
            return null;
        }
        Http2Session session = new Http2Session(connection);
        Http2ServerUpgradeCodec upgrade = new Http2ServerUpgradeCodec(session.codec());
        FullHttpRequest request = new DefaultFullHttpRequest(head.protocolVersion(), head.method(), head.uri());
        request.headers().set(head.headers());
        FullHttpResponse switching =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.SWITCHING_PROTOCOLS);
        try {
            if (!upgrade.prepareUpgradeResponse(context, request, switching.headers())) {
                switching.release();
                return null;
            }
            switching
                    .headers()
                    .add(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE)
                    .add(HttpHeaderNames.UPGRADE, Http2CodecUtil.HTTP_UPGRADE_PROTOCOL_NAME);
            context.writeAndFlush(switching);
            http1.removeOutboundHandler();
            upgrade.upgradeTo(context, request);
            context.pipeline().remove(context.handler()).remove(http1);
            connection.speak(session);
            return session;
        } finally {
            request.release();
        }
    }
}
