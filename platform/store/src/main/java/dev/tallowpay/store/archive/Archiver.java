package dev.tallowpay.store.archive;

import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.history.LocalSegment;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Moves sealed segments to the archive, on a thread of its own. The leader uploads each and says so in the log. Then every
 * replica compares the object with its own copy, and only then drops that. Any step may be repeated or cut short.
 */
public final class Archiver implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Archiver.class.getName());
    private static final Duration REST = Duration.ofSeconds(1);
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(5);

    /** The replica, for any thread. */
    public interface Group {
        /** None while its state is damaged. */
        Optional<History> history();

        boolean leads();

        /** Returns once it has been applied here. */
        void commit(Archived archived) throws IOException, InterruptedException;
    }

    /** Whether a follower's archive is known to be the leader's. It would otherwise fill its own, and then drop its copies. */
    public interface Sharing {
        boolean isShown() throws IOException;
    }

    private final SegmentArchive archive;
    private final ArchiveMoves moves;
    private final Sharing sharing;
    private final Group group;
    private final Thread thread = Thread.ofPlatform().name("archive").daemon().unstarted(this::run);
    private volatile boolean closed;
    private int lastTried = -1;
    private int lastLookedFor = -1;

    public Archiver(SegmentArchive archive, Group group, Sharing sharing, Path dataDir, PrometheusRegistry metrics) {
        this.archive = archive;
        moves = new ArchiveMoves(archive, dataDir.resolve("archive-places"));
        this.group = group;
        this.sharing = sharing;
        GaugeWithCallback.builder()
                .name("tallowpay_store_archive_backlog_bytes")
                .help("Sealed history that is yet to be uploaded, or to leave this replica's disk")
                .callback(gauge -> gauge.call(group.history().map(this::due).orElse(List.of()).stream()
                        .mapToDouble(segment -> segment.copy().getBytes())
                        .sum()))
                .register(metrics);
        GaugeWithCallback.builder()
                .name("tallowpay_store_disk_free_bytes")
                .help("What is left on the disk of this replica's data")
                .callback(gauge -> gauge.call((double) dataDir.toFile().getUsableSpace()))
                .register(metrics);
    }

    public void start() {
        moves.start();
        thread.start();
    }

    /** Does not wait for a call that is under way. */
    @Override
    public void close() {
        closed = true;
        moves.close();
        thread.interrupt();
    }

    /** Deals with one segment, and returns false if none is due. They take turns, so one that fails holds up no other. */
    boolean step() throws IOException, InterruptedException {
        Optional<History> history = group.history();
        List<LocalSegment> due = history.map(this::due).orElse(List.of()).stream()
                .filter(segment -> segment.record().hasObject() || group.leads())
                .toList();
        if (due.isEmpty()) {
            if (history.isPresent() && group.leads() && archive.settings().isPresent()) {
                lookAfterOneThatStays(history.get());
            }
            return false;
        }
        LocalSegment next = after(lastTried, due);
        lastTried = next.id();
        if (next.record().hasObject()) {
            if (archive.hasLost(next) && (group.leads() || sharing.isShown())) {
                archive.sendAgain(next);
            }
            archive.requireCopyOf(next);
            history.orElseThrow().dropLocalCopy(next.id());
        } else {
            group.commit(archive.upload(next));
        }
        history.orElseThrow().awaitChanges();
        return true;
    }

    private void lookAfterOneThatStays(History history) throws IOException {
        List<LocalSegment> archived = history.localSegments().stream()
                .filter(segment -> segment.record().hasObject())
                .toList();
        if (!archived.isEmpty()) {
            LocalSegment next = after(lastLookedFor, archived);
            lastLookedFor = next.id();
            if (archive.hasLost(next)) {
                archive.sendAgain(next);
            }
        }
    }

    private static LocalSegment after(int id, List<LocalSegment> segments) {
        return segments.stream()
                .filter(segment -> segment.id() > id)
                .findFirst()
                .orElse(segments.getFirst());
    }

    private List<LocalSegment> due(History history) {
        Optional<ArchiveSettings> settings = archive.settings();
        if (settings.isEmpty()) {
            return List.of();
        }
        long keptBytes = (long) settings.get().keepLocalMib() << 20;
        List<LocalSegment> due = new ArrayList<>();
        for (LocalSegment segment : history.localSegments().reversed()) {
            keptBytes -= segment.record().hasObject() ? segment.copy().getBytes() : 0;
            if (keptBytes < 0 || !segment.record().hasObject()) {
                due.add(segment);
            }
        }
        return due.reversed();
    }

    private void run() {
        try (archive) {
            while (!closed) {
                Thread.sleep(attempt());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns how long to rest. Nothing that the archive's library throws may stop the replica. */
    private Duration attempt() throws InterruptedException {
        try {
            boolean more = step();
            archive.getToKnow();
            return more ? Duration.ZERO : REST;
        } catch (IOException | RuntimeException e) {
            LOG.log(e instanceof IOException ? Level.DEBUG : Level.WARNING, "Archiving will be tried again", e);
            return REST_AFTER_FAILURE;
        }
    }
}
