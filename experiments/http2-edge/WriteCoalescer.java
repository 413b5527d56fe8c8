package dev.tallowpay.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies a turn's frames into one buffer, in place of one gathering write of four pieces for each answer. To time it,
 * have HttpServer put it first in the pipeline. It hides pending bytes from the channel's writability.
 */
final class WriteCoalescer extends ChannelOutboundHandlerAdapter {
    private ByteBuf pending;
    private List<ChannelPromise> promises = new ArrayList<>();

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        ByteBuf bytes = (ByteBuf) message;
        if (pending == null) {
            pending = context.alloc().directBuffer(16_384);
        }
        pending.writeBytes(bytes);
        bytes.release();
        promises.add(promise);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        if (pending != null) {
            List<ChannelPromise> written = promises;
            promises = new ArrayList<>();
            context.write(pending).addListener(_ -> written.forEach(ChannelPromise::trySuccess));
            pending = null;
        }
        context.flush();
    }
}
