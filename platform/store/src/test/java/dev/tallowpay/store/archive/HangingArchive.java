package dev.tallowpay.store.archive;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;

/** An empty archive. A listing that begins before {@link #answerNewReads} hangs until this is closed. */
public final class HangingArchive implements AutoCloseable {
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Semaphore hanging = new Semaphore(0);
    private volatile boolean answers;
    private volatile String place = "/archive";

    public MarkArchive marks() {
        ObjectStore store = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, _) -> {
                    if (method.getName().equals("list") && !answers) {
                        hanging.release();
                        closed.await();
                    }
                    return List.of();
                });
        return new MarkArchive(new SegmentArchive(
                1,
                0,
                () -> Optional.of(new ArchiveSettings(new ArchiveLocation(place, null, null, null), 0)),
                _ -> store,
                new PrometheusRegistry()));
    }

    public void awaitAHangingRead() throws InterruptedException {
        hanging.acquire();
    }

    public void answerNewReads() {
        answers = true;
    }

    public void move() {
        place = "/elsewhere";
    }

    @Override
    public void close() {
        closed.countDown();
    }
}
