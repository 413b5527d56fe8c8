package dev.tallowpay.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.gateway.http.HttpLimits;
import dev.tallowpay.gateway.http.IoThreads;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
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
    /** With as many threads as the cores that this process may run on can use. */
    public GatewaySettings(InetSocketAddress address, TokenKeys tokenKeys, @Nullable SslContext tls)
            throws IOException {
        this(address, tokenKeys, tls, HttpLimits.DEFAULT, IoThreads.forCores(allowedCores()));
    }

    /** A node's JVM is told that it has one processor, to keep its own threads few. */
    private static int allowedCores() throws IOException {
        String field = "Cpus_allowed:";
        return Files.readAllLines(Path.of("/proc/self/status"), ISO_8859_1).stream()
                .filter(line -> line.startsWith(field))
                .mapToInt(line ->
                        new BigInteger(line.substring(field.length()).strip().replace(",", ""), 16).bitCount())
                .sum();
    }
}
