package dev.tallowpay.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http2.Http2GoAwayFrame;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Takes one request's answer from its HTTP/2 stream or HTTP/1.1 connection. */
final class AnswerReader extends SimpleChannelInboundHandler<FullHttpResponse> {
    final CompletableFuture<Answer> answer = new CompletableFuture<>();

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        if (response.decoderResult().isFailure()) {
            answer.completeExceptionally(response.decoderResult().cause());
        } else if (response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            if (!HttpUtil.isKeepAlive(response)) {
                context.close();
            }
            answer.complete(new Answer(
                    response.status().code(),
                    response.headers(),
                    response.content().toString(UTF_8)));
        }
    }

    /** Netty tells only the streams beyond the frame's last one. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof Http2GoAwayFrame) {
            answer.completeExceptionally(new UnprocessedException());
        }
        ReferenceCountUtil.release(event);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        answer.completeExceptionally(new IOException("the connection or stream closed before the answer"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        answer.completeExceptionally(failure);
    }
}
