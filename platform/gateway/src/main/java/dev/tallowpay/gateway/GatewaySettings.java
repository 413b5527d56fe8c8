package dev.tallowpay.gateway;

import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.gateway.http.HttpLimits;
import dev.tallowpay.gateway.http.IoThreads;
import dev.tallowpay.gateway.oidc.SignIn;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one gateway meets the world.
 *
 * @param address where to serve the API
 * @param tls a server context that offers {@code h2} and {@code http/1.1} by ALPN; null for clear text
 * @param signIn null if no provider's tokens are accepted
 */
public record GatewaySettings(
        InetSocketAddress address,
        TokenKeys tokenKeys,
        @Nullable SslContext tls,
        HttpLimits limits,
        IoThreads threads,
        @Nullable SignIn signIn,
        List<String> corsOrigins) {
    /** With only the cluster's own tokens, and no CORS. */
    public GatewaySettings(
            InetSocketAddress address,
            TokenKeys tokenKeys,
            @Nullable SslContext tls,
            HttpLimits limits,
            IoThreads threads) {
        this(address, tokenKeys, tls, limits, threads, null, List.of());
    }

    public GatewaySettings(
            InetSocketAddress address,
            TokenKeys tokenKeys,
            @Nullable SslContext tls,
            @Nullable SignIn signIn,
            List<String> corsOrigins) {
        this(address, tokenKeys, tls, HttpLimits.DEFAULT, IoThreads.DEFAULT, signIn, corsOrigins);
    }
}
