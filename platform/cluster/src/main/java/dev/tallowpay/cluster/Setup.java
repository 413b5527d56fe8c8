package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.rpc.Tier;
import java.nio.file.Files;
import java.util.stream.Stream;

/** Makes a cluster's folder, or brings it in line with a changed topology. Repeating it changes nothing. */
final class Setup {
    private Setup() {}

    /** For a new or stopped cluster. */
    static void apply(Folder folder, Topology topology) {
        folder.locked(() -> {
            Processes processes = new Processes(folder);
            UnusedFolder.adopt(folder);
            boolean isNew = isNew(folder, topology);
            ClusterMap map = folder.initialised() ? changed(folder, topology, processes) : first(topology);
            Founding founding = new Founding(folder);
            if (isNew || founding.unstarted()) {
                founding.issue(map);
            }
            Secrets.provide(folder, processes);
            if (isNew) {
                Secrets.noteShared(folder);
            }
            StoreSeats.clusterId(folder);
            if (topology.tls() && isTurnedOnAtEachHost(folder, topology)) {
                requireSharedSeed(folder, map, topology);
                Certificates.provide(folder, topology, Secrets.authoritySeed(folder));
            } else if (topology.tls()) {
                Certificates.provide(folder, topology);
            }
            if (folder.initialised()) {
                DataPlacement.noteEdit(folder, folder.layout(), map);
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

    /** The folders have been handed out already, so each host makes the certificate authority for itself. */
    private static boolean isTurnedOnAtEachHost(Folder folder, Topology topology) {
        return topology.hosts().size() > 1
                && folder.initialised()
                && !folder.settings().tls();
    }

    /** Release 0.4.0 rotated the token key on the gateways' hosts alone, and an old one would give another authority. */
    private static void requireSharedSeed(Folder folder, ClusterMap map, Topology topology) {
        boolean withoutGateway = folder.host()
                .filter(host -> new Layout(map, topology)
                        .slots().stream()
                                .noneMatch(slot -> slot.tier() == Tier.GATEWAY
                                        && slot.host().name().equals(host)))
                .isPresent();
        if (withoutGateway
                && !Files.exists(folder.authority().certificate())
                && !Secrets.isTokenKeyVouchedFor(folder)) {
            throw new InputException(
                    folder.dir()
                            + " may lack the gateways' token key, from which each host makes the certificate authority. Turn tls on with 'init' on a gateway's host first, and copy its tls/ here");
        }
    }

    /** Whether no command has made a cluster of this folder. It may have the user's own topology.yaml and keys. */
    private static boolean isNew(Folder folder, Topology topology) {
        return Stream.of(
                                folder.clusterId(),
                                folder.manifest(),
                                folder.appliedTopology(),
                                folder.placement(),
                                folder.maps().dir())
                        .noneMatch(Files::exists)
                && topology.slots().stream().noneMatch(slot -> StoreSeats.hasRun(folder, slot));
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
        if (current.shards() != topology.shards()
                && new Founding(folder).unstartedAnywhere()
                && !DataPlacement.mayHaveData(folder, layout)) {
            ClusterMap fresh = first(topology);
            return map.with(fresh.machines(), fresh.postings(), fresh.slots());
        }
        DataPlacement.checkTerms(folder, layout, topology);
        if (!current.hasShapeOf(topology)) {
            try (FreePorts ports = new FreePorts(topology)) {
                map = Planner.atOnce(map, topology, ports.beside(map));
            }
        }
        DataPlacement.checkMoves(folder, layout, map);
        int base = PortNumbers.base(map);
        if (base == 0) {
            map = map.with(PortNumbers.all(map.postings(), basePort(topology)));
        } else if (!topology.basePort().equals(current.basePort())) {
            map = map.with(PortNumbers.movedTo(map, topology.basePort().orElse(base)));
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
