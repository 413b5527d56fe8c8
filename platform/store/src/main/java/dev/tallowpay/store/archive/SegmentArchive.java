package dev.tallowpay.store.archive;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.archive.Upload;
import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.api.v4.ObjectRef;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.history.LocalSegment;
import dev.tallowpay.store.history.SectionSource;
import dev.tallowpay.store.history.files.FinishedFile;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger.Level;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One replica's way to the archive. It writes only under its own cluster and group. Any thread may use it. */
public final class SegmentArchive implements SectionSource, AutoCloseable {
    private static final System.Logger LOG = System.getLogger(SegmentArchive.class.getName());
    private static final long WARN_EVERY_NANOS = Duration.ofSeconds(30).toNanos();

    private interface Use<T> {
        T of(ObjectStore store) throws IOException;
    }

    private record Opened(ArchiveLocation location, ObjectStore store) {}

    private final long cluster;
    private final int group;
    private final Supplier<Optional<ArchiveSettings>> settings;
    private final Supplier<Viewpoint> viewpoint;
    private final Function<ArchiveLocation, ObjectStore> opener;
    private final Counter operations;
    private volatile long warnedAt = System.nanoTime() - WARN_EVERY_NANOS;
    private @Nullable Opened opened;

    /** The settings may change at any time. */
    public SegmentArchive(
            DataFolder replica,
            Supplier<Optional<ArchiveSettings>> settings,
            Supplier<Viewpoint> viewpoint,
            PrometheusRegistry metrics) {
        this(
                replica.seat().cluster(),
                replica.seat().shard(),
                settings,
                viewpoint,
                location -> MountedFolder.open(location, replica, viewpoint),
                metrics);
    }

    SegmentArchive(
            long cluster,
            int group,
            Supplier<Optional<ArchiveSettings>> settings,
            Function<ArchiveLocation, ObjectStore> opener,
            PrometheusRegistry metrics) {
        this(cluster, group, settings, () -> Viewpoint.ONLY_HOST, opener, metrics);
    }

    private SegmentArchive(
            long cluster,
            int group,
            Supplier<Optional<ArchiveSettings>> settings,
            Supplier<Viewpoint> viewpoint,
            Function<ArchiveLocation, ObjectStore> opener,
            PrometheusRegistry metrics) {
        this.viewpoint = viewpoint;
        this.cluster = cluster;
        this.group = group;
        this.settings = settings;
        this.opener = opener;
        operations = Counter.builder()
                .name("tallowpay_store_archive_operations")
                .help("Uploads to the archive, checks before a local copy is dropped, and reads")
                .labelNames("operation", "result")
                .withoutExemplars()
                .register(metrics);
        for (String operation : List.of("upload", "check", "read")) {
            operations.initLabelValues(operation, "ok");
            operations.initLabelValues(operation, "failed");
        }
    }

    public Optional<ArchiveSettings> settings() {
        return settings.get();
    }

    long specVersion() {
        return viewpoint.get().specVersion();
    }

    /** For an empty replica of a cluster that has run. What it sees first may be a bare mount point. */
    public void joinLate() throws IOException {
        if (settings()
                        .map(ArchiveSettings::location)
                        .filter(location -> location.isFolder() && location.hasValidPath())
                        .isPresent()
                && store() instanceof MountedFolder folder) {
            folder.leaveSigningToOthers();
        }
    }

    /** A follower too must know the folder, before it first leads or drops a copy. */
    void getToKnow() throws IOException {
        if (settings().isPresent() && store() instanceof MountedFolder folder) {
            folder.getToKnow();
        }
    }

    /** Returns once the object has been read back. */
    Archived upload(LocalSegment segment) throws IOException {
        ObjectRef object = ObjectRef.newBuilder()
                .setCluster(cluster)
                .setGroup(group)
                .setNumber(segment.id())
                .setSha256(segment.copy().getSha256())
                .setBytes(segment.copy().getBytes())
                .build();
        return use("upload", object, store -> {
            put(segment, object, store);
            return Archived.newBuilder()
                    .setSegment(segment.id())
                    .setObject(object)
                    .addAllGaps(segment.copy().getGapsList())
                    .build();
        });
    }

    /** Whether its object is missing, and the copy has the very bytes to take that one's place. */
    boolean hasLost(LocalSegment segment) throws IOException {
        ObjectRef object = segment.record().getObject();
        return object.getCluster() == cluster
                && object.getSha256().equals(segment.copy().getSha256())
                && use("check", object, store -> {
                    try {
                        store.get(nameOf(object), 0, 1);
                        return false;
                    } catch (NoSuchFileException lost) {
                        return true;
                    }
                });
    }

    void sendAgain(LocalSegment segment) throws IOException {
        ObjectRef object = segment.record().getObject();
        LOG.log(Level.WARNING, "The archive has lost {0}, which is sent again", nameOf(object));
        use("check", object, store -> {
            put(segment, object, store);
            return object;
        });
    }

    private static void put(LocalSegment segment, ObjectRef object, ObjectStore store) throws IOException {
        Upload bytes = new Upload(segment.copy().getBytes(), () -> FinishedFile.streamChecked(segment.file()));
        requireRight(store.putOnce(nameOf(object), bytes) && store.holds(nameOf(object), bytes));
    }

    /** Throws unless this replica can read from the archive all that it needs of the segment. */
    void requireCopyOf(LocalSegment segment) throws IOException {
        ObjectRef object = segment.record().getObject();
        use("check", object, store -> {
            try (InputStream archived = store.get(nameOf(object))) {
                requireRight(segment.isIn(archived));
            }
            return object;
        });
    }

    @Override
    public byte[] read(ObjectRef object, long offset, int bytes, Predicate<byte[]> check) throws IOException {
        return use("read", object, store -> {
            byte[] read = store.get(nameOf(object), offset, bytes);
            requireRight(check.test(read));
            return read;
        });
    }

    @Override
    public synchronized void close() {
        if (opened != null) {
            opened.store().close();
            opened = null;
        }
    }

    private <T> T use(String operation, ObjectRef object, Use<T> use) throws IOException {
        try {
            T result = use.of(store());
            operations.labelValues(operation, "ok").inc();
            return result;
        } catch (IOException e) {
            operations.labelValues(operation, "failed").inc();
            String reason = switch (e) {
                case NoSuchFileException _ -> "it is missing";
                case AccessDeniedException _ -> "permission denied";
                default -> String.valueOf(e.getMessage());
            };
            String message = "cannot " + operation + " the archive's " + nameOf(object) + ": " + reason;
            if (System.nanoTime() - warnedAt >= WARN_EVERY_NANOS) {
                warnedAt = System.nanoTime();
                LOG.log(Level.WARNING, "This replica {0}", message);
            }
            // Without the cause, which could pass for a fault of the local disk.
            throw new IOException(message);
        }
    }

    /** Of this cluster and group. */
    String folder() {
        return String.format(Locale.ROOT, "%016x/%d", cluster, group);
    }

    public ObjectStore store() throws IOException {
        return present().store();
    }

    private synchronized Opened present() throws IOException {
        ArchiveLocation location = settings()
                .orElseThrow(() -> new IOException("the topology names no archive"))
                .location();
        if (opened == null || !opened.location().equals(location)) {
            close();
            opened = new Opened(location, open(location, opener));
        }
        return opened;
    }

    /** Fails the calls that still wait for it. */
    synchronized void leaveFormerPlace() {
        if (opened != null && !settings().map(ArchiveSettings::location).equals(Optional.of(opened.location()))) {
            close();
        }
    }

    /** For any place. It signs no folder, and the caller closes it. */
    ObjectStore visit(ArchiveLocation place) throws IOException {
        return open(place, location -> MountedFolder.openSigned(location, cluster));
    }

    Signpost signpostIn(ObjectStore store, ArchiveLocation place) {
        return new Signpost(store, cluster, place);
    }

    /** That of the place in use. */
    Signpost signpost() throws IOException {
        Opened now = present();
        return signpostIn(now.store(), now.location());
    }

    private static ObjectStore open(ArchiveLocation location, Function<ArchiveLocation, ObjectStore> opener)
            throws IOException {
        try {
            return opener.apply(location);
        } catch (IllegalArgumentException e) {
            throw new IOException("cannot open the archive " + location.url() + ": " + e.getMessage(), e);
        }
    }

    private static void requireRight(boolean right) throws IOException {
        if (!right) {
            throw new IOException("it has other bytes than this replica sealed");
        }
    }

    public static String nameOf(ObjectRef object) {
        return String.format(
                Locale.ROOT,
                "%016x/%d/segments/%010d-%s",
                object.getCluster(),
                object.getGroup(),
                object.getNumber(),
                HexFormat.of().formatHex(object.getSha256().toByteArray()));
    }
}
