package dev.tallowpay.adapters.http;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Does something at a deadline, unless it is stopped first. Thread-safe. */
final class Alarm {
    /** Not the common pool, which the application may keep busy. */
    private static final Executor THREADS = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "tallowpay-http-deadlines");
        thread.setDaemon(true);
        return thread;
    });

    private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

    /** With no time left given, it never rings. */
    void set(@Nullable Duration timeLeft, Runnable ring) {
        if (timeLeft != null) {
            stopped.orTimeout(TimeUnit.NANOSECONDS.convert(timeLeft), TimeUnit.NANOSECONDS)
                    .exceptionallyAsync(
                            late -> {
                                ring.run();
                                return false;
                            },
                            THREADS);
        }
    }

    void stop() {
        stopped.complete(true);
    }
}
