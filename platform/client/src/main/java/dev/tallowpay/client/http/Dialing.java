package dev.tallowpay.client.http;

import dev.tallowpay.client.connection.Dial;
import dev.tallowpay.overload.threads.OwnThreads;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.resolver.NoopAddressResolverGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/** The steps from a URL to a channel that is ready for HTTP: the name, TCP, a proxy's tunnel, and TLS. */
final class Dialing extends ChannelInitializer<Channel> {
    private final HttpTransport transport;
    private final HttpConnection connection;
    private final Endpoint endpoint;
    private @Nullable InetSocketAddress proxy;
    private @Nullable SslHandler tls;

    /** Whether the peer has just refused HTTP/2. */
    private boolean replied;

    private int addresses = 1;
    private int refusals;

    Dialing(HttpTransport transport, HttpConnection connection, Endpoint endpoint) {
        this.transport = transport;
        this.connection = connection;
        this.endpoint = endpoint;
    }

    void start() {
        OwnThreads.WORKERS.execute(this::lookUp);
    }

    private void lookUp() {
        try {
            proxy = endpoint.proxy().orElse(null);
            if (endpoint.secure()) {
                tls = new SslHandler(endpoint.engine(transport.tls()));
                // The connection keeps that time.
                tls.setHandshakeTimeoutMillis(0);
            }
            InetSocketAddress address = address();
            transport.loop().execute(() -> connect(address));
        } catch (UnknownHostException | NoSuchAlgorithmException | RuntimeException e) {
            transport.loop().execute(() -> connection.fail(Dial.REFUSED, e));
        }
    }

    private InetSocketAddress address() throws UnknownHostException {
        if (proxy == null) {
            InetAddress[] all = InetAddress.getAllByName(endpoint.host());
            addresses = all.length;
            return new InetSocketAddress(all[Math.floorMod(connection.turn(), addresses)], endpoint.port());
        }
        return endpoint.secure() ? InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port()) : proxy;
    }

    private void connect(InetSocketAddress address) {
        ChannelFuture connected = new Bootstrap()
                .group(transport.loop())
                .channel(NioSocketChannel.class)
                .resolver(NoopAddressResolverGroup.INSTANCE)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) Dial.CONNECT_TIMEOUT.toMillis())
                .handler(this)
                .connect(address);
        connection.dialsOn(connected.channel());
        connected.addListener(done -> {
            if (done.isSuccess()) {
                shakeHands();
            } else if (done.cause() instanceof ConnectTimeoutException) {
                connection.fail(Dial.TIMED_OUT, done.cause());
            } else if (++refusals < addresses && !(done.cause() instanceof ClosedChannelException)) {
                connection.passToNextAddress();
                start();
            } else {
                connection.fail(Dial.REFUSED, done.cause());
            }
        });
    }

    @Override
    protected void initChannel(Channel channel) {
        if (tls != null && proxy != null) {
            channel.pipeline().addLast(new HttpProxyHandler(proxy));
        }
        if (tls != null) {
            channel.pipeline().addLast(tls);
        }
        channel.pipeline().addLast(new GatheredFlushes());
    }

    private void shakeHands() {
        SslHandler secured = tls;
        if (secured != null) {
            secured.handshakeFuture().addListener(done -> {
                if (!done.isSuccess()) {
                    connection.fail(Dial.BROKEN_OFF, done.cause());
                } else if ("h2".equals(secured.engine().getApplicationProtocol())) {
                    connection.speakHttp2(null);
                } else {
                    connection.speakHttp1(false);
                }
            });
        } else if (proxy != null || replied || (endpoint.http1 && !connection.movesDevice())) {
            connection.speakHttp1(proxy != null);
        } else {
            // A frozen peer's kernel accepts a connection too. The preface draws a reply in either version.
            connection.speakHttp2(this::again);
        }
    }

    private void again() {
        replied = true;
        start();
    }
}
