package dev.tallowpay.store.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallowpay.store.table.StorageKeys;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CacheLoaderTest {
    private static final List<byte[]> KEYS = IntStream.range(0, 10_000)
            .mapToObj(i -> StorageKeys.owner("shopper:" + i))
            .toList();
    private static final byte[] STORED = {1};
    private static final byte[] NEWER = {2};

    private final RowCache cache = new RowCache(64 << 20, 64, Arena.ofAuto());
    private long nanos;

    @Test
    void aSmallTableIsLoadedAtOnce() throws InterruptedException {
        try (CacheLoader loader = loaderFor(KEYS.size())) {
            finish(loader);
        }

        assertThat(cached()).isEqualTo(KEYS.size());
    }

    @Test
    void aLargeOneIsLoadedAsItIsMissedOrTimePassesAndUndoesNoWrite() throws InterruptedException {
        try (CacheLoader loader = loaderFor(20_000_000)) {
            assertThat(loader.poll()).isTrue();
            assertThat(cached()).isZero();

            IntStream.range(0, 10).forEach(_ -> cache.missed());
            assertThat(loader.poll()).isTrue();
            assertThat(cached()).isEqualTo(640);

            cache.put(KEYS.getLast(), NEWER);
            nanos += Duration.ofSeconds(1).toNanos();
            finish(loader);
        }

        assertThat(cached()).isEqualTo(KEYS.size());
        assertThat(cache.get(KEYS.getLast())).isEqualTo(NEWER);
    }

    /** Nothing polls it while the rest of the state opens. */
    @Test
    void longRowsAreReadAheadOnlyByMegabytes() {
        byte[] cart = new byte[27_000];
        AtomicInteger read = new AtomicInteger();
        CompletableFuture<Thread> reader = new CompletableFuture<>();
        try (var _ = new CacheLoader(cache, new LoadPace(KEYS.size()), () -> nanos, visitor -> {
            reader.complete(Thread.currentThread());
            while (read.get() < KEYS.size() && visitor.visit(KEYS.get(read.get()), cart)) {
                read.incrementAndGet();
            }
        })) {
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> reader.join().getState() == Thread.State.WAITING || read.get() == KEYS.size());
            assertThat(read.get() * cart.length).isLessThan(8 << 20);
        }
    }

    private CacheLoader loaderFor(long storedKeys) throws InterruptedException {
        CountDownLatch read = new CountDownLatch(1);
        CacheLoader loader = new CacheLoader(cache, new LoadPace(storedKeys), () -> nanos, visitor -> {
            KEYS.forEach(key -> visitor.visit(key, STORED));
            read.countDown();
        });
        read.await();
        return loader;
    }

    private static void finish(CacheLoader loader) {
        await().pollInSameThread().atMost(Duration.ofMinutes(1)).until(() -> !loader.poll());
    }

    private long cached() {
        return KEYS.stream().filter(key -> cache.get(key) != null).count();
    }
}
