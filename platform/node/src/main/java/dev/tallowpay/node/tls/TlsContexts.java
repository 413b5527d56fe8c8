package dev.tallowpay.node.tls;

import dev.tallowpay.node.config.KeyFiles;
import dev.tallowpay.node.config.Tls;
import dev.tallowpay.rpc.LinkTls;
import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** TLS for the links between nodes, and for a gateway's public port. */
public final class TlsContexts {
    private TlsContexts() {}

    /** Both ends must hold a certificate from the cluster's own authority; no other authority is trusted. */
    public static LinkTls links(Tls tls) throws SSLException {
        File certificate = tls.link().certificate().toFile();
        File key = tls.link().key().toFile();
        File authority = tls.authority().toFile();
        return new LinkTls(
                caller(tls.authority(), tls.link()).build(),
                SslContextBuilder.forServer(certificate, key)
                        .trustManager(authority)
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(SslProtocols.TLS_v1_3)
                        .build());
    }

    /** A link's calling side, for the blocking sockets of an operator's command. */
    public static SSLContext console(Path authority, KeyFiles link) throws SSLException {
        return ((JdkSslContext)
                        caller(authority, link).sslProvider(SslProvider.JDK).build())
                .context();
    }

    private static SslContextBuilder caller(Path authority, KeyFiles link) {
        return SslContextBuilder.forClient()
                .keyManager(link.certificate().toFile(), link.key().toFile())
                .trustManager(authority.toFile())
                // All nodes share one certificate, so a host name would tell nothing more.
                .endpointIdentificationAlgorithm(null)
                .protocols(SslProtocols.TLS_v1_3);
    }

    public static SslContext gateway(Tls tls) throws IOException {
        KeyFiles files = tls.gateway();
        return EdwardsKey.in(files)
                .map(SslContextBuilder::forServer)
                .orElseGet(() -> SslContextBuilder.forServer(
                        files.certificate().toFile(), files.key().toFile()))
                // Each engine is freed as its connection closes, so it needs no finalizer.
                .sslProvider(SslProvider.OPENSSL_REFCNT)
                // Netty would compress the certificate afresh in every handshake, to save a few hundred bytes.
                .option(
                        OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                        OpenSslCertificateCompressionConfig.newBuilder().build())
                .protocols(SslProtocols.TLS_v1_3, SslProtocols.TLS_v1_2)
                .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        Protocol.ALPN,
                        SelectorFailureBehavior.NO_ADVERTISE,
                        SelectedListenerFailureBehavior.ACCEPT,
                        ApplicationProtocolNames.HTTP_2,
                        ApplicationProtocolNames.HTTP_1_1))
                .build();
    }
}
