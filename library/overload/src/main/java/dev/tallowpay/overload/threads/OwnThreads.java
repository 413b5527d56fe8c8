package dev.tallowpay.overload.threads;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** These threads run the callbacks of many callers, so they must not inherit the thread-locals of the first. */
public record OwnThreads(String name) implements ThreadFactory {
    /** For whatever may block: name lookups, and the application's callbacks. */
    public static final Executor WORKERS = Executors.newCachedThreadPool(new OwnThreads("tallowpay-worker"));

    @Override
    public Thread newThread(Runnable task) {
        Thread thread = new Thread(null, task, name, 0, false);
        // Newer JDKs drop the class loader along with the thread-locals.
        thread.setContextClassLoader(Thread.currentThread().getContextClassLoader());
        thread.setDaemon(true);
        return thread;
    }
}
