package dev.tallowpay.harness.load.http;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts what one authority has signed, and does not check the same certificate twice running. Each real device checks it
 * on a CPU of its own. Done here for all of them, that would cost more than the rest of their handshakes. For one thread.
 */
final class TrustOnce implements X509TrustManager {
    private final X509Certificate authority;
    private byte[] trusted = {};

    TrustOnce(Path authorityFile) throws IOException, CertificateException {
        try (InputStream in = Files.newInputStream(authorityFile)) {
            authority =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        byte[] shown = chain[0].getEncoded();
        if (!Arrays.equals(shown, trusted)) {
            try {
                chain[0].verify(authority.getPublicKey());
            } catch (GeneralSecurityException e) {
                throw new CertificateException("the cluster's authority did not sign the gateway's certificate", e);
            }
            trusted = shown;
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        throw new CertificateException("a device has no callers");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[] {authority};
    }
}
