package dev.tallowpay.store.replica;

import dev.tallowpay.raft.Raft;
import dev.tallowpay.store.cold.Fetch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Tells which of the requests that ended while they waited for the archive were kept out by it: those whose read fails, or
 * stays unanswered. A short deadline, an election or a busy machine ends others, whose next attempt finds its block.
 * Time is counted in ticks, so that a pause of this process is no silence of the archive. Use on the loop.
 */
final class ArchiveWaits {
    private static final long SILENT_TICKS = Duration.ofSeconds(2).dividedBy(Raft.TICK);

    /** Any others are judged at their next attempts. */
    private static final int MOST_UNJUDGED = 4_096;

    private final long promptTicks;
    private final List<Wait> unjudged = new ArrayList<>();
    private final AtomicInteger allRunning = new AtomicInteger();
    private Consumer<byte[]> keptOut = _ -> {};
    private Consumer<byte[]> maybeKeptOut = _ -> {};
    private final AtomicLong ticks = new AtomicLong();
    private volatile long promptlyAnsweredAt = -1;

    /** When the last wait began that was judged to have met silence. */
    private long silentFrom = -1;

    /** @param prompt a read that takes no longer serves the request that began it */
    ArchiveWaits(Duration prompt) {
        promptTicks = prompt.dividedBy(Raft.TICK);
    }

    void onKeptOut(Consumer<byte[]> listener) {
        keptOut = listener;
    }

    void onMaybeKeptOut(Consumer<byte[]> listener) {
        maybeKeptOut = listener;
    }

    Wait begin(byte[] request) {
        return new Wait(request);
    }

    void tick() {
        ticks.incrementAndGet();
        if (allRunning.get() == 0) {
            silentFrom = -1;
        }
        unjudged.removeIf(Wait::judge);
    }

    /** One request's. */
    final class Wait {
        private final byte[] request;
        private final long began = ticks.get();
        private final AtomicInteger running = new AtomicInteger();
        private volatile boolean failed;

        private Wait(byte[] request) {
            this.request = request;
        }

        /** What to run in its place. */
        Fetch watching(Fetch fetch) {
            return fetch.kind() == Fetch.Kind.ARCHIVED ? new Fetch(fetch.kind(), () -> run(fetch.read())) : fetch;
        }

        /** The request has ended without its data. */
        void inVain() {
            if (!judge() && unjudged.size() < MOST_UNJUDGED) {
                unjudged.add(this);
                maybeKeptOut.accept(request);
            }
        }

        /** On a fetcher's thread. */
        private void run(Runnable read) {
            long from = ticks.get();
            running.incrementAndGet();
            allRunning.incrementAndGet();
            try {
                read.run();
                if (ticks.get() - from <= promptTicks) {
                    promptlyAnsweredAt = ticks.get();
                }
            } catch (RuntimeException e) {
                failed = true;
                throw e;
            } finally {
                allRunning.decrementAndGet();
                running.decrementAndGet();
            }
        }

        /** Returns whether it could. Reads that never began were held up by those of others. */
        private boolean judge() {
            boolean unanswered = running.get() > 0 || (allRunning.get() > 0 && promptlyAnsweredAt < began);
            boolean overdue = unanswered && ticks.get() - began >= SILENT_TICKS;
            if (overdue) {
                silentFrom = Math.max(silentFrom, began);
            }
            boolean out = failed || overdue || (unanswered && promptlyAnsweredAt < silentFrom);
            if (out) {
                keptOut.accept(request);
            }
            return out || !unanswered;
        }
    }
}
