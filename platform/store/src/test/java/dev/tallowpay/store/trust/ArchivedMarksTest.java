package dev.tallowpay.store.trust;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import dev.tallowpay.store.archive.HangingArchive;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ArchivedMarksTest {
    private static final Duration PERIOD = Duration.ofSeconds(5);

    private final VirtualTime time = new VirtualTime();
    private final BlockingQueue<Runnable> forTheLoop = new LinkedBlockingQueue<>();
    private final HangingArchive archive = new HangingArchive();
    private final ArchivedMarks marks = new ArchivedMarks(
            archive.marks(),
            new VirtualLoop(time),
            forTheLoop::add,
            Thread.ofPlatform().daemon()::start);

    @AfterEach
    void endReads() {
        archive.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReadThatHangsDoesNotHoldBackTheNext(boolean toSave) throws InterruptedException {
        while (time.elapsedMillis() < Duration.ofMinutes(2).toMillis()) {
            read(toSave);
            archive.awaitAHangingRead();
            assertThat(marks.isDue()).isFalse();
            time.pass(PERIOD);
            assertThat(marks.isDue()).isTrue();
        }

        archive.answerNewReads();
        read(toSave);
        while (marks.isUnread(1)) {
            forTheLoop.take().run();
        }
    }

    @Test
    void aDayOfSilenceTakesFewThreadsAndANewPlaceIsTriedAtOnce() throws InterruptedException {
        int reads = 0;
        while (time.elapsedMillis() < Duration.ofDays(1).toMillis()) {
            if (marks.isDue()) {
                read(false);
                archive.awaitAHangingRead();
                assertThat(++reads).isLessThan(220);
            }
            time.pass(PERIOD);
        }
        assertThat(marks.isDue()).isFalse();

        archive.move();

        assertThat(marks.isDue()).isTrue();
    }

    private void read(boolean toSave) {
        if (toSave) {
            marks.save(1, LogPosition.getDefaultInstance(), _ -> {});
        } else {
            marks.fetchAgain(1, _ -> {});
        }
    }
}
