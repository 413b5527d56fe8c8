package dev.tallowpay.harness.load.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Opens the connections of all event loops, and counts them. */
public final class Dialer {
    private final @Nullable SslContext http1Tls;
    private final @Nullable SslContext http2Tls;
    private final Sockets sockets;
    private final AtomicInteger open;
    private final AtomicInteger mostOpen;
    private final @Nullable Supplier<ChannelHandler> taps;
    private final Supplier<@Nullable Channel> overflow;

    /** Takes the PEM file that gateways are checked against; without one, the JDK's trust store is used. */
    public Dialer(boolean tls, @Nullable Path trustedCertificate) throws SSLException {
        http1Tls = tls ? context(trustedCertificate, ApplicationProtocolNames.HTTP_1_1) : null;
        http2Tls = tls ? context(trustedCertificate, ApplicationProtocolNames.HTTP_2) : null;
        sockets = new Sockets();
        open = new AtomicInteger();
        mostOpen = new AtomicInteger();
        taps = null;
        overflow = () -> null;
    }

    /**
     * Dials and counts as another does.
     *
     * @param taps gives a handler to put next to each socket
     * @param overflow gives a channel for an HTTP/1.1 connection that this process has no descriptor for
     */
    public Dialer(Dialer other, @Nullable Supplier<ChannelHandler> taps, Supplier<@Nullable Channel> overflow) {
        http1Tls = other.http1Tls;
        http2Tls = other.http2Tls;
        sockets = other.sockets;
        open = other.open;
        mostOpen = other.mostOpen;
        this.taps = taps;
        this.overflow = overflow;
    }

    private static SslContext context(@Nullable Path trustedCertificate, String protocol) throws SSLException {
        SslContextBuilder builder = offering(protocol);
        return (trustedCertificate == null ? builder : builder.trustManager(trustedCertificate.toFile())).build();
    }

    static SslContextBuilder offering(String protocol) {
        return SslContextBuilder.forClient()
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        Protocol.ALPN,
                        SelectorFailureBehavior.NO_ADVERTISE,
                        SelectedListenerFailureBehavior.ACCEPT,
                        protocol));
    }

    static int localPort(Channel channel) {
        return channel.localAddress() instanceof InetSocketAddress local ? local.getPort() : 0;
    }

    /** How many HTTP/1.1 connections this process has descriptors for. */
    public long room() {
        return sockets.most(false);
    }

    public int mostOpen() {
        return mostOpen.get();
    }

    /** What the generator ran out of, so that a connection could not be tried; null if nothing. */
    public @Nullable String shortage() {
        return sockets.shortage();
    }

    ChannelFuture dial(EventLoop loop, Address to, boolean http2, int timeoutMillis, ChannelHandler... handlers) {
        SslContext tls = http2 ? http2Tls : http1Tls;
        ChannelFuture dial = new Bootstrap()
                .group(loop)
                .channelFactory(
                        (ChannelFactory<Channel>) () -> http2 ? sockets.open(true) : sockets.open(false, overflow))
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMillis)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (taps != null) {
                            channel.pipeline().addLast(taps.get());
                        }
                        if (tls != null) {
                            URI url = to.url();
                            channel.pipeline().addLast(tls.newHandler(channel.alloc(), url.getHost(), url.getPort()));
                        }
                        channel.pipeline().addLast(handlers);
                    }
                })
                .connect(to.socket(), http2 ? null : sockets.source(to.socket()));
        return dial.addListener(_ -> {
            if (dial.isSuccess()) {
                mostOpen.accumulateAndGet(open.incrementAndGet(), Math::max);
                dial.channel().closeFuture().addListener(_ -> open.decrementAndGet());
            } else {
                sockets.failed(dial.cause());
            }
        });
    }

    /** A gateway's URL, resolved once and not on an event loop. */
    public record Address(URI url, InetSocketAddress socket) {
        public static Address of(URI url) {
            return new Address(url, new InetSocketAddress(url.getHost(), url.getPort()));
        }
    }
}
