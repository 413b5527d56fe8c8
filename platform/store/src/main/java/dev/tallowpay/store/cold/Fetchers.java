package dev.tallowpay.store.cold;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.rpc.BackgroundThreads;
import dev.tallowpay.rpc.Tier;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The threads of one {@link Lane}. They end when idle, and are never interrupted, which would close the state's files. */
public final class Fetchers {
    private static final System.Logger LOG = System.getLogger(Fetchers.class.getName());

    /** Waking another thread is not worth it for fewer. */
    private static final int FETCHES_PER_TASK = 4;

    /**
     * How the fetches of one request went.
     *
     * @param queuedNanos how long they waited for a thread
     * @param failed one of them did. Its file may just have been merged away; damage is for the applying thread to find
     */
    public record Outcome(long queuedNanos, boolean failed) {}

    private final Lane lane;
    private final Clock clock;
    private final BlockingQueue<Runnable> queue = new LinkedBlockingQueue<>();
    private final ThreadPoolExecutor threads;
    private final Set<Thread> busy = ConcurrentHashMap.newKeySet();
    private @Nullable Thread watched;

    public Fetchers(Lane lane, Clock clock) {
        this.lane = lane;
        this.clock = clock;
        ThreadFactory named =
                Thread.ofPlatform().name("fetch-" + lane.label()).daemon().factory();
        threads = new ThreadPoolExecutor(
                lane.threads(),
                lane.threads(),
                1,
                TimeUnit.MINUTES,
                queue,
                work -> named.newThread(() -> {
                    if (lane.isBackground()) {
                        BackgroundThreads.confineCaller(Tier.STORE);
                    }
                    work.run();
                }));
        threads.allowCoreThreadTimeOut(true);
    }

    /** False while the lane is too far behind for another request. */
    public boolean takesMore() {
        return !(queue.peek() instanceof Task oldest) || lane.takesMore(queue.size(), clock.nanos() - oldest.queuedAt);
    }

    /** There must be at least one. Completing the result skips those that have not begun. */
    public CompletableFuture<Outcome> run(List<Fetch> fetches) {
        int shares = Math.min(lane.threadsForOne(), Math.ceilDiv(fetches.size(), FETCHES_PER_TASK));
        Task task = new Task(fetches);
        for (int i = 0; i < shares; i++) {
            threads.execute(task);
        }
        return task.outcome;
    }

    /** For one caller, who samples it: the same thread for as long as that is busy, then null once, and then another. */
    public @Nullable Thread busyThread() {
        if (watched == null) {
            watched = busy.stream().findAny().orElse(null);
        } else if (!busy.contains(watched)) {
            watched = null;
        }
        return watched;
    }

    /** The threads that run it share its fetches. */
    private final class Task implements Runnable {
        private final List<Fetch> fetches;
        private final long queuedAt = clock.nanos();
        private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        private final AtomicInteger begun = new AtomicInteger();
        private final AtomicInteger ended = new AtomicInteger();
        private volatile long queuedNanos;
        private volatile boolean failed;

        Task(List<Fetch> fetches) {
            this.fetches = fetches;
        }

        @Override
        public void run() {
            busy.add(Thread.currentThread());
            for (int next = begun.getAndIncrement();
                    next < fetches.size() && !outcome.isDone();
                    next = begun.getAndIncrement()) {
                if (next == 0) {
                    queuedNanos = clock.nanos() - queuedAt;
                }
                attempt(fetches.get(next));
                if (ended.incrementAndGet() == fetches.size()) {
                    outcome.complete(new Outcome(queuedNanos, failed));
                }
            }
            busy.remove(Thread.currentThread());
        }

        private void attempt(Fetch fetch) {
            try {
                fetch.read().run();
            } catch (RuntimeException e) {
                LOG.log(Level.DEBUG, "A fetch failed: {0}", e.getMessage());
                failed = true;
            }
        }
    }
}
