package dev.tallowpay.store.digest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.digest.wire.StateReport;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScanScheduleTest {
    private static final StateReport IDLE = StateReport.getDefaultInstance();
    private static final StateReport SCANNING =
            IDLE.toBuilder().setScanning(true).build();

    private final ScanSchedule schedule = new ScanSchedule(0);

    @Test
    void aLongScanIsNotCutShortAndItsRestOutlivesAnElection() {
        assertThat(asksAt(1, 1000, false, SCANNING)).isEmpty();
        assertThat(asksAt(1001, 5060, true, IDLE)).containsExactly(5030L, 5060L);
    }

    @Test
    void aReplicaThatMissesAScanGetsAFewMoreChances() {
        assertThat(asksAt(1, 59, true, IDLE.toBuilder().setMissed(true).build()))
                .containsExactly(30L, 32L, 34L, 36L, 38L, 40L, 42L, 44L, 46L);
    }

    private List<Long> asksAt(long firstSecond, long lastSecond, boolean leads, StateReport peer) {
        return LongStream.rangeClosed(firstSecond, lastSecond)
                .filter(second -> schedule.due(second * 1_000_000_000, leads, List.of(IDLE, peer)))
                .boxed()
                .toList();
    }
}
