package dev.tallowpay.cluster.certificates;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.node.config.KeyFiles;
import dev.tallowpay.node.tls.CertificateFile;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;

/** Finds files in tls/ that come from different clusters. They would otherwise show only as links that never open. */
public final class CertificateChecks {
    private CertificateChecks() {}

    public static void requireOneSet(Folder folder, Topology topology) {
        List<KeyFiles> issued = topology.gatewayCertificate() == null
                ? List.of(folder.linkIdentity(), folder.gatewayIdentity(topology))
                : List.of(folder.linkIdentity());
        for (KeyFiles files : issued) {
            try {
                CertificateFile authority =
                        CertificateFile.read(folder.authority().certificate());
                CertificateFile file = CertificateFile.read(files.certificate());
                file.certificate().verify(authority.certificate().getPublicKey());
                file.requireKey(files.key());
            } catch (IOException | GeneralSecurityException e) {
                throw new InputException("%s, its key and %s do not belong together; copy all of tls/ from one folder"
                        .formatted(files.certificate(), folder.authority().certificate()));
            }
        }
    }
}
