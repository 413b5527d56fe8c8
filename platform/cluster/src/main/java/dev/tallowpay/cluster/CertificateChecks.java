package dev.tallowpay.cluster;

import dev.tallowpay.node.KeyFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** Finds files in tls/ that come from different clusters. They would otherwise show only as links that never open. */
final class CertificateChecks {
    private static final String ALGORITHM = "SHA256withECDSA";

    private CertificateChecks() {}

    static void requireOneSet(Folder folder, Topology topology) {
        List<KeyFiles> issued = topology.gatewayCertificate() == null
                ? List.of(folder.linkIdentity(), folder.gatewayIdentity(topology))
                : List.of(folder.linkIdentity());
        for (KeyFiles files : issued) {
            try {
                Certificate certificate = certificate(files);
                certificate.verify(certificate(folder.authority()).getPublicKey());
                requireItsKey(certificate, files);
            } catch (IOException | GeneralSecurityException e) {
                throw new InputException("%s, its key and %s do not belong together; copy all of tls/ from one folder"
                        .formatted(files.certificate(), folder.authority().certificate()));
            }
        }
    }

    private static void requireItsKey(Certificate certificate, KeyFiles files)
            throws IOException, GeneralSecurityException {
        if (!(Certificates.readPem(files.key()) instanceof PrivateKeyInfo info)) {
            throw new GeneralSecurityException("no private key");
        }
        PrivateKey key = new JcaPEMKeyConverter().getPrivateKey(info);
        Signature signature = Signature.getInstance(ALGORITHM);
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        if (!signature.verify(signed)) {
            throw new GeneralSecurityException("another certificate's key");
        }
    }

    private static Certificate certificate(KeyFiles files) throws IOException, GeneralSecurityException {
        try (InputStream in = Files.newInputStream(files.certificate())) {
            return CertificateFactory.getInstance("X.509").generateCertificate(in);
        }
    }
}
