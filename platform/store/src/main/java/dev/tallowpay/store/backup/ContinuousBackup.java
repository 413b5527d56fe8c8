package dev.tallowpay.store.backup;

import dev.tallowpay.rpc.BackgroundThreads;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.archive.SegmentArchive;
import dev.tallowpay.store.folder.DataFolder;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** While its replica leads and there is an archive, ships the log on one thread and bases on another. No request waits for either. */
public final class ContinuousBackup implements AutoCloseable {
    /** At most, even across an election. */
    public static final Duration USUAL_LAG = Duration.ofSeconds(10);

    private static final System.Logger LOG = System.getLogger(ContinuousBackup.class.getName());
    /** About so much is lost with every machine. Each round costs the group one object. */
    private static final Duration LOG_EVERY = Duration.ofSeconds(2);

    private static final Duration LOOK_FOR_BASE_EVERY = Duration.ofMillis(500);
    private static final Duration REST_AFTER_FAILED_BASE = Duration.ofSeconds(5);
    private static final long WARN_EVERY_NANOS = Duration.ofSeconds(30).toNanos();

    private interface Job {
        void run() throws IOException, InterruptedException;
    }

    /** For one term, and one place of the archive. */
    private record Shipping(long term, GroupObjects objects, LogShipper log, BaseShipper bases) {}

    private final BackupSource source;
    private final SegmentArchive archive;
    private final DataFolder folder;
    private final List<Thread> threads;
    private final LeadersLog leadersLog = new LeadersLog();
    private volatile @Nullable Shipping shipping;
    private volatile long restorableThrough;
    private volatile BaseShipper.Due baseDue = BaseShipper.Due.NOW;
    private volatile long currentAt = System.nanoTime();
    private volatile long warnedAt = System.nanoTime() - WARN_EVERY_NANOS;
    private volatile boolean closed;

    public ContinuousBackup(
            BackupSource source, SegmentArchive archive, DataFolder folder, PrometheusRegistry metrics) {
        this.source = source;
        this.archive = archive;
        this.folder = folder;
        threads = List.of(
                Thread.ofPlatform()
                        .name("ship-log")
                        .daemon()
                        .unstarted(() -> repeat(this::shipLog, LOG_EVERY, LOG_EVERY)),
                Thread.ofPlatform()
                        .name("ship-bases")
                        .daemon()
                        .unstarted(() -> repeat(this::shipBase, LOOK_FOR_BASE_EVERY, REST_AFTER_FAILED_BASE)));
        GaugeWithCallback.builder()
                .name("tallowpay_store_backup_lag_seconds")
                .help(
                        "Since the archive last had all that restores this leader's group; 0 on other replicas, and without an archive")
                .callback(gauge -> gauge.call(lag().toMillis() / 1e3))
                .register(metrics);
    }

    public void start() {
        threads.forEach(Thread::start);
    }

    public Duration lag() {
        return isWanted() ? Duration.ofNanos(System.nanoTime() - currentAt) : Duration.ZERO;
    }

    /** Whether there is an archive, and this replica has yet to see there all that restores the entry. */
    public boolean lacks(long index) {
        return archive.settings().isPresent() && restorableThrough < index;
    }

    /** Whether another replica has been seen to ship to this one's archive. The first call only takes a look. */
    public boolean seesLeadersLog() throws IOException {
        return leadersLog.hasGrownIn(objects());
    }

    /** Does not wait for a call that is under way. */
    @Override
    public void close() {
        closed = true;
        threads.forEach(Thread::interrupt);
    }

    private boolean isWanted() {
        return source.leadingTerm() != 0 && archive.settings().isPresent();
    }

    private GroupObjects objects() throws IOException {
        return new GroupObjects(
                archive.store(), folder.seat().cluster(), folder.seat().shard());
    }

    private void shipLog() throws IOException, InterruptedException {
        long began = System.nanoTime();
        if (!isWanted()) {
            shipping = null;
            currentAt = began;
            return;
        }
        long term = source.leadingTerm();
        leadersLog.forget();
        GroupObjects objects = objects();
        Shipping now = shipping;
        if (now == null || now.term() != term || !now.objects().equals(objects)) {
            shipping = null;
            now = new Shipping(
                    term,
                    objects,
                    new LogShipper(source, objects),
                    new BaseShipper(source, objects, folder.snapshots().resolve("base")));
            shipping = now;
        }
        now.log().ship();
        if (baseDue.isMetIn(objects, now.log().end())) {
            currentAt = began;
            restorableThrough = now.log().end().index();
        } else {
            baseDue = BaseShipper.Due.NOW;
        }
    }

    private void shipBase() throws IOException, InterruptedException {
        Shipping now = shipping;
        if (now != null
                && now.term() == source.leadingTerm()
                && baseDue.isReachedBy(now.log().end())) {
            BackgroundThreads.confineCaller(Tier.STORE);
            baseDue = now.bases().shipIfDue(now.log().end());
            new Retention(now.objects(), archive.settings().orElseThrow().keepDays())
                    .enforce(Math.min(now.log().end().timeMs(), System.currentTimeMillis()));
        }
    }

    private void repeat(Job job, Duration period, Duration restAfterFailure) {
        try {
            while (!closed) {
                long began = System.nanoTime();
                Thread.sleep(attempt(job) ? period.minusNanos(System.nanoTime() - began) : restAfterFailure);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Nothing that the archive's library throws may stop the replica. */
    private boolean attempt(Job job) throws InterruptedException {
        try {
            job.run();
            return true;
        } catch (IOException | RuntimeException e) {
            if (!closed && isWanted() && System.nanoTime() - warnedAt >= WARN_EVERY_NANOS) {
                warnedAt = System.nanoTime();
                LOG.log(Level.WARNING, "The continuous backup will be tried again: {0}", e.toString());
            }
            return false;
        }
    }
}
