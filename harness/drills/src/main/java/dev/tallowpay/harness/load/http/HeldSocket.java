package dev.tallowpay.harness.load.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;

/** Reports what happens on one of a {@link SocketHolder}'s sockets. */
final class HeldSocket extends ChannelInboundHandlerAdapter {
    private final SocketHolder holder;
    private final int number;
    private boolean connected;

    HeldSocket(SocketHolder holder, int number) {
        this.holder = holder;
        this.number = number;
    }

    /** Whether TCP got that far. */
    boolean connected() {
        return connected;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        connected = true;
        if (context.pipeline().get(SslHandler.class) == null) {
            opened(context);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            opened(context);
        }
    }

    private void opened(ChannelHandlerContext context) {
        var local = (InetSocketAddress) context.channel().localAddress();
        byte[] address = local.getAddress().getHostAddress().getBytes(UTF_8);
        holder.report(Note.OPENED, number, Integer.BYTES + address.length)
                .writeInt(local.getPort())
                .writeBytes(address);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        holder.report(Note.BYTES, number, bytes.readableBytes()).writeBytes(bytes);
        bytes.release();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
