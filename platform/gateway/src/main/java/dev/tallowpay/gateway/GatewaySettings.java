package dev.tallowpay.gateway;

import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.gateway.http.HttpLimits;
import dev.tallowpay.gateway.http.IoThreads;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * How one gateway meets the world.
 *
 * @param address where to serve the API
 * @param tls a server context that offers {@code h2} and {@code http/1.1} by ALPN; null for clear text
 */
public record GatewaySettings(
        InetSocketAddress address,
        TokenKeys tokenKeys,
        @Nullable SslContext tls,
        HttpLimits limits,
        IoThreads threads) {
    public GatewaySettings(InetSocketAddress address, TokenKeys tokenKeys, @Nullable SslContext tls) {
        this(address, tokenKeys, tls, HttpLimits.DEFAULT, IoThreads.DEFAULT);
    }
}
