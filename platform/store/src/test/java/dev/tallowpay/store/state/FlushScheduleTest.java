package dev.tallowpay.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FlushScheduleTest {
    private static final long MIB = 1 << 20;
    private static final long MOST_BYTES = 128 * MIB;
    private static final long MILLI = 1_000_000;

    private final FlushSchedule schedule = new FlushSchedule(MOST_BYTES, new SplittableRandom(1), 0);

    @Test
    void aQuietShardFlushesEveryTenSeconds() {
        assertThat(millisBetweenFlushes(100, 0))
                .extracting(LongSummaryStatistics::getMin, LongSummaryStatistics::getMax)
                .containsExactly(10_000L, 10_000L);
    }

    @Test
    void aBusyOneWaitsLongerAndNotAlwaysAsLong() {
        LongSummaryStatistics millis = millisBetweenFlushes(2_000, 0);

        assertThat(millis.getMin()).isBetween(18_000L, 20_000L);
        assertThat(millis.getMax()).isBetween(28_000L, 30_000L);
    }

    @Test
    void aRestartNeverHasMoreThanTheLimitToApplyWhileFlushesKeepUp() {
        LongSummaryStatistics mebibytes = millisBetweenFlushes(MIB, 0);

        assertThat(mebibytes.getMin()).isBetween(64L, 85L);
        assertThat(mebibytes.getMax()).isBetween(120L, 128L);
    }

    @Test
    void aSlowMachineFlushesOnceApplyingHasTakenTwoSeconds() {
        schedule.applied(10 * MIB, 1_000 * MILLI);
        assertThat(schedule.isDue(0, false, 0)).isFalse();
        schedule.applied(10 * MIB, 1_000 * MILLI);
        assertThat(schedule.isDue(0, false, 0)).isTrue();
    }

    /** Of every 16 MiB of commands, the first 3 are applied while the segment before them is sealed. */
    @Test
    void aBusyShardFlushesJustAfterASeal() {
        LongSummaryStatistics openMebibytes = new LongSummaryStatistics();
        for (long applied = 1; openMebibytes.getCount() < 200; applied++) {
            schedule.applied(MIB, 0);
            if (schedule.isDue(0, applied % 16 >= 3, 0)) {
                schedule.began(0);
                openMebibytes.accept(applied % 16);
            }
        }

        assertThat(openMebibytes.getAverage()).isBetween(3.0, 5.0);
    }

    @Test
    void memoryThatFillsForcesAFlush() {
        assertThat(millisBetweenFlushes(0, 0.01).getMax()).isBetween(90L, 100L);
    }

    @Test
    void applyingWaitsForASlowFlushOnlyAtALimit() {
        schedule.applied(MOST_BYTES - 1, 0);
        assertThat(schedule.isFarAhead(0.99)).isFalse();
        assertThat(schedule.isFarAhead(1)).isTrue();
        schedule.applied(1, 0);
        assertThat(schedule.isFarAhead(0)).isTrue();
    }

    @Test
    void onlyALargeFlushForAScanIsPutOff() {
        schedule.applied(10_000, 0);
        assertThat(schedule.drawPause()).isLessThan(Duration.ofMillis(1));

        schedule.applied(MOST_BYTES, 0);
        LongSummaryStatistics millis = LongStream.generate(
                        () -> schedule.drawPause().toMillis())
                .limit(100)
                .summaryStatistics();
        assertThat(millis.getMin()).isLessThan(200);
        assertThat(millis.getMax()).isBetween(1_000L, 1_200L);
    }

    private LongSummaryStatistics millisBetweenFlushes(long bytesPerMilli, double fullnessPerMilli) {
        LongSummaryStatistics gaps = new LongSummaryStatistics();
        for (long now = 1, last = 0; gaps.getCount() < 100; now++) {
            schedule.applied(bytesPerMilli, 0);
            if (schedule.isDue((double) (now - last) * fullnessPerMilli, false, now * MILLI)) {
                schedule.began(now * MILLI);
                gaps.accept(now - last);
                last = now;
            }
        }
        return gaps;
    }
}
