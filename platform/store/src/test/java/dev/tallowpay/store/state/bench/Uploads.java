package dev.tallowpay.store.state.bench;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.archive.ArchiveSettings;
import dev.tallowpay.store.archive.Archiver;
import dev.tallowpay.store.archive.SegmentArchive;
import dev.tallowpay.store.archive.Viewpoint;
import dev.tallowpay.store.folder.DataFolder;
import dev.tallowpay.store.folder.Seat;
import dev.tallowpay.store.history.History;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** The real archiver, for a state machine without a replica. With a folder, it leaves no sealed segment on the local disk. */
final class Uploads implements Archiver.Group, AutoCloseable {
    private final Optional<ArchiveSettings> settings;
    private final SegmentArchive archive;
    private final Archiver archiver;
    private final Queue<Archived> proposed = new ConcurrentLinkedQueue<>();
    private final Semaphore applied = new Semaphore(0);
    private volatile Optional<History> history = Optional.empty();

    Uploads(Optional<String> folder, int shard, Path dataDir) {
        settings = folder.map(url -> new ArchiveSettings(new ArchiveLocation(url, null, null, null), 0));
        archive = new SegmentArchive(
                new DataFolder(dataDir, new Seat(1, shard, 0)),
                () -> settings,
                () -> Viewpoint.ONLY_HOST,
                new PrometheusRegistry());
        archiver = new Archiver(archive, this, () -> false, dataDir, new PrometheusRegistry());
    }

    SegmentArchive archive() {
        return archive;
    }

    void start(History of) {
        history = Optional.of(of);
        archiver.start();
    }

    boolean anyLeft() throws IOException {
        history.orElseThrow().awaitChanges();
        return settings.isPresent() && !history.orElseThrow().localSegments().isEmpty();
    }

    @Override
    public Optional<History> history() {
        return history;
    }

    @Override
    public boolean leads() {
        return true;
    }

    @Override
    public void commit(Archived archived) throws InterruptedException {
        proposed.add(archived);
        applied.acquire();
    }

    /** For the applying thread: gives it the command that the archiver waits for, if there is one. */
    void commit(Consumer<Request> apply) {
        Archived next = proposed.poll();
        if (next != null) {
            apply.accept(Request.newBuilder()
                    .setCommand(Command.newBuilder().setArchived(next))
                    .build());
            applied.release();
        }
    }

    @Override
    public void close() {
        archiver.close();
    }
}
