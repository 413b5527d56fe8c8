package dev.tallowpay.harness.load.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.function.Consumer;

/** Puts an {@link Http2Connection} on a socket of this process. */
final class SocketWire extends ChannelInboundHandlerAdapter {
    private static final System.Logger LOG = System.getLogger(SocketWire.class.getName());

    private record Open(Channel channel, Consumer<Http2Settings> onSettings) implements Wire {
        @Override
        public void settings(Http2Settings theirs) {
            onSettings.accept(theirs);
        }

        @Override
        public void write(ByteBuf bytes) {
            channel.writeAndFlush(bytes, channel.voidPromise());
        }

        @Override
        public void close() {
            channel.close();
        }
    }

    private final Http2Connection connection;
    private final Consumer<Http2Settings> onSettings;

    SocketWire(Http2Connection connection, Consumer<Http2Settings> onSettings) {
        this.connection = connection;
        this.onSettings = onSettings;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        connection.opened(new Open(context.channel(), onSettings), Dialer.localPort(context.channel()));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        connection.received((ByteBuf) bytes);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connection.closed();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Resets are what faults do. Anything else is a bug at one end or the other.
        LOG.log(cause instanceof IOException ? Level.DEBUG : Level.WARNING, "closing a connection", cause);
        context.close();
    }
}
