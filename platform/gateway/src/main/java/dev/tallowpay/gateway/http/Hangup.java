package dev.tallowpay.gateway.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.lang.System.Logger.Level;

/** The end of every pipeline: deals with a caller who has finished sending, or whose connection has failed. */
final class Hangup extends ChannelInboundHandlerAdapter {
    private static final System.Logger LOG = System.getLogger(Hangup.class.getName());

    private final Connection connection;

    Hangup(Connection connection) {
        this.connection = connection;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            connection.inputEnded();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        // Resets and garbled bytes are the callers' everyday business, and must not fill our log.
        boolean callers = failure instanceof IOException || failure instanceof DecoderException;
        LOG.log(callers ? Level.DEBUG : Level.WARNING, "dropping a connection", failure);
        connection.abort();
    }
}
