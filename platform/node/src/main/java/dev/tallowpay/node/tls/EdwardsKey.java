package dev.tallowpay.node.tls;

import dev.tallowpay.node.config.KeyFiles;
import java.io.IOException;
import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.EdECKey;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.X509KeyManager;
import org.jspecify.annotations.Nullable;

/**
 * A server's EdDSA key. Under TLS 1.2 such a key signs for the ECDSA cipher suites (RFC 8422), but Netty then asks only for
 * an EC key, and the JDK's key managers have none to give.
 */
public final class EdwardsKey implements X509KeyManager {
    private static final String ALIAS = "key";
    private static final List<String> SERVES_AS = List.of("EdDSA", "EC");

    private final List<X509Certificate> chain;
    private final PrivateKey key;

    private EdwardsKey(List<X509Certificate> chain, PrivateKey key) {
        this.chain = chain;
        this.key = key;
    }

    /** Empty if the certificate is for a key of another kind. */
    public static Optional<EdwardsKey> in(KeyFiles files) throws IOException {
        CertificateFile file = CertificateFile.read(files.certificate());
        return file.certificate().getPublicKey() instanceof EdECKey
                ? Optional.of(new EdwardsKey(file.chain(), file.requireKey(files.key())))
                : Optional.empty();
    }

    @Override
    public @Nullable String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
        return SERVES_AS.contains(type) ? ALIAS : null;
    }

    @Override
    public String @Nullable [] getServerAliases(String type, Principal[] issuers) {
        return SERVES_AS.contains(type) ? new String[] {ALIAS} : null;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return chain.toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return key;
    }

    @Override
    public @Nullable String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
        return null;
    }

    @Override
    public String @Nullable [] getClientAliases(String type, Principal[] issuers) {
        return null;
    }
}
