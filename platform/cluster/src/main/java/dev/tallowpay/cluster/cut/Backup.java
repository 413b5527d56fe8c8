package dev.tallowpay.cluster.cut;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.cluster.Blueprint;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.ClusterException;
import dev.tallowpay.cluster.TokenKeyFiles;
import dev.tallowpay.files.Sha256;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.store.api.cut.PinnedFile;
import dev.tallowpay.store.folder.LineageFile;
import dev.tallowpay.store.state.StateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Copies one cut of a running cluster, from whichever hosts have it, into a folder on this machine. */
public final class Backup {
    private static final int ORIGIN_DIGITS = 24;

    /**
     * What a backup came to.
     *
     * @param fetchedBytes the part that the folder did not have already
     * @param held how long credits between shards were kept waiting
     * @param unnoted why the cluster's folder does not know of the backup, if it does not
     */
    public record Result(Instant began, long bytes, long fetchedBytes, Duration held, Optional<String> unnoted) {}

    private final Cut cut;
    private final Blobs blobs;
    private final Map<String, String> present;
    private final AtomicLong fetchedBytes;

    private Backup(Cut cut, Blobs blobs, AtomicLong fetchedBytes) throws IOException {
        this.cut = cut;
        this.blobs = blobs;
        this.present = blobs.byOrigin();
        this.fetchedBytes = fetchedBytes;
    }

    public static Result take(Cluster cluster, Path out) throws IOException {
        try (BackupFolder folder = BackupFolder.forWriting(out, cluster.id())) {
            try {
                return takeInto(folder, cluster, out);
            } catch (IOException | RuntimeException e) {
                // The disk may be full, and then has no room for word of a retired key either.
                try {
                    folder.freeUnfinished(Set.of());
                } catch (IOException notFreed) {
                    e.addSuppressed(notFreed);
                }
                throw e;
            }
        }
    }

    private static Result takeInto(BackupFolder folder, Cluster cluster, Path out) throws IOException {
        AtomicLong fetchedBytes = new AtomicLong();
        Path place = out.toAbsolutePath().normalize();
        Optional<String> unnoted = KnownBackups.add(cluster, place);
        List<Contents.Shard> last = lastShards(folder);
        Set<String> lastSources = last.stream().map(Contents.Shard::source).collect(Collectors.toSet());
        return Cuts.with(cluster, lastSources, cut -> {
            requireNoOlder(cut, last, out);
            // The map as it was read before this cut, so that it never has a slot further on than the data.
            Blueprint blueprint = Blueprint.of(cluster);
            folder.freeUnfinished(origins(cut));
            Backup backup = new Backup(cut, folder.blobs(), fetchedBytes);
            Contents contents = new Contents(
                    Contents.VERSION,
                    cut.id(),
                    cut.began().toString(),
                    blueprint,
                    Shards.each(cut.shards(), backup::copy),
                    new Contents.Places(
                            cluster.id(), cluster.dir().toString(), KeyNote.authorOf(cluster), place.toString()));
            backup.requireSameHistory(contents.shards(), last, out);
            // A key may have been retired during the copy.
            boolean keysFit = KeyNews.enclose(cluster, place);
            folder.commit(contents.with(TokenKeyFiles.of(cluster)));
            if (!keysFit) {
                throw new ClusterException(
                        ("%s has all the data, but this host lacks the token key that the gateways use, so a restore would"
                                        + " refuse their tokens. Copy the token.key files of a gateway's host to %s, or run 'backup' there")
                                .formatted(out, cluster.dir()));
            }
            return new Result(cut.began(), contents.bytes(), fetchedBytes.get(), cut.held(), unnoted);
        });
    }

    private static List<Contents.Shard> lastShards(BackupFolder folder) {
        try {
            return folder.contents().shards();
        } catch (IOException noneOrDamaged) {
            return List.of();
        }
    }

    /** The last backup may be the only copy of what a group has lost. */
    private static void requireNoOlder(Cut cut, List<Contents.Shard> last, Path out) {
        for (int shard = 0; shard < Math.min(cut.shards(), last.size()); shard++) {
            if (cut.pin(shard).getIndex() < last.get(shard).index()) {
                throw new ClusterException(
                        "store group %s has older data than %s, so it has lost history. Restore that backup, or give a new folder"
                                .formatted(shard, out));
            }
        }
    }

    /** It stays so when the group's log has grown past the backup's again. */
    private void requireSameHistory(List<Contents.Shard> now, List<Contents.Shard> last, Path out) throws IOException {
        for (int shard = 0; shard < Math.min(now.size(), last.size()); shard++) {
            Optional<Path> later = lineage(now.get(shard));
            Optional<Path> earlier = lineage(last.get(shard));
            if (later.isPresent()
                    && earlier.isPresent()
                    && LineageFile.partsFrom(
                            later.get(), earlier.get(), last.get(shard).index())) {
                throw new ClusterException(
                        "store group %s has gone another way than in %s, so it has lost history. Restore that backup, or give a new folder"
                                .formatted(shard, out));
            }
        }
    }

    private Optional<Path> lineage(Contents.Shard shard) throws IOException {
        for (Contents.Item item : shard.files()) {
            Path file = blobs.dir().resolve(item.blob());
            if (item.name().equals(LineageFile.NAME) && Files.exists(file) && blobs.intact(item.blob())) {
                return Optional.of(file);
            }
        }
        return Optional.empty();
    }

    private Contents.Shard copy(int shard) throws IOException {
        String source = cut.source(shard).name();
        List<Contents.Item> items = new ArrayList<>();
        for (PinnedFile file : cut.pin(shard).getFilesList()) {
            String origin = origin(source, file);
            String blob = present.get(origin);
            // Reading it again costs the cluster nothing, and keeps rot from living on in every later backup.
            if (blob == null || !blobs.intact(blob)) {
                blob = fetch(shard, file, origin);
            }
            items.add(new Contents.Item(file.getName(), file.getBytes(), blob));
        }
        long index = cut.pin(shard).getIndex();
        try (Aliases checkpoint = blobs.asCheckpoint(items)) {
            blameSource(shard, () -> StateFiles.verifyPosition(checkpoint.folder(), index));
        }
        return new Contents.Shard(source, index, items);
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
        return IntStream.range(0, cut.shards())
                .boxed()
                .flatMap(shard -> cut.pin(shard).getFilesList().stream()
                        .map(file -> origin(cut.source(shard).name(), file)))
                .collect(Collectors.toSet());
    }

    private static String origin(String source, PinnedFile file) {
        String identity = "%s %s %s %s".formatted(source, file.getName(), file.getBytes(), file.getModifiedNanos());
        return Sha256.of(identity.getBytes(UTF_8)).substring(0, ORIGIN_DIGITS);
    }

    private String fetch(int shard, PinnedFile file, String origin) throws IOException {
        Path draft = blobs.draft(origin);
        try (ConsoleClient console = cut.connect(shard);
                FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
            for (long offset = 0; offset < file.getBytes(); ) {
                offset += out.write(read(console, shard, file.getName(), offset));
            }
        }
        try (Aliases alias = Aliases.of(Map.of(file.getName(), draft))) {
            blameSource(shard, () -> StateFiles.verify(alias.path(file.getName())));
        }
        fetchedBytes.addAndGet(file.getBytes());
        return blobs.finish(draft, origin);
    }

    private ByteBuffer read(ConsoleClient console, int shard, String name, long offset) throws NodeFailure {
        try {
            byte[] chunk = console.ask("read", cut.id(), name, Long.toString(offset));
            int length = chunk.length - Integer.BYTES;
            CRC32C checksum = new CRC32C();
            checksum.update(chunk, 0, length);
            if (length == 0 || ByteBuffer.wrap(chunk).getInt(length) != (int) checksum.getValue()) {
                throw new IOException(name + " arrived damaged");
            }
            return ByteBuffer.wrap(chunk, 0, length);
        } catch (IOException e) {
            throw new NodeFailure(cut.source(shard), e);
        }
    }
}
