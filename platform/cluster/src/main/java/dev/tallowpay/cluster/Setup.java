package dev.tallowpay.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;

/** Makes a cluster's folder, or brings it in line with a changed topology. Repeating it changes nothing. */
final class Setup {
    private static final int SECRET_BYTES = 32;

    private Setup() {}

    static void apply(Folder folder, Topology topology) {
        folder.locked(() -> {
            Processes processes = new Processes(folder);
            DataPlacement.check(folder, topology);
            boolean changed = !folder.initialised() || !folder.topology().equals(topology);
            if (changed && processes.anyRunning()) {
                throw new InputException(folder.dir() + " is running with another topology; stop it with 'down' first");
            }
            for (Path secret : List.of(folder.tokenKey(), folder.linkSecret())) {
                if (!Files.exists(secret)) {
                    folder.write(secret, randomSecret());
                }
            }
            if (topology.tls()) {
                Certificates.provide(folder, topology);
            }
            if (topology.basePort().isPresent()) {
                folder.setBasePort(topology.basePort().getAsInt());
            } else if (folder.basePort() == 0) {
                try (Ports.Lease lease = Ports.lease(Layout.portCount(topology), 0)) {
                    folder.setBasePort(lease.basePort());
                }
            }
            Manifest.write(folder, new Layout(topology, folder.basePort()).slots(), processes);
            DataPlacement.record(folder, topology);
            if (changed) {
                // Last, because this file marks the folder as complete.
                folder.write(folder.topologyFile(), TopologyWriter.write(topology));
            }
            return topology;
        });
    }

    /** Printable, with no line end, so that every tool reads the same bytes from it. */
    private static String randomSecret() {
        byte[] bytes = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
