package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The call that a handler is working for. Guarded clients find it on the thread, pass its deadline and marks on,
 * and note in it what the services below report. Thread-safe.
 */
public final class Errand {
    private static final ThreadLocal<@Nullable Bound> CURRENT = new ThreadLocal<>();

    private final Clock clock;
    private final @Nullable Deadline deadline;
    private final boolean retry;
    private volatile boolean probe;
    private volatile boolean marking = true;
    private volatile Reach reach = () -> () -> true;
    private volatile @Nullable Class<? extends Throwable> ownTimeout;
    private volatile boolean lostCall;
    private long queuedBelowNanos;
    private double retryShare = 1;

    Errand(Clock clock, @Nullable Deadline deadline, boolean retry, boolean probe) {
        this.clock = clock;
        this.deadline = deadline;
        this.retry = retry;
        this.probe = probe;
    }

    /** The errand of this thread, or null outside a guarded handler and in work that it has detached. */
    public static @Nullable Errand current() {
        Bound bound = CURRENT.get();
        return bound != null && bound.withinReach.getAsBoolean() ? bound.errand : null;
    }

    /** Makes a task part of this thread's errand, whichever thread runs it. It fits Spring's {@code TaskDecorator}. */
    public static Runnable carry(Runnable task) {
        Errand errand = current();
        return errand == null ? task : () -> errand.run(task);
    }

    /** An executor whose tasks are part of the errand of the thread that submits them. */
    public static Executor carrying(Executor executor) {
        return task -> executor.execute(carry(task));
    }

    /** How much longer the caller will wait, if it said: the timeout to give a database, for example. */
    public Optional<Duration> timeLeft() {
        return deadline == null
                ? Optional.empty()
                : Optional.of(Duration.ofNanos(Math.max(0, deadline.remainingNanos(clock.nanos()))));
    }

    /** Whether the caller has sent this request before. */
    public boolean retry() {
        return retry;
    }

    /** Runs a task as part of this errand. */
    public void run(Runnable task) {
        Binding binding = bind();
        try (binding) {
            task.run();
        }
    }

    /** Makes this the thread's errand until the result is closed. */
    public Binding bind() {
        Bound outer = CURRENT.get();
        CURRENT.set(new Bound(this, reach.fromHere()));
        return () -> CURRENT.set(outer);
    }

    @Nullable
    Deadline deadline() {
        return deadline;
    }

    void confine(Reach to) {
        reach = to;
    }

    void expectTimeout(Class<? extends Throwable> kind) {
        ownTimeout = kind;
    }

    @Nullable
    Trouble troubleBehind(Throwable thrown) {
        Trouble told = UnansweredException.troubleBehind(thrown);
        Class<? extends Throwable> kind = ownTimeout;
        return told == null && kind != null && UnansweredException.firstCause(kind, thrown) != null
                ? Trouble.EXPIRED
                : told;
    }

    /** Set when a call below gets no answer, and cleared when the handler goes on to another. */
    void lostCall(boolean lost) {
        lostCall = lost;
    }

    @Nullable
    Trouble latestTrouble() {
        if (!lostCall) {
            return null;
        }
        return timeLeft().filter(Duration::isZero).isPresent() ? Trouble.EXPIRED : Trouble.UNAVAILABLE;
    }

    /** Whether calls below are marked as retries. */
    boolean repeats() {
        return marking && retry;
    }

    boolean probe() {
        return marking && probe;
    }

    /** Its other calls must pass too: a handler that is refused one may cancel the probe. */
    void becomeProbe() {
        probe = true;
    }

    void endMarks() {
        marking = false;
    }

    /** Calls below may overlap, so their waits do not add up; the longest is the bottleneck's. */
    synchronized void report(long queuedNanos, double share) {
        queuedBelowNanos = Math.max(queuedBelowNanos, queuedNanos);
        retryShare = Math.min(retryShare, share);
    }

    synchronized long queuedBelowNanos() {
        return queuedBelowNanos;
    }

    synchronized double retryShare() {
        return retryShare;
    }

    private record Bound(Errand errand, BooleanSupplier withinReach) {}

    /** For a protocol in which a thread can detach work without handing it to another, as gRPC's can. */
    public interface Reach {
        /** Called on a thread as it takes up the errand. The result tells that thread whether it is still on it. */
        BooleanSupplier fromHere();
    }

    /** Close it on the thread that made it. */
    public interface Binding extends AutoCloseable {
        @Override
        void close();
    }
}
