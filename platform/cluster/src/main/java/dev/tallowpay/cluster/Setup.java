package dev.tallowpay.cluster;

/** Makes a cluster's folder, or brings it in line with a changed topology. Repeating it changes nothing. */
final class Setup {
    private Setup() {}

    static void apply(Folder folder, Topology topology) {
        folder.locked(() -> {
            Processes processes = new Processes(folder);
            DataPlacement.check(folder, topology);
            boolean changed = !folder.initialised() || !folder.topology().equals(topology);
            if (changed && processes.anyRunning()) {
                throw new InputException(
                        folder.dir()
                                + " is running with another topology; stop it with 'down' first, or launch single nodes with 'start'");
            }
            Secrets.provide(folder, processes);
            StoreSeats.clusterId(folder);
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
            Privacy.enforce(folder);
            // Last, because either file marks the folder as complete.
            folder.putInForce(topology);
            return topology;
        });
    }
}
