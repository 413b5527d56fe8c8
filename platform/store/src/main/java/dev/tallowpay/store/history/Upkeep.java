package dev.tallowpay.store.history;

import dev.tallowpay.rpc.BackgroundThreads;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.history.index.Indexes;
import dev.tallowpay.store.history.index.RunMerge;
import dev.tallowpay.store.history.records.SegmentCopy;
import dev.tallowpay.store.history.segment.SegmentFiles;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Loads filters, merges runs, and frees the disk of slots that were dropped, on background threads. Use it on the changes' thread. */
final class Upkeep implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Upkeep.class.getName());

    /** So that small runs do not pile up behind a large merge. */
    private static final int MERGES = 2;

    private static final long REST_AFTER_FAILURE_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long TIDIED_BYTES_PER_SECOND = 64 << 20;

    /** Yields what is left to do on the changes' thread. */
    private interface Work {
        ChangeQueue.Change run() throws IOException;
    }

    private final ExecutorService threads = Executors.newCachedThreadPool(
            work -> Thread.ofPlatform().name("merge-history").daemon().unstarted(() -> {
                BackgroundThreads.confineCaller(Tier.STORE);
                work.run();
            }));
    private final AtomicInteger writing = new AtomicInteger();
    private final Path folder;
    private final HistoryWriter writer;
    private final ChangeQueue changes;
    private final ChangeQueue.Change publish;
    private final Consumer<IOException> failed;
    private final long quietNanos;
    private long restUntil = System.nanoTime();
    private long droppedAt = restUntil;
    private boolean tidying;
    private int lastTidied = -1;
    private volatile boolean closing;

    /** @param quiet a move drops its slots in many steps, so files are written again only so long after the last */
    Upkeep(
            Path folder,
            HistoryWriter writer,
            ChangeQueue changes,
            ChangeQueue.Change publish,
            Consumer<IOException> failed,
            Duration quiet) {
        this.folder = folder;
        this.writer = writer;
        this.changes = changes;
        this.publish = publish;
        this.failed = failed;
        quietNanos = quiet.toNanos();
    }

    void load(Indexes indexes) {
        if (!indexes.isLoaded() && indexes.hold()) {
            threads.execute(() -> {
                try {
                    indexes.load(() -> closing);
                } catch (IOException e) {
                    failed.accept(e);
                } finally {
                    indexes.release();
                }
            });
        }
    }

    void slotsDropped() {
        droppedAt = System.nanoTime();
    }

    void startDue(Contents contents) {
        long now = System.nanoTime();
        boolean quiet = now - droppedAt >= quietNanos;
        if (now - restUntil >= 0) {
            RunMerge merge =
                    writer.runs().mergesUnderWay() < MERGES ? writer.runs().beginMerge(quiet) : null;
            if (merge != null) {
                merge(merge);
            }
            for (int left = contents.segments().size(); left > 0 && quiet && !tidying; left--) {
                lastTidied = (lastTidied + 1) % contents.segments().size();
                if (contents.segments().get(lastTidied).getUntidy()) {
                    tidy(lastTidied, contents);
                }
            }
        }
    }

    boolean isBusy() {
        return tidying || writer.runs().mergesUnderWay() > 0;
    }

    /** Abandons what is under way. */
    @Override
    public void close() {
        closing = true;
        threads.close();
    }

    private void merge(RunMerge merge) {
        start(() -> writer.runs().abandon(merge), () -> {
            write(merge);
            return () -> {
                Indexes replaced = writer.runs().finish(merge);
                publish.run();
                replaced.release();
            };
        });
    }

    /** It rests only while it is alone, so no other merge waits the longer for its turn. */
    private void write(RunMerge merge) throws IOException {
        MergeRests rests = new MergeRests(() -> writing.get() >= MERGES, System::nanoTime, LockSupport::parkNanos);
        writing.incrementAndGet();
        try {
            merge.write(() -> {
                rests.restIfDue();
                return closing;
            });
        } finally {
            writing.decrementAndGet();
        }
    }

    private void tidy(int id, Contents contents) {
        tidying = true;
        long lastDrop = droppedAt;
        start(() -> tidying = false, () -> {
            SegmentCopy old = contents.segments().get(id).getLocal();
            SegmentCopy copy = SegmentFiles.keepOnly(folder, old, slot -> contents.needs(slot, id));
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(old.getBytes()) / TIDIED_BYTES_PER_SECOND);
            return () -> {
                writer.replaceCopy(id, copy, lastDrop == droppedAt);
                publish.run();
            };
        });
    }

    private void start(Runnable ended, Work work) {
        threads.execute(() -> {
            ChangeQueue.Change rest = attempt(work);
            changes.add(() -> {
                // This leaves nothing to write, so publishing cannot fail again in the middle of the rest.
                publish.run();
                try {
                    rest.run();
                } catch (IOException e) {
                    LOG.log(Level.WARNING, "Cannot merge or tidy history, and will try again: {0}", e.getMessage());
                    restUntil = System.nanoTime() + REST_AFTER_FAILURE_NANOS;
                }
                ended.run();
            });
        });
    }

    private ChangeQueue.Change attempt(Work work) {
        try {
            return work.run();
        } catch (IOException | RuntimeException e) {
            return () -> {
                if (e instanceof IOException cause) {
                    failed.accept(cause);
                }
                throw e;
            };
        }
    }
}
