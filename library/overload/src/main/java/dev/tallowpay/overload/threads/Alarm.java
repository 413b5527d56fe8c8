package dev.tallowpay.overload.threads;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Does something at a deadline, unless it is stopped first. Thread-safe. */
public final class Alarm {
    /** Neither the common pool nor the JDK's timer for futures would do, since the application can block both. */
    private static final ScheduledThreadPoolExecutor TIMER =
            new ScheduledThreadPoolExecutor(1, new OwnThreads("tallowpay-deadlines"));

    static {
        TIMER.setRemoveOnCancelPolicy(true);
        TIMER.setKeepAliveTime(1, TimeUnit.MINUTES);
        TIMER.allowCoreThreadTimeOut(true);
    }

    private final CompletableFuture<Boolean> over = new CompletableFuture<>();

    /** With no time left given, it never rings. */
    public void set(@Nullable Duration timeLeft, Runnable ring) {
        if (timeLeft == null) {
            return;
        }
        Runnable due = () -> {
            if (over.complete(true)) {
                OwnThreads.WORKERS.execute(ring);
            }
        };
        Future<?> timer = TIMER.schedule(due, TimeUnit.NANOSECONDS.convert(timeLeft), TimeUnit.NANOSECONDS);
        over.thenRun(() -> timer.cancel(false));
    }

    public void stop() {
        over.complete(true);
    }
}
