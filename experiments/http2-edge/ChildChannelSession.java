package dev.tallowpay.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamFrame;

/**
 * HTTP/2 the usual Netty way, with a channel for each stream. It has only what the benchmark needs: to time it in
 * 0.1.0, have ProtocolSniffer call {@link #install} in place of making an Http2Session.
 */
final class ChildChannelSession implements Session {
    static Session install(ChannelHandlerContext context, Connection connection) {
        Http2MultiplexHandler streams = new Http2MultiplexHandler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel stream) {
                stream.pipeline().addLast(new Stream(connection));
            }
        });
        Http2Settings settings = new Http2Settings().maxConcurrentStreams(4_096);
        context.pipeline()
                .addAfter(
                        context.name(),
                        "frames",
                        Http2FrameCodecBuilder.forServer()
                                .initialSettings(settings)
                                .build())
                .addAfter("frames", null, streams);
        return new ChildChannelSession();
    }

    private static final class Stream extends SimpleChannelInboundHandler<Http2StreamFrame> {
        private final Connection connection;
        private Inbound request;

        Stream(Connection connection) {
            this.connection = connection;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Http2StreamFrame frame) {
            if (frame instanceof Http2HeadersFrame head) {
                Http2Headers headers = head.headers();
                request = new Inbound(
                        headers.method(), headers.path(), connection.age().arrivedAt());
                headers.forEach(header -> request.addHeader(header.getKey(), header.getValue()));
            } else if (frame instanceof Http2DataFrame data) {
                request.addContent(data.content());
                if (data.isEndStream()) {
                    connection.handle(request, answer -> respond(context, answer));
                }
            }
        }

        private void respond(ChannelHandlerContext context, Outbound answer) {
            Http2Headers headers = new DefaultHttp2Headers(false)
                    .status(HttpResponseStatus.valueOf(answer.status()).codeAsText());
            for (Header header : Header.ALL) {
                if (answer.header(header) != null) {
                    headers.add(header.lowerCase, answer.header(header));
                }
            }
            context.write(new DefaultHttp2HeadersFrame(headers));
            context.write(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(answer.body()), true));
            connection.flushSoon();
        }
    }

    @Override
    public void onInput(int bytes) {}

    @Override
    public void abandonRequestsFrom(long sweep) {}

    @Override
    public void announceClose() {}

    @Override
    public void closeWhenAnswered() {}
}
