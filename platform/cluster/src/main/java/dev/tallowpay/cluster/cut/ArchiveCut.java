package dev.tallowpay.cluster.cut;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.seed.Blueprint;
import dev.tallowpay.cluster.topology.Topology;
import dev.tallowpay.store.archive.ArchiveSettings;
import dev.tallowpay.store.archive.Signpost;
import dev.tallowpay.store.backup.ArchivedCluster;
import dev.tallowpay.store.backup.GroupRestore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/** A cut of the continuous backup in an archive. */
public final class ArchiveCut implements SavedCut {
    private final ArchiveLocation location;
    private final ObjectStore store;
    private final CutChoice choice;
    private final Blueprint blueprint;
    private final boolean leaveHistory;

    private ArchiveCut(ArchiveLocation location, ObjectStore store, CutChoice choice, boolean leaveHistory)
            throws IOException {
        this.location = location;
        this.store = store;
        this.choice = choice;
        this.leaveHistory = leaveHistory;
        blueprint = Blueprint.of(choice.cut().view());
    }

    /**
     * Finds the latest cut, or the latest up to a time.
     *
     * @param cluster needed only if several have written to the archive at once
     * @param leaveHistory segments that had left the disks are not fetched, so the new cluster needs this archive
     */
    public static ArchiveCut open(
            ArchiveLocation location, Optional<String> cluster, Optional<Instant> to, boolean leaveHistory)
            throws IOException {
        ObjectStore store = location.openPatiently();
        try {
            var cut = new ArchiveCut(location, store, CutChoice.in(store, cluster, to), leaveHistory);
            if (to.map(cut.lastHeard()::isBefore).orElse(true)) {
                cut.requireLastPlace();
            }
            return cut;
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    /** The cluster may have known this place by another name, which its view then has. */
    private void requireLastPlace() throws IOException {
        long id = choice.cut().view().getIdentity().getCluster();
        ArchiveLocation known = ArchiveSettings.of(choice.cut().view())
                .map(ArchiveSettings::location)
                .orElse(location);
        for (ArchiveLocation place : List.of(location, known)) {
            Optional<ArchiveLocation> destination = new Signpost(store, id, place).destination();
            if (destination.isPresent() && !destination.get().isSamePlace(location)) {
                throw new InputException(
                        "cluster %s has moved its archive to %s, so restore from there. To do without its writes since the move, give --to %s"
                                .formatted(cluster(), destination.get().url(), time()));
            }
        }
    }

    /** Whether a cluster has written its continuous backup to this folder. */
    public static boolean isIn(Path folder) throws IOException {
        try (ObjectStore store = ArchiveLocation.of(folder).open()) {
            return Files.isDirectory(folder) && !ArchivedCluster.allIn(store).isEmpty();
        }
    }

    public String cluster() {
        return choice.cluster();
    }

    /** The time of that cluster's last entry in the archive. */
    public Instant lastHeard() {
        return choice.lastHeard();
    }

    /** The groups that come back as of an earlier time than the cut's. */
    public SortedMap<Integer, Instant> behind() {
        return choice.cut().behind();
    }

    @Override
    public String id() {
        return cluster() + " " + time() + (behind().isEmpty() ? "" : " " + behind());
    }

    @Override
    public Instant time() {
        return choice.cut().time();
    }

    @Override
    public Blueprint blueprint() {
        return blueprint;
    }

    @Override
    public Set<Integer> groups() {
        return choice.cut().groups().keySet();
    }

    @Override
    public void requireFit(Topology topology) {
        if (topology.archive()
                .filter(own -> own.location().isSamePlace(location))
                .isPresent()) {
            return;
        }
        if (leaveHistory) {
            throw new InputException("--leave-history needs a topology whose archive is " + location.url());
        }
        if (choice.cut().needsRemovedGroups()) {
            throw new InputException(
                    "this cut needs a topology whose archive is %s, since 'accept-loss' must read the slots of a removed store group there. 'init' the folder with one, or give --to %s"
                            .formatted(location.url(), Collections.min(behind().values())));
        }
    }

    @Override
    public long extract(int group, Path folder, Path downloads) throws IOException {
        GroupRestore restore = Objects.requireNonNull(choice.cut().groups().get(group));
        try (Aliases alias = Aliases.of(Map.of("restored", folder))) {
            long index = restore.into(alias.path("restored"));
            if (!leaveHistory) {
                restore.fetchHistory(alias.path("restored"), downloads);
            }
            return index;
        }
    }

    @Override
    public void close() {
        store.close();
    }
}
