package dev.tallowpay.store.backup;

import dev.tallowpay.rpc.BackgroundThreads;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.archive.SegmentArchive;
import dev.tallowpay.store.backup.BackupScrub.Damage;
import dev.tallowpay.store.folder.DataFolder;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** While its replica leads and there is an archive, ships the log and bases, and reads them back, each on a thread. No request waits for any. */
public final class ContinuousBackup implements AutoCloseable {
    /** At most, even across an election. */
    public static final Duration USUAL_LAG = Duration.ofSeconds(10);

    private static final System.Logger LOG = System.getLogger(ContinuousBackup.class.getName());
    /** About so much is lost with every machine. Each round costs the group one object. */
    private static final Duration LOG_EVERY = Duration.ofSeconds(2);

    private static final Duration LOOK_FOR_BASE_EVERY = Duration.ofMillis(500);
    private static final int RESTS_AFTER_STAND_IN = 20;
    private static final Duration REST_AFTER_FAILED_BASE = Duration.ofSeconds(5);
    private static final Duration LEAST_REST_AFTER_SCRUB = Duration.ofSeconds(10);
    private static final long WARN_EVERY_NANOS = Duration.ofSeconds(30).toNanos();

    private interface Job {
        void run() throws IOException, InterruptedException;
    }

    /** For one term, and one place of the archive. */
    private record Shipping(long term, GroupObjects objects, LogShipper log, BaseShipper bases) {}

    private final BackupSource source;
    private final SegmentArchive archive;
    private final DataFolder folder;
    private final BackupLag lag;
    private final List<Thread> threads;
    private final LeadersLog leadersLog = new LeadersLog();
    // Only the scrub's thread uses these two. The turn begins anywhere, so that elections starve no base.
    private final Set<BaseName> olderDamaged = new HashSet<>();
    private int olderTurn = ThreadLocalRandom.current().nextInt();

    private volatile @Nullable Shipping shipping;
    private volatile long restorableThrough;
    private volatile BaseShipper.Due baseDue = BaseShipper.Due.NOW;
    private volatile Optional<Damage> damage = Optional.empty();
    private volatile long damageFoundMs;
    private volatile long warnedAt = System.nanoTime() - WARN_EVERY_NANOS;
    private volatile boolean closed;

    public ContinuousBackup(
            BackupSource source, SegmentArchive archive, DataFolder folder, BackupLag lag, PrometheusRegistry metrics) {
        this.source = source;
        this.archive = archive;
        this.folder = folder;
        this.lag = lag;
        threads = List.of(
                repeating("ship-log", this::shipLog, LOG_EVERY, LOG_EVERY),
                repeating("ship-bases", this::shipBase, LOOK_FOR_BASE_EVERY, REST_AFTER_FAILED_BASE),
                repeating("scrub-backup", this::scrub, LOG_EVERY, LEAST_REST_AFTER_SCRUB),
                // The others may hang in the archive.
                repeating("save-backup-lag", lag::save, LOG_EVERY, LOG_EVERY));
        GaugeWithCallback.builder()
                .name("tallowpay_store_backup_damage_found_timestamp_seconds")
                .help(
                        "When this replica last found a wrong or missing object in the continuous backup; 0 if it has not")
                .callback(gauge -> gauge.call(damageFoundMs / 1e3))
                .register(metrics);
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
        return source.leads() && archive.settings().isPresent() ? lag.get() : Duration.ZERO;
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
        if (archive.settings().isEmpty()) {
            lag.set(Duration.ZERO);
        }
        if (!isWanted()) {
            shipping = null;
            return;
        }
        long term = source.leadingTerm();
        leadersLog.forget();
        GroupObjects objects = objects();
        Shipping now = shipping;
        if (now == null || now.term() != term || !now.objects().equals(objects)) {
            shipping = null;
            now = new Shipping(term, objects, new LogShipper(source, objects), basesTo(objects));
            shipping = now;
        }
        now.log().ship();
        LogShipper.End end = now.log().end();
        Optional<Damage> unmended = unmendedDamage();
        if (unmended.isPresent()) {
            lag.set(Duration.ofMillis(end.timeMs() - unmended.get().fromMs()));
        } else if (baseDue.isMetIn(objects, end)) {
            lag.set(Duration.ofNanos(System.nanoTime() - began));
            restorableThrough = end.index();
        } else {
            baseDue = BaseShipper.Due.NOW;
        }
    }

    private BaseShipper basesTo(GroupObjects objects) {
        return new BaseShipper(source, objects, folder.snapshots().resolve("base"));
    }

    private void shipBase() throws IOException, InterruptedException {
        if (source.leadsAfterLoss()) {
            BackgroundThreads.confineCaller(Tier.STORE);
            basesTo(objects()).shipStandInIfDue();
            for (int rest = 0; rest < RESTS_AFTER_STAND_IN && source.leadsAfterLoss(); rest++) {
                Thread.sleep(LOOK_FOR_BASE_EVERY);
            }
        }
        Shipping now = shipping;
        Optional<BaseName> suspect = baseDue.last().filter(base -> source.mayHaveBeenWrongAt(base.index()));
        if (now != null
                && isCurrent(now)
                && (unmendedDamage().isPresent()
                        || suspect.isPresent()
                        || baseDue.isReachedBy(now.log().end()))) {
            BackgroundThreads.confineCaller(Tier.STORE);
            baseDue = now.bases().shipIfDue(now.log().end(), suspect.or(() -> damage.map(Damage::base)));
            new Retention(now.objects(), archive.settings().orElseThrow().keepDays())
                    .enforce(Math.min(now.log().end().timeMs(), System.currentTimeMillis()));
        }
    }

    /** It rests for twice as long as a pass took, to spare the archive. */
    private void scrub() throws IOException, InterruptedException {
        Shipping now = shipping;
        if (now == null || !isCurrent(now) || unmendedDamage().isPresent()) {
            return;
        }
        Optional<BaseName> base = baseDue.baseOf(now.log().end());
        if (base.isPresent()) {
            BackgroundThreads.confineCaller(Tier.STORE);
            long began = System.nanoTime();
            new BackupScrub(now.objects(), now.log(), length -> pause(now, length), this::note).pass(base.get());
            if (unmendedDamage().isEmpty()) {
                new BackupScrub(now.objects(), now.log(), length -> pause(now, length), this::noteOlder)
                        .passOverOlder(olderTurn++);
            }
            pause(now, LEAST_REST_AFTER_SCRUB.plusNanos(2 * (System.nanoTime() - began)));
        }
    }

    private void pause(Shipping during, Duration length) throws InterruptedException {
        for (long left = length.toMillis(); left > 0; left -= LOG_EVERY.toMillis()) {
            Thread.sleep(Math.min(left, LOG_EVERY.toMillis()));
            if (!isCurrent(during)) {
                throw new CancellationException();
            }
        }
    }

    private void note(Damage found) {
        LOG.log(Level.ERROR, "A new base will be sent, since {0}", found.finding());
        damageFoundMs = System.currentTimeMillis();
        if (damage.filter(known -> known.base().equals(found.base()) && known.fromMs() < found.fromMs())
                .isEmpty()) {
            damage = Optional.of(found);
        }
    }

    private void noteOlder(Damage found) {
        if (olderDamaged.add(found.base())) {
            LOG.log(
                    Level.ERROR,
                    "The times from {0} to the next base may be lost, since {1}",
                    Instant.ofEpochMilli(found.fromMs()),
                    found.finding());
            damageFoundMs = System.currentTimeMillis();
        }
    }

    /** Until there is a later base. */
    private Optional<Damage> unmendedDamage() {
        return damage.filter(found -> baseDue.last().equals(Optional.of(found.base())));
    }

    private boolean isCurrent(Shipping some) {
        return some.equals(shipping) && some.term() == source.leadingTerm();
    }

    private Thread repeating(String name, Job job, Duration period, Duration restAfterFailure) {
        return Thread.ofPlatform().name(name).daemon().unstarted(() -> repeat(job, period, restAfterFailure));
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
        } catch (CancellationException leadEnded) {
            return true;
        } catch (IOException | RuntimeException e) {
            if (!closed
                    && (isWanted() || source.leadsAfterLoss())
                    && System.nanoTime() - warnedAt >= WARN_EVERY_NANOS) {
                warnedAt = System.nanoTime();
                LOG.log(Level.WARNING, "The continuous backup will be tried again: {0}", e.toString());
            }
            return false;
        }
    }
}
