package dev.tallowpay.node.tls;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** A chain of certificates in PEM. TLS libraries find what is wrong with one only in each handshake, and tell the peer. */
public record CertificateFile(Path path, List<X509Certificate> chain) {
    private static final Pattern BEGINNING = Pattern.compile("-BEGIN CERTIFICATE-");

    public static CertificateFile read(Path path) throws IOException {
        return new CertificateFile(path, Pem.chain(path));
    }

    /** The holder's own. */
    public X509Certificate certificate() {
        return chain.getFirst();
    }

    /** Of whichever in the chain runs out first. */
    public Instant expiry() {
        return chain.stream()
                .map(each -> each.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** The reader passes over a last block that has no end, and one that begins on the line where another ends. */
    CertificateFile requireWhole() throws IOException {
        String text = Files.readString(path, StandardCharsets.ISO_8859_1);
        if (BEGINNING.matcher(text).results().count() > chain.size()) {
            throw new IOException(
                    "a certificate in %s is cut off, or does not begin on a line of its own".formatted(path));
        }
        return this;
    }

    /** The holder's own counts, and its issuer's. Beyond those, a client may have a root that ends the path sooner. */
    public void requireValidAt(Instant now) throws IOException {
        Instant start = certificate().getNotBefore().toInstant();
        Instant end = certificate().getNotAfter().toInstant();
        if (now.isAfter(end)) {
            throw new IOException("the certificate %s expired at %s; replace it".formatted(path, end));
        }
        if (now.isBefore(start)) {
            throw new IOException("the certificate %s is valid only from %s, and this machine's clock says %s"
                    .formatted(path, start, now));
        }
        if (chain.size() > 1 && !isRoot(chain.get(1))) {
            X509Certificate issuer = chain.get(1);
            Instant issuersEnd = issuer.getNotAfter().toInstant();
            if (now.isAfter(issuersEnd) && !standsForRoot(issuer, now)) {
                throw new IOException(
                        "the certificate of the issuer %s in %s expired at %s; replace it, or remove it from the file if callers trust that issuer directly"
                                .formatted(issuer.getSubjectX500Principal(), path, issuersEnd));
            }
        }
    }

    /** A cross-signature has the form of an intermediate. Only a trust store tells them apart. */
    private static boolean standsForRoot(X509Certificate issuer, Instant now) throws IOException {
        return trustedByJvm()
                .anyMatch(root -> isRoot(root)
                        && root.getSubjectX500Principal().equals(issuer.getSubjectX500Principal())
                        && root.getPublicKey().equals(issuer.getPublicKey())
                        && now.isBefore(root.getNotAfter().toInstant()));
    }

    private static Stream<X509Certificate> trustedByJvm() throws IOException {
        try {
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init((KeyStore) null);
            return Stream.of(factory.getTrustManagers())
                    .flatMap(manager -> Stream.of(((X509TrustManager) manager).getAcceptedIssuers()));
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot read the JVM's trust store: " + e.getMessage(), e);
        }
    }

    /** Clients use their own copy of one. */
    private static boolean isRoot(X509Certificate certificate) {
        return certificate.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
    }

    public PrivateKey requireKey(Path keyFile) throws IOException {
        PrivateKey key = Pem.key(keyFile);
        if (!arePair(certificate().getPublicKey(), key)) {
            throw new IOException("%s is not the key of the certificate %s".formatted(keyFile, path));
        }
        return key;
    }

    private static boolean arePair(PublicKey certified, PrivateKey read) {
        if (certified instanceof RSAKey one && read instanceof RSAKey other) {
            return one.getModulus().equals(other.getModulus());
        }
        try {
            // The JDK does not sign with another provider's key object.
            PrivateKey key = KeyFactory.getInstance(certified.getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(read.getEncoded()));
            Signature signature = Signature.getInstance(key instanceof ECKey ? "SHA256withECDSA" : key.getAlgorithm());
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certified);
            return signature.verify(signed);
        } catch (GeneralSecurityException ofAnotherKind) {
            return false;
        }
    }

    /** Reads files exactly as the TLS contexts will. Netty offers its reader only to subclasses. */
    private abstract static class Pem extends SslContext {
        static List<X509Certificate> chain(Path file) throws IOException {
            try {
                return List.of(toX509Certificates(file.toFile()));
            } catch (CertificateException e) {
                throw new IOException(
                        "cannot read a certificate in PEM from %s: %s".formatted(file, e.getMessage()), e);
            }
        }

        static PrivateKey key(Path file) throws IOException {
            try {
                return toPrivateKey(file.toFile(), null);
            } catch (GeneralSecurityException e) {
                throw new IOException(
                        "cannot read a private key in PEM from %s: %s".formatted(file, e.getMessage()), e);
            }
        }
    }
}
