package dev.tallowpay.cluster.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.OwnHosts;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Consoles;
import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.cluster.topology.TopologySource;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.archive.ArchiveSettings;
import dev.tallowpay.store.archive.ArchiveTrial;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Refuses an archive that the store's nodes could not use. Only a new one is judged: a cluster must start and change while the one
 * that it has is broken.
 *
 * @param source of the topology, which is read only to name a line
 */
public record ArchiveChecks(Topology topology, Supplier<TopologySource> source) {
    private static final String KEY = "archive";
    private static final Duration PATIENCE = ArchiveTrial.LONGEST.plusSeconds(5);

    /** For a new cluster. Only an archive shows that all machines have gone back, so nobody may lack one by oversight. */
    public void requireChoice() {
        if (topology.archive().isPresent()) {
            return;
        }
        for (Host host : topology.hosts()) {
            if (!isHere(host) && !source.get().has(KEY)) {
                throw source.get()
                        .error(
                                "hosts",
                                "%s is not this machine, so the topology needs 'archive': a shared folder, an S3 bucket, or none. With none there is no continuous backup, and nothing shows if all machines go back to old copies; see docs/archive.md"
                                        .formatted(host.address()));
            }
        }
    }

    /**
     * For a command that starts nothing. The nodes may get another environment, and other machines their files later.
     *
     * @param before the archive that the cluster has run with
     */
    public void beforeInit(Optional<ArchiveSettings> before) {
        newSince(before).ifPresent(location -> {
            boolean hasItsKeys =
                    location.credentialsFile() != null && storeHosts().stream().allMatch(ArchiveChecks::isHere);
            refuse(location.fault().or(() -> hasItsKeys ? location.missingKeys() : Optional.empty()));
        });
    }

    /** For a command that launches this host's nodes, which inherit its environment. */
    public void beforeUp(Optional<ArchiveSettings> before, Optional<String> host) {
        newSince(before).ifPresent(location -> {
            boolean stores = storeHosts().stream()
                    .anyMatch(each -> host.map(each.name()::equals).orElseGet(() -> isHere(each)));
            refuse(location.fault().or(() -> stores ? location.missingKeys() : Optional.empty()));
        });
    }

    /** Asks the running nodes on the hosts that stay. This machine stands in for them if none can tell. */
    public void beforeApply(Cluster cluster) {
        newSince(ArchiveSettings.of(cluster.view())).ifPresent(location -> {
            refuse(location.fault());
            List<String> staying = storeHosts().stream().map(Host::name).toList();
            List<Slot> nodes = cluster.slots(Tier.STORE).stream()
                    .filter(node -> staying.contains(node.host().name()))
                    .toList();
            Consoles consoles = new Consoles(cluster);
            List<Trial> trials = Consoles.each(nodes, node -> tryOn(node, consoles, location)).stream()
                    .flatMap(Optional::stream)
                    .toList();
            refuse(trials.stream()
                    .filter(trial -> !trial.obstacle().isEmpty())
                    .findFirst()
                    .map(trial -> "%s on host %s cannot use it: %s"
                            .formatted(trial.node().name(), trial.node().host().name(), trial.obstacle())));
            if (trials.isEmpty() && cluster.localSlots().stream().anyMatch(Slot::isReplica)) {
                refuse(ArchiveTrial.obstacle(location));
            }
        });
    }

    private record Trial(Slot node, String obstacle) {}

    private static Optional<Trial> tryOn(Slot node, Consoles consoles, ArchiveLocation location) {
        try (ConsoleClient console = consoles.connect(node, PATIENCE)) {
            return Optional.of(new Trial(node, new String(console.ask(ArchiveTrial.command(location)), UTF_8)));
        } catch (IOException downOrOfAnEarlierRelease) {
            return Optional.empty();
        }
    }

    private Optional<ArchiveLocation> newSince(Optional<ArchiveSettings> before) {
        return topology.archive()
                .map(ArchiveSettings::location)
                .filter(location -> !before.map(ArchiveSettings::location).equals(Optional.of(location)));
    }

    private List<Host> storeHosts() {
        return topology.hosts().stream()
                .filter(host -> host.tiers().contains(Tier.STORE))
                .toList();
    }

    private static boolean isHere(Host host) {
        return host.isLoopback() || OwnHosts.canListenOn(host.address());
    }

    private void refuse(Optional<String> obstacle) {
        if (obstacle.isPresent()) {
            throw source.get().error(KEY, obstacle.get());
        }
    }
}
