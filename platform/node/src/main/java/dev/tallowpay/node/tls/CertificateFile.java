package dev.tallowpay.node.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.time.Instant;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** The first certificate of a file in PEM. TLS libraries find what is wrong with one only in each handshake, and tell the peer. */
public record CertificateFile(Path path, X509Certificate certificate) {
    public static CertificateFile read(Path path) throws IOException {
        X509CertificateHolder first = firstIn(path, X509CertificateHolder.class, "certificate");
        try {
            return new CertificateFile(path, new JcaX509CertificateConverter().getCertificate(first));
        } catch (CertificateException e) {
            throw new IOException("cannot read the certificate in " + path, e);
        }
    }

    public Instant expiry() {
        return certificate.getNotAfter().toInstant();
    }

    public void requireValidAt(Instant now) throws IOException {
        Instant start = certificate.getNotBefore().toInstant();
        if (now.isAfter(expiry())) {
            throw new IOException("the certificate %s expired at %s; replace it".formatted(path, expiry()));
        }
        if (now.isBefore(start)) {
            throw new IOException("the certificate %s is valid only from %s, and this machine's clock says %s"
                    .formatted(path, start, now));
        }
    }

    public void requireKey(Path keyFile) throws IOException {
        PrivateKey key = new JcaPEMKeyConverter().getPrivateKey(firstIn(keyFile, PrivateKeyInfo.class, "private key"));
        if (!arePair(certificate.getPublicKey(), key)) {
            throw new IOException("%s is not the key of the certificate %s".formatted(keyFile, path));
        }
    }

    private static boolean arePair(PublicKey certified, PrivateKey key) {
        if (certified instanceof RSAKey one && key instanceof RSAKey other) {
            return one.getModulus().equals(other.getModulus());
        }
        try {
            Signature signature = Signature.getInstance(key instanceof ECKey ? "SHA256withECDSA" : key.getAlgorithm());
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certified);
            return signature.verify(signed);
        } catch (GeneralSecurityException ofAnotherKind) {
            return false;
        }
    }

    /** One file may hold both the chain and the key. */
    private static <T> T firstIn(Path file, Class<T> kind, String name) throws IOException {
        try (var parser = new PEMParser(Files.newBufferedReader(file, ISO_8859_1))) {
            for (Object item = parser.readObject(); item != null; item = parser.readObject()) {
                Object bare = item instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : item;
                if (kind.isInstance(bare)) {
                    return kind.cast(bare);
                }
            }
        }
        throw new IOException("%s holds no %s in PEM".formatted(file, name));
    }
}
