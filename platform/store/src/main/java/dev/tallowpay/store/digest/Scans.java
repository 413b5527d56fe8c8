package dev.tallowpay.store.digest;

import dev.tallowpay.rpc.BackgroundThreads;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.digest.wire.Digest;
import dev.tallowpay.store.digest.wire.StateReport;
import dev.tallowpay.store.format.UnknownFormatException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs the latest {@link Scan} of a state on a thread of its own, for a tenth of the time. Call it from one thread. */
public final class Scans implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Scans.class.getName());

    private static final long WORK_NANOS = 5_000_000;
    private static final int REST_PER_WORK = 9;
    private static final int STEPS_PER_LOOK = 64;

    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("digest").daemon().factory());
    private final AtomicInteger unfinished = new AtomicInteger();

    /** An interrupt would close the journal's files, which the state shares with a scan. */
    private CountDownLatch cancelled = new CountDownLatch(1);

    private volatile List<Digest> latest = List.of();
    private boolean missed;

    /** Ends the scan under way. This one is closed in any case. */
    public void begin(CompletableFuture<? extends Scan> scan) {
        cancelled.countDown();
        cancelled = new CountDownLatch(1);
        Pace pace = new Pace(cancelled);
        missed = false;
        unfinished.incrementAndGet();
        thread.execute(() -> {
            BackgroundThreads.confineCaller(Tier.STORE);
            try (Scan held = scan.join()) {
                latest = held.run(pace);
            } catch (CancellationException e) {
                LOG.log(Level.DEBUG, "Left a scan unfinished");
            } catch (UnknownFormatException e) {
                throw e;
            } catch (IOException | RuntimeException e) {
                // Every replica scans at once, so no failure may end the process. Damage is for the scrub to report.
                LOG.log(Level.WARNING, "Cannot take a digest of the state: {0}", e.toString());
            } finally {
                unfinished.decrementAndGet();
            }
        });
    }

    /** A scan was asked for, and the state could not be held without waiting for the disk. */
    public void miss() {
        missed = true;
    }

    public StateReport.Builder report() {
        return StateReport.newBuilder()
                .setScheme(Sums.SCHEME)
                .setScanning(unfinished.get() > 0)
                .setMissed(missed)
                .addAllDigests(latest);
    }

    /** Returns once nothing reads the state. */
    @Override
    public void close() {
        cancelled.countDown();
        thread.close();
    }

    private static final class Pace implements Runnable {
        private final CountDownLatch cancelled;
        private long steps;
        private long since;

        Pace(CountDownLatch cancelled) {
            this.cancelled = cancelled;
        }

        @Override
        public void run() {
            if (steps++ % STEPS_PER_LOOK != 0) {
                return;
            }
            long worked = steps == 1 ? 0 : System.nanoTime() - since;
            if (steps == 1 || worked >= WORK_NANOS) {
                // A pause of the process is no work to rest from.
                rest(REST_PER_WORK * Math.min(worked, 10 * WORK_NANOS));
                since = System.nanoTime();
            }
        }

        private void rest(long nanos) {
            try {
                if (cancelled.await(nanos, TimeUnit.NANOSECONDS)) {
                    throw new CancellationException();
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new CancellationException();
            }
        }
    }
}
