package dev.tallowpay.gateway.kit;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.Socket;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** Both ends of TLS, with a new certificate. The caller's end is the JDK's. */
public final class Tls {
    private final SslContext server;
    private final SSLContext client = SSLContext.getInstance("TLS");

    public Tls() throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=localhost")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        server = SslContextBuilder.forServer(identity.getKeyPair().getPrivate(), identity.getCertificate())
                .build();
        client.init(null, identity.toTrustManagerFactory().getTrustManagers(), null);
    }

    public SslContext server() {
        return server;
    }

    /** The handshake begins with the first write. */
    public SSLSocket over(Socket plain) throws IOException {
        return (SSLSocket) client.getSocketFactory().createSocket(plain, "localhost", plain.getPort(), true);
    }
}
