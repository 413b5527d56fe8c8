package dev.tallowpay.client.http;

import dev.tallowpay.client.connection.Transport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** One client's sockets, on Netty. All clients share a few daemon threads, so none needs closing. Not part of the API. */
public final class HttpTransport implements Transport<HttpConnection> {
    private static final EventLoopGroup LOOPS = new MultiThreadIoEventLoopGroup(
            Runtime.getRuntime().availableProcessors(),
            new DefaultThreadFactory("tallowpay-client-io", true),
            NioIoHandler.newFactory());

    private final EventLoop loop = LOOPS.next();
    private final List<Endpoint> endpoints;
    private final @Nullable SSLContext tls;
    private final RandomGenerator random;

    public HttpTransport(List<URI> urls, @Nullable SSLContext tls, RandomGenerator random) {
        this.endpoints = urls.stream().map(Endpoint::new).toList();
        this.tls = tls;
        this.random = random;
    }

    /** The thread of this client's connections and calls. */
    public EventLoop loop() {
        return loop;
    }

    @Override
    public int gateways() {
        return endpoints.size();
    }

    @Override
    public HttpConnection dial(int gateway) {
        var connection = new HttpConnection(gateway, endpoints.get(gateway));
        new Dialing(this, connection, endpoints.get(gateway)).start();
        return connection;
    }

    @Override
    public void after(long nanos, Runnable task) {
        loop.schedule(task, nanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    SSLContext tls() throws NoSuchAlgorithmException {
        return tls != null ? tls : SSLContext.getDefault();
    }
}
