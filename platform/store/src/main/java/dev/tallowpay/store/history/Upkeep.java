package dev.tallowpay.store.history;

import dev.tallowpay.rpc.BackgroundThreads;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.history.index.Chore;
import dev.tallowpay.store.history.index.FilterRenewal;
import dev.tallowpay.store.history.index.IndexKeeper;
import dev.tallowpay.store.history.records.SegmentCopy;
import dev.tallowpay.store.history.segment.SegmentFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Renews filters, merges runs, and frees the disk of slots that were dropped, on background threads. Use it on the changes' thread. */
final class Upkeep implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Upkeep.class.getName());

    /** A start waits for the filters of so many. */
    private static final int AWAITED_KEYS = 500_000;

    /** That is two million keys, or several times what the growth of filters takes at capacity. */
    private static final long RENEWED_BYTES_PER_SECOND = 16 << 20;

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
    private final Path folder;
    private final HistoryWriter writer;
    private final ChangeQueue changes;
    private final ChangeQueue.Change publish;
    private final Consumer<IOException> failed;
    private final long quietNanos;
    private long restUntil = System.nanoTime();
    private long droppedAt = restUntil;
    private long sealedAt = restUntil;
    private long lastSerial;
    private int chores;
    private boolean tidying;
    private int lastTidied = -1;
    private volatile boolean loading;
    private volatile boolean hurried;
    private volatile boolean closing;

    /**
     * @param quiet a move drops its slots in many steps, so files are written again only so long after the last. After half as
     *     long without a seal, there is time for narrower merges
     */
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

    /** Call before the first change. It does not wait for the filters of a long history. */
    void load() {
        FilterRenewal load = writer.runs().beginRenewal(false, false);
        if (load != null && load.keys() > AWAITED_KEYS) {
            renew(load);
        } else if (load != null) {
            try {
                load.work(_ -> {});
            } catch (IOException e) {
                failed.accept(e);
            } finally {
                load.end();
            }
        }
    }

    /** For any thread. */
    boolean isLoading() {
        return loading;
    }

    /** For any thread. While it holds, no chore is paced. */
    void hurry(boolean now) {
        hurried = now;
    }

    void slotsDropped() {
        droppedAt = System.nanoTime();
    }

    void startDue(Contents contents) {
        long now = System.nanoTime();
        boolean quiet = now - droppedAt >= quietNanos;
        IndexKeeper runs = writer.runs();
        if (runs.lastSerial() != lastSerial) {
            lastSerial = runs.lastSerial();
            sealedAt = now;
        }
        boolean atLeisure = now - sealedAt >= quietNanos / 2;
        if (now - restUntil >= 0) {
            Chore merge = runs.beginMerge(atLeisure, quiet);
            if (merge != null) {
                start(merge, runs::mergedBytesPerSecond, () -> {});
            }
            FilterRenewal renewal = runs.beginRenewal(atLeisure, quiet);
            if (renewal != null) {
                renew(renewal);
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
        return tidying || chores > 0;
    }

    boolean mayHaveWritten(String file) {
        return file.endsWith(SegmentFiles.SUFFIX) ? tidying : isBusy();
    }

    /** Abandons what is under way. */
    @Override
    public void close() {
        closing = true;
        threads.close();
    }

    private void renew(FilterRenewal renewal) {
        loading = renewal.isLoad();
        start(renewal, () -> renewal.isLoad() ? Long.MAX_VALUE : RENEWED_BYTES_PER_SECOND, () -> loading = false);
    }

    /** @param worked runs on the chore's thread if its work succeeded, even while changes fail */
    private void start(Chore chore, LongSupplier bytesPerSecond, Runnable worked) {
        chores++;
        Runnable ended = () -> {
            chore.end();
            chores--;
        };
        start(ended, () -> {
            Pace pace = new Pace(
                    () -> hurried ? Long.MAX_VALUE : bytesPerSecond.getAsLong(),
                    System::nanoTime,
                    LockSupport::parkNanos);
            chore.work(bytes -> {
                if (closing) {
                    throw new InterruptedIOException("the history is closing");
                }
                pace.made(bytes);
            });
            worked.run();
            return () -> {
                chore.finish();
                publish.run();
            };
        });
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
