package dev.tallowpay.cluster.start;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.change.Reshaping;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Processes;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.node.config.SharedSettings;
import dev.tallowpay.node.control.KeptView;
import dev.tallowpay.node.control.ViewFolder;
import dev.tallowpay.store.archive.ArchiveSettings;
import dev.tallowpay.store.backup.ArchivedView;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds out whether the cluster's folder has gone back, from the views that its replicas' disks and its archive still have. See
 * journal/kept-views.md.
 */
public record Rollback(Cluster cluster, Consumer<String> notes) {
    private static final Duration ARCHIVE_PATIENCE = Duration.ofSeconds(5);

    /**
     * Call before any node starts. A later view that cannot be taken up whole still shuts out whom it shut out, by an edit of the
     * topology. Returns whether it has made one.
     */
    boolean mend() {
        List<ClusterState> kept = keptViews();
        kept.forEach(this::takeUp);
        Optional<ClusterState> archived =
                new Processes(cluster.folder()).anyRunning() ? Optional.empty() : archivedView();
        return Stream.concat(kept.stream(), archived.stream())
                .max(Comparator.comparingLong(ClusterState::getSpecVersion))
                .filter(later -> later.getSpecVersion() > cluster.view().getSpecVersion())
                .map(later -> cluster.folder().locked(() -> editBy(later)))
                .orElse(false);
    }

    /** For a running cluster. */
    public void applyArchivedGuards() {
        archivedView().ifPresent(later -> {
            new Neighbours(cluster).catchUp();
            narrowedBy(later).ifPresent(topology -> new Reshaping(cluster, topology, notes).runEvenAfterALoss());
        });
    }

    /** If the folder has only missed an {@code apply}, the edit gives way as soon as it hears of that. */
    private boolean editBy(ClusterState later) {
        cluster.reload();
        Optional<Topology> narrowed = narrowedBy(later);
        narrowed.ifPresent(cluster.folder().topologies()::putEditInForce);
        cluster.reload();
        return narrowed.isPresent();
    }

    private List<ClusterState> keptViews() {
        ViewFolder views = new ViewFolder(cluster.folder().view().dir());
        return cluster.localSlots().stream()
                .filter(Slot::isReplica)
                .flatMap(store ->
                        new KeptView(cluster.dataDir(store), views, store.id()).ifLaterThan(cluster.view()).stream())
                .sorted(Comparator.comparingLong(ClusterState::getVersion).reversed())
                .toList();
    }

    /** The control group takes a newer view from any node, so this also brings that up to date. */
    private void takeUp(ClusterState kept) {
        ClusterState own = cluster.view();
        if (Views.isNewer(kept, own)) {
            Keys.withSecretsOf(own, kept).ifPresent(whole -> {
                if (kept.getSpecVersion() > own.getSpecVersion()) {
                    notes.accept(
                            "This folder is older than its replicas' data. It takes the cluster's shape and settings from there.");
                }
                cluster.learn(whole);
            });
        }
    }

    /** It only ever shuts callers out, so whoever can write to the archive gains no access by it. */
    private Optional<Topology> narrowedBy(ClusterState later) {
        Topology own = cluster.topology();
        Topology narrowed =
                own.withAccess(own.access().commonWith(SharedSettings.of(later).access()));
        if (later.getSpecVersion() <= cluster.view().getSpecVersion() || narrowed.equals(own)) {
            return Optional.empty();
        }
        notes.accept(
                "This folder is older than the last 'apply'. What that shut out by issuers, cors_origins, limits or offers stays shut out. See topology.yaml, and repeat any other change and any 'rotate'.");
        return Optional.of(narrowed);
    }

    private Optional<ClusterState> archivedView() {
        if (!cluster.view().getFounded()) {
            return Optional.empty();
        }
        long id = cluster.view().getIdentity().getCluster();
        return cluster.topology()
                .archive()
                .map(ArchiveSettings::location)
                .flatMap(location -> CompletableFuture.supplyAsync(
                                () -> lastViewIn(location, id),
                                Thread.ofPlatform().name("archived-view").daemon()::start)
                        .completeOnTimeout(Optional.empty(), ARCHIVE_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                        .join());
    }

    private static Optional<ClusterState> lastViewIn(ArchiveLocation location, long id) {
        try (ObjectStore archive = location.open()) {
            return ArchivedView.last(archive, id);
        } catch (IOException outOfReach) {
            // Only store hosts need the archive, and a cluster starts without it.
            return Optional.empty();
        }
    }
}
