package dev.tallowpay.harness.load.http;

import dev.tallowpay.harness.load.http.Dialer.Address;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** HTTP/1.1 connections to one gateway, each with one request at a time, and closed after any failure. */
final class Http1Pool {
    private static final int DIAL_MILLIS = 1_000;
    private static final int MAX_IDLE = 256;
    private static final int MAX_ANSWER_BYTES = 1 << 20;

    private final EventLoop loop;
    private final Inbox inbox;
    private final Dialer dialer;
    private final Address address;
    private final ArrayDeque<Channel> idle = new ArrayDeque<>();

    Http1Pool(EventLoop loop, Inbox inbox, Dialer dialer, Address address) {
        this.loop = loop;
        this.inbox = inbox;
        this.dialer = dialer;
        this.address = address;
    }

    void send(Exchange exchange) {
        Channel channel = idle.pollLast();
        if (channel != null) {
            channel.pipeline().get(Connection.class).send(channel, exchange);
            return;
        }
        Connection connection = new Connection();
        ChannelFuture dial = dialer.dial(
                loop,
                address,
                false,
                DIAL_MILLIS,
                new HttpClientCodec(),
                new HttpObjectAggregator(MAX_ANSWER_BYTES),
                connection);
        dial.addListener(_ -> loop.execute(() -> {
            if (dial.channel().isActive()) {
                connection.send(dial.channel(), exchange);
            } else {
                exchange.unreachable();
            }
        }));
    }

    private FullHttpRequest encode(Outgoing outgoing) {
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(outgoing.method),
                outgoing.path,
                Unpooled.copiedBuffer(outgoing.body.array(), 0, outgoing.body.length()));
        request.headers().add(HttpHeaderNames.HOST, address.url().getRawAuthority());
        HttpUtil.setContentLength(request, outgoing.body.length());
        for (int i = 0; i < outgoing.headers; i++) {
            request.headers().add(outgoing.name(i).wireName, outgoing.values.text(outgoing.start(i), outgoing.end(i)));
        }
        return request;
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
        private @Nullable Exchange exchange;

        void send(Channel channel, Exchange next) {
            exchange = next;
            Outgoing request = next.depart(Dialer.localPort(channel), () -> {
                exchange = null;
                channel.close();
            });
            channel.writeAndFlush(encode(request), channel.voidPromise());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            Exchange answered = exchange;
            if (answered == null || response.decoderResult().isFailure()) {
                context.close();
                return;
            }
            exchange = null;
            Answer.Fields fields = new Answer.Fields();
            fields.status = response.status().code();
            response.headers()
                    .forEach(header -> fields.accept(
                            AsciiString.of(header.getKey()).toLowerCase(), AsciiString.of(header.getValue())));
            Answer answer = fields.with(ByteBufUtil.getBytes(response.content()));
            if (answer.saysComeBack() || !HttpUtil.isKeepAlive(response) || idle.size() >= MAX_IDLE) {
                context.close();
            } else {
                idle.add(context.channel());
            }
            answered.answered(answer, inbox.reading());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            idle.remove(context.channel());
            Exchange cut = exchange;
            exchange = null;
            if (cut != null) {
                cut.lost();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
