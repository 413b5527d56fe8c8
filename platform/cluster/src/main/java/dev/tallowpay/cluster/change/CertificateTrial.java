package dev.tallowpay.cluster.change;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.certificates.Certificates;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds what would keep a folder from taking up a topology, while nothing has been changed yet. */
public final class CertificateTrial {
    private CertificateTrial() {}

    /** Makes the topology's certificates in a copy of tls/, which only the owner can enter. */
    public static void run(Cluster cluster, Topology topology) {
        if (!topology.tls()) {
            return;
        }
        try {
            Path copy = Files.createTempDirectory(
                    Files.createDirectories(cluster.dir().resolve("run")), "rehearsal");
            try {
                Folders.copy(cluster.dir().resolve("tls").toRealPath(), copy.resolve("tls"));
                Certificates.provide(new Folder(copy), topology);
            } finally {
                Folders.delete(copy);
            }
        } catch (IOException e) {
            throw new ClusterException("cannot use " + cluster.dir(), e);
        }
    }
}
