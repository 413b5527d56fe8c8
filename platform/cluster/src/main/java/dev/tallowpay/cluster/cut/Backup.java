package dev.tallowpay.cluster.cut;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.layout.Layout;
import dev.tallowpay.cluster.remote.Neighbours;
import dev.tallowpay.cluster.seed.Blueprint;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.store.api.cut.PinnedFile;
import dev.tallowpay.store.history.HistoryFiles;
import dev.tallowpay.store.state.StateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Copies one cut of a running cluster, from whichever hosts have it, into a folder on this machine. */
public final class Backup {
    private static final int ORIGIN_DIGITS = 24;

    /**
     * What a backup came to.
     *
     * @param fetchedBytes the part that the folder did not have already
     */
    public record Result(Instant began, long bytes, long fetchedBytes) {}

    private final Cut cut;
    private final Blobs blobs;
    private final Map<String, String> present;
    private final AtomicLong fetchedBytes;

    /** A blob that has not been written to since then is taken as it is. */
    private final FileTime trustedUntil;

    private Backup(Cut cut, Blobs blobs, AtomicLong fetchedBytes, FileTime trustedUntil) throws IOException {
        this.cut = cut;
        this.trustedUntil = trustedUntil;
        this.blobs = blobs;
        this.present = blobs.byOrigin();
        this.fetchedBytes = fetchedBytes;
    }

    public static Result take(Cluster cluster, Path out) throws IOException {
        return take(cluster, out, false);
    }

    /** With {@code verify}, it reads all that the folder has already, and fetches again what has gone bad. */
    public static Result take(Cluster cluster, Path out, boolean verify) throws IOException {
        try (BackupFolder folder = BackupFolder.forWriting(out, cluster.id())) {
            try {
                return takeInto(folder, cluster, out, verify);
            } catch (IOException | RuntimeException e) {
                // It may have filled the disk.
                try {
                    folder.freeUnfinished(Set.of());
                } catch (IOException notFreed) {
                    e.addSuppressed(notFreed);
                }
                throw e;
            }
        }
    }

    private static Result takeInto(BackupFolder folder, Cluster cluster, Path out, boolean verify) throws IOException {
        AtomicLong fetchedBytes = new AtomicLong();

        Map<Integer, Contents.Shard> last = lastShards(folder);
        FileTime trustedUntil = verify || last.isEmpty() ? FileTime.from(Instant.MIN) : folder.committedAt();
        Set<String> lastSources =
                last.values().stream().map(Contents.Shard::source).collect(Collectors.toSet());
        return Cuts.with(cluster, lastSources, cut -> {
            requireNoOlder(cut, last, out);
            // The view as it was read before this cut, so that it never has a slot further on than the data.
            Blueprint blueprint = Blueprint.of(cluster);
            requireSameGroups(cluster);
            folder.freeUnfinished(origins(cut));
            Backup backup = new Backup(cut, folder.blobs(), fetchedBytes, trustedUntil);
            Contents contents = new Contents(
                    Contents.VERSION,
                    cut.id(),
                    cut.began().toString(),
                    cluster.view().getFormat() >= Contents.DATED_FORMAT ? cut.timeMs() : null,
                    blueprint,
                    List.copyOf(Shards.each(cut.groups(), backup::copy).values()));
            backup.requireSameHistory(contents.byGroup(), last, cluster.view().getFoundingGroups(), out);
            folder.commit(contents);
            return new Result(cut.began(), contents.bytes(), fetchedBytes.get());
        });
    }

    private static Map<Integer, Contents.Shard> lastShards(BackupFolder folder) {
        try {
            return folder.contents().byGroup();
        } catch (IOException noneOrDamaged) {
            return Map.of();
        }
    }

    /** Or the data could have parted from a group which the saved view may take back into service. */
    private static void requireSameGroups(Cluster cluster) throws IOException {
        Layout before = cluster.layout();
        if (!new Neighbours(cluster).refresh() || !cluster.layout().hasStagesOf(before)) {
            throw new IOException("a store group may have been added or removed during the cut");
        }
    }

    /** The last backup may be the only copy of what a group has lost. */
    private static void requireNoOlder(Cut cut, Map<Integer, Contents.Shard> last, Path out) {
        for (int shard : cut.groups()) {
            if (last.containsKey(shard)
                    && cut.pin(shard).getIndex() < last.get(shard).index()) {
                throw new ClusterException(
                        "store group %s has older data than %s, so it has lost history. Restore that backup, or give a new folder"
                                .formatted(shard, out));
            }
        }
    }

    /** It stays so when the group's log has grown past the backup's again. */
    private void requireSameHistory(
            Map<Integer, Contents.Shard> now, Map<Integer, Contents.Shard> last, int foundingGroups, Path out)
            throws IOException {
        for (int shard : cut.groups()) {
            if (!last.containsKey(shard)) {
                continue;
            }
            if (new Succession(blobs, shard, foundingGroups, last.get(shard), Objects.requireNonNull(now.get(shard)))
                    .isBroken()) {
                throw new ClusterException(
                        "store group %s has gone another way than in %s, so it has lost history. Restore that backup, or give a new folder"
                                .formatted(shard, out));
            }
        }
    }

    private Contents.Shard copy(int shard) throws IOException {
        String source = cut.source(shard).name();
        List<Contents.Item> items = new ArrayList<>();
        for (PinnedFile file : cut.pin(shard).getFilesList()) {
            String origin = origin(source, file);
            String blob = present.get(origin);
            if (blob == null || !(blobs.looksUnchanged(blob, file.getBytes(), trustedUntil) || blobs.intact(blob))) {
                blob = fetch(shard, file, origin);
            }
            items.add(new Contents.Item(file.getName(), file.getBytes(), blob));
        }
        long index = cut.pin(shard).getIndex();
        try (Aliases checkpoint = blobs.asCheckpoint(items)) {
            blameSource(shard, () -> StateFiles.verifyPosition(checkpoint.folder(), index));
        }
        return new Contents.Shard(shard, source, index, items);
    }

    private interface Check {
        void run() throws IOException;
    }

    private void blameSource(int shard, Check check) throws NodeFailure {
        try {
            check.run();
        } catch (IOException damaged) {
            throw new NodeFailure(cut.source(shard), damaged);
        }
    }

    private static Set<String> origins(Cut cut) {
        return cut.groups().stream()
                .flatMap(shard -> cut.pin(shard).getFilesList().stream()
                        .map(file -> origin(cut.source(shard).name(), file)))
                .collect(Collectors.toSet());
    }

    private static String origin(String source, PinnedFile file) {
        // A file of history is named by its contents, whichever replica has it.
        String identity = HistoryFiles.isOne(Path.of(file.getName()))
                ? file.getName()
                : "%s %s %s %s".formatted(source, file.getName(), file.getBytes(), file.getModifiedNanos());
        return Sha256.of(identity.getBytes(UTF_8)).substring(0, ORIGIN_DIGITS);
    }

    private String fetch(int shard, PinnedFile file, String origin) throws IOException {
        Path draft = blobs.draft(origin);
        try (ConsoleClient console = cut.connect(shard);
                FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
            for (long offset = 0; offset < file.getBytes(); ) {
                offset += out.write(cut.read(console, shard, file.getName(), offset));
            }
        }
        try (Aliases alias = Aliases.of(Map.of(file.getName(), draft))) {
            blameSource(shard, () -> StateFiles.verify(alias.path(file.getName())));
        }
        fetchedBytes.addAndGet(file.getBytes());
        return blobs.finish(draft, origin);
    }
}
