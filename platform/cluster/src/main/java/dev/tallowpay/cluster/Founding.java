package dev.tallowpay.cluster;

import dev.tallowpay.files.Folders;
import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The permit for a new cluster's shards to begin empty. Only the making of a cluster issues it, with an entry for each
 * store seat that a launch spends. It holds in one folder and not in its copies, except that a cluster of several hosts
 * has to be handed out first: there each copy holds it, and keeps it to itself from its first launch.
 *
 * <p>The caller holds the folder's lock.
 */
record Founding(Folder folder) {
    private static final String UNSTARTED = "unstarted";
    private static final String FOR_COPIES = "for-copies";
    private static final String NAME = "permit-";
    private static final String HOLDER = "holder-";

    /** Not named as the nodes are, since the copy for a host leaves out whatever is named like a data folder. */
    private static final String SEAT = "seat-";

    /** For a cluster that is being made, or is {@link #unstarted}. */
    void issue(ClusterMap map) {
        List<Path> seats = map.inForce(Tier.STORE).stream().map(this::entry).toList();
        folder.write(entry(UNSTARTED), "");
        if (map.machines().size() > 1) {
            if (machineRecord().isEmpty()) {
                folder.write(entry(NAME + UUID.randomUUID()), "");
            }
            folder.write(entry(FOR_COPIES), "");
        } else {
            keepFromCopies();
        }
        entries(SEAT).filter(seat -> !seats.contains(seat)).forEach(folder::delete);
        seats.stream().filter(Files::notExists).forEach(seat -> folder.write(seat, ""));
    }

    /** Whether this folder is known never to have launched a node, nor to be the copy of one that had. */
    boolean unstarted() {
        return Files.exists(entry(UNSTARTED)) && holds();
    }

    /** Whether no other folder can have started the cluster either. */
    boolean unstartedAnywhere() {
        return unstarted() && !Files.exists(entry(FOR_COPIES));
    }

    /** Whether the permit came with a copy, and is the original's. */
    boolean isAnothers() {
        return entries(HOLDER).findAny().isPresent() && !holds();
    }

    /** Call before any node is launched. */
    void start() {
        if (unstarted()) {
            keepFromCopies();
            folder.delete(entry(UNSTARTED));
        }
    }

    boolean permits(Slot store) {
        return lists(store) && holds();
    }

    /** Whether the seat had yet to be launched, as far as the permit's holder knew. */
    boolean lists(Slot store) {
        return store.tier() == Tier.STORE && Files.exists(entry(store.posting()));
    }

    /** Whether another copy of the permit has launched the seat here. */
    boolean wasSpentOnThisMachine(Slot store) {
        return machineRecord().filter(record -> record.has(store) && holds()).isPresent();
    }

    void spend(Slot store) {
        if (lists(store)) {
            folder.delete(entry(store.posting()));
            machineRecord().ifPresent(record -> record.add(store));
            if (entries(SEAT).findAny().isEmpty()) {
                end();
            }
        }
    }

    /** The cluster has run. */
    void end() {
        folder.delete(folder.founding());
    }

    /** Only a permit that holds in copies has a name, and so a record. */
    private Optional<MachineRecord> machineRecord() {
        return entries(NAME).map(Founding::name).sorted().findFirst().map(MachineRecord::new);
    }

    private boolean holds() {
        return Files.exists(entry(FOR_COPIES)) || entries(HOLDER).anyMatch(holder -> holder.equals(markOf(holder)));
    }

    /** An empty folder is named after its own inode and birth, which a rename keeps and no copy does, hard-linked or not. */
    private void keepFromCopies() {
        try {
            Path draft = Files.createTempDirectory(folder.founding(), HOLDER);
            Path holder = Files.move(draft, markOf(draft));
            Folders.sync(folder.founding());
            entries(HOLDER).filter(other -> !other.equals(holder)).forEach(folder::delete);
        } catch (IOException e) {
            throw new ClusterException("cannot write to " + folder.founding(), e);
        }
        folder.delete(entry(FOR_COPIES));
    }

    private Path markOf(Path holder) {
        try {
            FileTime birth = (FileTime) Files.getAttribute(holder, "creationTime");
            return entry(HOLDER + Files.getAttribute(holder, "unix:ino") + "-" + birth.to(TimeUnit.NANOSECONDS));
        } catch (IOException e) {
            throw new ClusterException("cannot read " + holder, e);
        }
    }

    private Stream<Path> entries(String prefix) {
        if (!Files.exists(folder.founding())) {
            return Stream.empty();
        }
        try (Stream<Path> all = Files.list(folder.founding())) {
            return all.filter(entry -> name(entry).startsWith(prefix)).toList().stream();
        } catch (IOException e) {
            throw new ClusterException("cannot read " + folder.founding(), e);
        }
    }

    private Path entry(Posting store) {
        return entry(SEAT + store.index());
    }

    private Path entry(String name) {
        return folder.founding().resolve(name);
    }

    private static String name(Path entry) {
        return String.valueOf(entry.getFileName());
    }
}
