package dev.tallowpay.harness.load.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A plain TCP connection whose socket is in a {@link SocketHolder}, for when this process has no descriptor for it. */
final class RemoteChannel extends AbstractChannel implements RemoteSocket {
    private static final ChannelMetadata METADATA = new ChannelMetadata(false);
    private static final int NO_SOCKET = -1;

    private final ChannelConfig config = new DefaultChannelConfig(this);
    private final Trunk trunk;
    private final int gateway;
    private int number = NO_SOCKET;
    private @Nullable ChannelPromise connecting;
    private @Nullable SocketAddress local;
    private @Nullable SocketAddress remote;
    private boolean closed;

    RemoteChannel(Trunk trunk, int gateway) {
        super(null);
        this.trunk = trunk;
        this.gateway = gateway;
    }

    @Override
    public void opened(InetSocketAddress from) {
        if (connecting != null && !closed) {
            local = from;
            connecting.trySuccess();
            pipeline().fireChannelActive();
        }
    }

    @Override
    public void received(ByteBuf bytes) {
        if (closed) {
            bytes.release();
        } else {
            pipeline().fireChannelRead(bytes).fireChannelReadComplete();
        }
    }

    @Override
    public void ended(boolean connected) {
        // The number is another socket's from now on.
        number = NO_SOCKET;
        if (connecting != null && !connecting.isDone()) {
            connecting.tryFailure(new ConnectException());
        }
        unsafe().close(voidPromise());
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress to, SocketAddress from, ChannelPromise promise) {
                remote = to;
                connecting = promise;
                number = trunk.dial(RemoteChannel.this, gateway, false);
                var timeout = eventLoop()
                        .schedule(
                                () -> promise.tryFailure(new ConnectTimeoutException()),
                                config.getConnectTimeoutMillis(),
                                TimeUnit.MILLISECONDS);
                promise.addListener(_ -> timeout.cancel(false));
            }
        };
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer pending) {
        while (pending.current() instanceof ByteBuf bytes) {
            if (number != NO_SOCKET) {
                trunk.tell(Note.BYTES, number, bytes.readableBytes()).writeBytes(bytes);
            }
            pending.remove();
        }
    }

    @Override
    protected void doClose() {
        closed = true;
        if (number != NO_SOCKET) {
            trunk.tell(Note.HANG_UP, number, 0);
        }
        if (connecting != null && !connecting.isDone()) {
            connecting.tryFailure(new ClosedChannelException());
        }
    }

    @Override
    protected void doDisconnect() {
        doClose();
    }

    @Override
    protected void doBind(SocketAddress address) {
        throw new UnsupportedOperationException("the holder chooses the local address");
    }

    /** The holder always reads. */
    @Override
    protected void doBeginRead() {}

    @Override
    protected boolean isCompatible(EventLoop loop) {
        return true;
    }

    @Override
    protected @Nullable SocketAddress localAddress0() {
        return local;
    }

    @Override
    protected @Nullable SocketAddress remoteAddress0() {
        return remote;
    }

    @Override
    public boolean isOpen() {
        return !closed;
    }

    @Override
    public boolean isActive() {
        return local != null && !closed;
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public ChannelMetadata metadata() {
        return METADATA;
    }
}
