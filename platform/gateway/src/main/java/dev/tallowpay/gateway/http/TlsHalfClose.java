package dev.tallowpay.gateway.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import io.netty.internal.tcnative.SSL;
import io.netty.util.ReferenceCountUtil;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Makes a caller's {@code close_notify} end only its own half of the connection, as a FIN does (RFC 8446, 6.1). It stands
 * before the {@link SslHandler}.
 *
 * <p>BoringSSL can still write after that alert. But Netty 4.2.21's engine closes both halves, unless a private flag says that
 * it has dealt with the alert already. So the flag is set from the start, and this handler deals with it.
 */
final class TlsHalfClose extends ChannelInboundHandlerAdapter {
    private static final VarHandle DEALT_WITH = findFlag();

    private final SslHandler tls;
    private final ReferenceCountedOpenSslEngine engine;
    private boolean ended;

    TlsHalfClose(SslHandler tls, ReferenceCountedOpenSslEngine engine) {
        this.tls = tls;
        this.engine = engine;
        DEALT_WITH.set(engine, true);
    }

    private static VarHandle findFlag() {
        try {
            return MethodHandles.privateLookupIn(ReferenceCountedOpenSslEngine.class, MethodHandles.lookup())
                    .findVarHandle(ReferenceCountedOpenSslEngine.class, "receivedShutdown", boolean.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Netty's TLS engine has changed", e);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
        if (ended) {
            // The engine takes nothing more, so it would pile up.
            ReferenceCountUtil.release(input);
        } else {
            context.fireChannelRead(input);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        // First, since HTTP/2 decodes only now what came before the alert.
        context.fireChannelReadComplete();
        if (!ended && sawAlert()) {
            ended = true;
            if (context.pipeline().get(ProtocolSniffer.class) != null) {
                // There is no session that would say goodbye.
                tls.closeOutbound();
            }
            context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        }
    }

    private boolean sawAlert() {
        // It is 0 once the engine has been freed, which only this thread does.
        long ssl = engine.sslPointer();
        return ssl != 0 && (SSL.getShutdown(ssl) & SSL.SSL_RECEIVED_SHUTDOWN) != 0;
    }
}
