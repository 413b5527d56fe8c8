package dev.tallowpay.node.control;

import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.wire.Envelope;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs a member of the control group, an agent or a command. Unlike a loop, it may wait for a disk. */
final class ControlThread implements Executor, AutoCloseable {
    /** A heartbeat of each node of the largest cluster, twice over. More are dropped. */
    private static final int MAX_WAITING_ENVELOPES = 8_192;

    /** What the thread runs. */
    interface Part {
        void tick() throws IOException;

        void receive(Envelope envelope) throws IOException;

        /** After each tick, envelope and task; but only after the last of the heartbeats that wait. */
        default void flush() throws IOException {}
    }

    private interface Turn {
        void run() throws IOException;
    }

    private final LinkTransport transport;
    private final ViewCache cache;
    private final AtomicInteger waiting = new AtomicInteger();
    private final CompletableFuture<Part> part = new CompletableFuture<>();
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("control").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

    ControlThread(LinkTransport transport, ViewCache cache) {
        this.transport = transport;
        this.cache = cache;
    }

    /** Tasks wait for this. */
    void start(Duration tick, Part started) {
        transport.onEnvelope(envelope -> {
            if (waiting.get() < MAX_WAITING_ENVELOPES) {
                waiting.incrementAndGet();
                thread.execute(() -> {
                    boolean last = waiting.decrementAndGet() == 0;
                    take(() -> started.receive(envelope), last || !envelope.hasHeartbeat());
                });
            }
        });
        transport.follow(cache.view());
        part.complete(started);
        var _ = thread.scheduleWithFixedDelay(() -> take(started::tick), 0, tick.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void execute(Runnable task) {
        thread.execute(() -> take(task::run));
    }

    private void take(Turn turn) {
        take(turn, true);
    }

    private void take(Turn turn, boolean flush) {
        try {
            Part started = part.join();
            turn.run();
            if (flush) {
                started.flush();
                transport.follow(cache.view());
            }
        } catch (IOException | RuntimeException | Error failure) {
            // The executor would swallow it.
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), failure);
        }
    }

    /** Waits for the turn under way, and closes the port. */
    @Override
    public void close() {
        thread.close();
        transport.port().close();
    }
}
