package dev.tallowpay.store.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class MergeRestsTest {
    private static final long PAGE_NANOS = 50_000;

    private long now;
    private boolean hurried;
    private final MergeRests rests = new MergeRests(() -> hurried, () -> now, nanos -> now += nanos);

    @Test
    void aShortMergeNeverRests() {
        assertThat(timeFor(Duration.ofMillis(250))).isEqualTo(Duration.ofMillis(250));
    }

    @Test
    void aLongMergeWorksForASeventhOfTheTime() {
        timeFor(Duration.ofSeconds(1));

        assertThat(timeFor(Duration.ofSeconds(2))).isEqualTo(Duration.ofSeconds(14));
    }

    @Test
    void aHurriedMergeGoesAtFullSpeedAndOwesNoRestAfterwards() {
        hurried = true;
        assertThat(timeFor(Duration.ofSeconds(5))).isEqualTo(Duration.ofSeconds(5));

        hurried = false;
        assertThat(timeFor(Duration.ofSeconds(2))).isEqualTo(Duration.ofSeconds(14));
    }

    private Duration timeFor(Duration work) {
        long began = now;
        for (long done = 0; done < work.toNanos(); done += PAGE_NANOS) {
            now += PAGE_NANOS;
            rests.restIfDue();
        }
        return Duration.ofNanos(now - began);
    }
}
