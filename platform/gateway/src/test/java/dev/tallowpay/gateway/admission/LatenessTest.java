package dev.tallowpay.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LatenessTest {
    private static final long MILLI = 1_000_000;

    private final Lateness lateness = new Lateness(0);

    /** Of so many requests, which one turn reads. */
    private long read(int requests, long waitedMs, long nowMs) {
        return LongStream.range(0, requests)
                .filter(_ -> lateness.reads(waitedMs * MILLI, nowMs * MILLI))
                .count();
    }

    @Test
    void aColdGatewayHasTimeForFewLateRequests() {
        assertThat(read(5_000, 25, 1_000)).isEqualTo(5_000);
        assertThat(read(5_000, 30, 2_000)).isEqualTo(1_000);
    }

    @Test
    void aWarmOneServesAllThatItsHiccupsHoldUp() {
        for (long at = 20_000; at < 25_000; at += 500) {
            assertThat(read(8_000, 140, at) + read(4_000, 90, at + 60) + read(2_000, 55, at + 120))
                    .isEqualTo(14_000);
            read(100, 5, at + 150);
        }
    }

    @Test
    void butNotWhileOthersAreBeingRefused() {
        LongStream.range(0, 1_000).forEach(i -> lateness.heard(i % 10 == 0));

        assertThat(read(5_000, 45, 20_000)).isEqualTo(5_000);
        assertThat(read(5_000, 70, 20_050)).isEqualTo(1_000);
    }

    @Test
    void whatIsTooOldToServeIsRefusedWithoutCostToWhatFollows() {
        assertThat(read(10_000, 200, 20_000)).isEqualTo(1_000);
        assertThat(read(5_000, 70, 20_050)).isEqualTo(5_000);
    }

    @Test
    void aLoopThatStaysBehindReadsOnlyItsRationUntilItHasCaughtUp() {
        LongStream.range(0, 4).forEach(i -> read(2_000, 100, 20_000 + 100 * i));

        assertThat(LongStream.range(4, 104)
                        .map(i -> read(2_000, 100, 20_000 + 100 * i))
                        .sum())
                .isBetween(4_900L, 5_100L);
        assertThat(read(2_000, 30, 30_400)).as("and is strict for a while").isLessThan(100);
        assertThat(read(2_000, 60, 30_600)).as("and expects a relapse").isLessThan(200);
        read(1, 5, 30_700);
        assertThat(read(2_000, 100, 31_100)).isEqualTo(2_000);
    }

    @Test
    void aFloodThatIsBeingRefusedIsDismissedBeforeItIsLate() {
        LongStream.range(0, 200).forEach(_ -> lateness.heard(true));
        assertThat(read(10_000, 30, 20_000)).isEqualTo(1_000);

        LongStream.range(0, 200).forEach(_ -> lateness.heard(false));
        assertThat(read(10_000, 30, 20_100)).isEqualTo(10_000);
    }

    @Test
    void aCrowdedMachineDoesNotKeepTheStricterRuleInForce() {
        lateness.fellBehind(20_000 * MILLI);
        assertThat(read(5_000, 40, 20_040)).isEqualTo(1_000);
        LongStream.range(2, 5).forEach(i -> read(1_500, 40, 20_000 + 40 * i));

        assertThat(read(1_500, 40, 20_200)).isEqualTo(1_500);
    }
}
