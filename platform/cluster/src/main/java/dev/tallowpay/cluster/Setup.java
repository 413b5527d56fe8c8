package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;

/** Makes a cluster's folder, or brings it in line with a changed topology. Repeating it changes nothing. */
final class Setup {
    private Setup() {}

    /** For a new or stopped cluster. */
    static void apply(Folder folder, Topology topology) {
        folder.locked(() -> {
            Processes processes = new Processes(folder);
            ClusterMap map = folder.initialised() ? changed(folder, topology, processes) : first(topology);
            Secrets.provide(folder, processes);
            StoreSeats.clusterId(folder);
            if (topology.tls()) {
                Certificates.provide(folder, topology);
            }
            folder.keep(map);
            Manifest.write(folder, new Layout(map, topology).slots(), processes);
            Privacy.enforce(folder);
            // Last, because either file marks the folder as complete.
            folder.putInForce(topology);
            return topology;
        });
    }

    /** For a running cluster whose map leads to this topology. Nodes get its settings when they next start. */
    static void adopt(Folder folder, Topology topology) {
        folder.locked(() -> {
            if (topology.tls()) {
                Certificates.provide(folder, topology);
            }
            folder.putInForce(topology);
            return topology;
        });
    }

    private static ClusterMap first(Topology topology) {
        return Planner.first(topology, basePort(topology));
    }

    private static ClusterMap changed(Folder folder, Topology topology, Processes processes) {
        Layout layout = folder.layout();
        Topology current = layout.intendedTopology();
        if (!current.equals(topology) && processes.anyRunning()) {
            throw new InputException(
                    folder.dir()
                            + " is running with another topology; change it with 'apply', stop it with 'down' first, or launch single nodes with 'start'");
        }
        ClusterMap map = layout.map();
        DataPlacement.checkTerms(folder, layout, topology);
        if (!current.hasShapeOf(topology)) {
            try (FreePorts ports = new FreePorts(topology)) {
                map = Planner.atOnce(map, topology, ports.beside(map));
            }
        }
        DataPlacement.checkMoves(folder, layout, map);
        int base = PortNumbers.base(map);
        if (base == 0
                || (!topology.basePort().equals(current.basePort())
                        && topology.basePort().orElse(base) != base)) {
            map = map.with(PortNumbers.all(map.postings(), basePort(topology)));
        }
        return map;
    }

    private static int basePort(Topology topology) {
        return topology.basePort().orElseGet(() -> {
            try (Ports.Lease lease = Ports.lease(topology.portCount(), 0)) {
                return lease.basePort();
            }
        });
    }
}
