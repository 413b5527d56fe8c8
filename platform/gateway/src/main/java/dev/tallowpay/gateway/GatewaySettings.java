package dev.tallowpay.gateway;

import dev.tallowpay.gateway.http.HttpLimits;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * How one gateway meets the world.
 *
 * @param address where to serve the API
 * @param tokenKey the bytes of the cluster's token key file; at least 32
 * @param tls a server context that offers {@code h2} and {@code http/1.1} by ALPN; null for clear text
 */
public record GatewaySettings(
        InetSocketAddress address,
        byte[] tokenKey,
        @Nullable SslContext tls,
        HttpLimits limits) {
    public GatewaySettings(InetSocketAddress address, byte[] tokenKey, @Nullable SslContext tls) {
        this(address, tokenKey, tls, HttpLimits.DEFAULT);
    }
}
