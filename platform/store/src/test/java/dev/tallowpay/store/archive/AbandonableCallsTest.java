package dev.tallowpay.store.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.control.wire.LogPosition;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AbandonableCallsTest {
    private final CountDownLatch testEnded = new CountDownLatch(1);

    @AfterEach
    void endCalls() {
        testEnded.countDown();
    }

    @Test
    void aMarkWhoseWriteHangsDoesNotHoldBackTheNext(@TempDir Path dir) throws IOException {
        ArchiveLocation place = ArchiveLocation.of(dir);
        var calls = new AbandonableCalls(Duration.ofSeconds(1));
        var hangs = new AtomicBoolean(true);
        try (ObjectStore folder = place.open()) {
            var store = (ObjectStore) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {ObjectStore.class},
                    (_, method, arguments) -> method.getName().equals("putOnce") && hangs.getAndSet(false)
                            ? calls.run(this::hang)
                            : method.invoke(folder, arguments));
            var marks = new MarkArchive(new SegmentArchive(
                    1, 0, () -> Optional.of(new ArchiveSettings(place, 0)), _ -> store, new PrometheusRegistry()));

            assertThatThrownBy(() -> marks.add(mark(1))).hasMessage("the archive has not answered in 1 s");
            marks.add(mark(2));

            assertThat(marks.latest()).isEqualTo(mark(2));
        }
    }

    @Test
    void aLargeCallIsGivenItsTime() throws IOException {
        var calls = new AbandonableCalls(Duration.ofMillis(1));

        assertThat(calls.run(100 << 20, () -> testEnded.await(100, TimeUnit.MILLISECONDS)))
                .isFalse();
    }

    private boolean hang() throws InterruptedException {
        testEnded.await();
        return true;
    }

    private static LogPosition mark(long index) {
        return LogPosition.newBuilder().setTerm(1).setIndex(index).build();
    }
}
