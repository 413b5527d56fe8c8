package dev.tallowpay.harness.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs a job for each item, on few enough threads to bound the checker's memory. */
final class Parallel {
    private static final int MAX_THREADS = 16;

    interface Job<T> {
        void run(T item) throws IOException;
    }

    private Parallel() {}

    static <T> void forEach(List<T> items, Job<T> job) throws IOException {
        int threads = Math.min(Runtime.getRuntime().availableProcessors(), MAX_THREADS);
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            List<Future<T>> jobs = items.stream()
                    .map(item -> pool.submit(() -> {
                        job.run(item);
                        return item;
                    }))
                    .toList();
            for (Future<T> running : jobs) {
                running.get();
            }
        } catch (ExecutionException e) {
            throw switch (e.getCause()) {
                case IOException cause -> cause;
                case UncheckedIOException cause -> cause.getCause();
                case null, default -> throw new IllegalStateException("the checker failed", e);
            };
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the check was interrupted", e);
        }
    }
}
