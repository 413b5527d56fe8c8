package dev.tallowpay.store.table;

import dev.tallowpay.rpc.BackgroundThreads;
import dev.tallowpay.rpc.Tier;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.CompactionOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Chooses what RocksDB merges, and how fast. Left to itself it rewrites data each time the store doubles, as fast as it
 * can, and so takes whole cores from live work for tens of seconds. Here each merge has a thread of its own, so that
 * small ones go on during a long one, and writes at a pace that follows the flushes.
 */
final class Merger implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Merger.class.getName());

    static final long SLOWEST_BYTES_PER_SECOND = 4L * 1024 * 1024;

    /** No tier is sent more than is flushed, so at this multiple each keeps up. */
    private static final double PACE = 1.1;

    /** A file's index and filter are held in memory until it is finished. */
    private static final long FILE_BYTES = 128L * 1024 * 1024;

    private static final int FLUSHES_AVERAGED = 8;

    /** Drawn anew after each merge begins, so that the replicas of one machine or shard do not keep in step. */
    private int width = drawWidth();

    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("merge").daemon().factory());
    private final Set<List<SortedRun>> underWay = ConcurrentHashMap.newKeySet();
    private final RocksDB db;
    private final Tuning tuning;
    private final Path folder;

    private long flushedAtNanos = System.nanoTime();
    private double flushedBytesPerSecond;
    private boolean allDue;

    Merger(RocksDB db, Tuning tuning, Path folder) {
        this.db = db;
        this.tuning = tuning;
        this.folder = folder;
    }

    /** As soon as no merge is under way, and the disk has room. */
    void mergeAllNext() {
        allDue = true;
    }

    /** Call after each flush, on one thread. */
    void flushed(long bytes) {
        long now = System.nanoTime();
        double mean = flushedBytesPerSecond;
        flushedBytesPerSecond = mean + (bytes * 1e9 / (now - flushedAtNanos) - mean) / FLUSHES_AVERAGED;
        flushedAtNanos = now;
        tuning.paceMerges(Math.max(SLOWEST_BYTES_PER_SECOND, (long) (PACE * flushedBytesPerSecond)));
        startDue();
    }

    private void startDue() {
        // Read first: a merge that ends meanwhile must not have its runs taken for idle ones.
        List<SortedRun> busy = underWay.stream().flatMap(List::stream).toList();
        List<SortedRun> runs = SortedRun.allOf(db.getColumnFamilyMetaData());
        if (allDue && busy.isEmpty() && fits(runs, underWay, folder.toFile().getUsableSpace())) {
            allDue = false;
            start(runs, runs);
            return;
        }
        int firstIdle = 1 + busy.stream().mapToInt(runs::indexOf).max().orElse(-1);
        for (List<SortedRun> due : SortedRun.dueAmong(runs.subList(firstIdle, runs.size()), width)) {
            if (fits(due, underWay, folder.toFile().getUsableSpace())) {
                start(due, runs);
            }
        }
    }

    private void start(List<SortedRun> due, List<SortedRun> all) {
        underWay.add(due);
        width = drawWidth();
        threads.execute(() -> merge(due, SortedRun.levelFor(due, all)));
    }

    private static int drawWidth() {
        return ThreadLocalRandom.current().nextInt(7, 11);
    }

    /**
     * A merge that filled the disk would stop the log too, and then be thrown away. It needs room for its output, for
     * the flushes that it keeps pace with, and for the other merges.
     */
    static boolean fits(List<SortedRun> due, Set<List<SortedRun>> underWay, long freeBytes) {
        return 2 * SortedRun.bytesOf(due)
                        + underWay.stream().mapToLong(SortedRun::bytesOf).sum()
                < freeBytes;
    }

    private void merge(List<SortedRun> runs, int level) {
        BackgroundThreads.confineCaller(Tier.STORE);
        tuning.mergePace().include();
        List<String> files = runs.stream().flatMap(run -> run.files().stream()).toList();
        try (CompactionOptions options = new CompactionOptions().setOutputFileSizeLimit(FILE_BYTES)) {
            db.compactFiles(options, files, level, 0, null);
        } catch (RocksDBException e) {
            if (!threads.isShutdown()) {
                LOG.log(Level.WARNING, "Cannot merge, and will try after the next flush: {0}", e.getMessage());
            }
        } finally {
            underWay.remove(runs);
        }
    }

    /** Abandons the merges under way. The database can only be read or closed after this. */
    @Override
    public void close() {
        threads.shutdown();
        db.cancelAllBackgroundWork(false);
        tuning.mergePace().end();
        threads.close();
    }
}
