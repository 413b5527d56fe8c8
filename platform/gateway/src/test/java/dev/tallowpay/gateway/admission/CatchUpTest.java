package dev.tallowpay.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.Flow;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatchUpTest {
    private static final long MILLI = 1_000_000;

    private final CatchUp catchUp = new CatchUp(() -> 0, () -> 0);
    private boolean wasCutOff;

    /** Reads once a millisecond in one long turn, and counts the reads that are answered. */
    private long answered(long deliveredMs, long pollMs, long fromMs, long toMs) {
        return LongStream.range(fromMs, toMs)
                .filter(now -> !catchUp.abandons(deliveredMs * MILLI, wasCutOff, pollMs * MILLI, now * MILLI))
                .count();
    }

    @Test
    void aSlowGatewayKeepsSomeOfItsTimeForPayments() {
        var cold = new CatchUp(() -> 0, () -> 0);

        assertThat(LongStream.range(0, 1_000).filter(_ -> cold.hasTimeFor(Flow.QUOTE, 0, 0, 60 * MILLI)))
                .hasSize(100);
        assertThat(LongStream.range(0, 100)).allMatch(_ -> cold.hasTimeFor(Flow.PAYMENT, 0, 0, 60 * MILLI));
    }

    @Test
    void aBacklogIsAnsweredForAWhileAfterEachPauseAndFreshInputAlways() {
        assertThat(answered(1_000, 1_000, 5_000, 5_300)).isBetween(50L, 60L);
        assertThat(answered(5_299, 5_299, 5_300, 5_400)).isEqualTo(100);
        assertThat(answered(1_000, 5_399, 5_400, 5_410)).isZero();

        assertThat(answered(5_410, 5_410, 9_000, 9_300)).isBetween(50L, 60L);
    }

    @Test
    void aLoneRequestIsAnsweredHoweverLongWakingTakes() {
        answered(1_000, 1_000, 5_000, 5_001);

        assertThat(answered(1_000, 5_100, 5_150, 5_151)).isEqualTo(1);
    }

    @Test
    void aColdGatewayHasTimeForFewLateRequests() {
        assertThat(served(1_000, 1_000, 1_025)).isEqualTo(1_000);
        assertThat(served(1_000, 2_000, 2_030)).isEqualTo(200);
    }

    @Test
    void aWarmOneServesWhatAHiccupHeldUpButNotIfItStaysBehind() {
        assertThat(served(2_000, 20_000, 20_100)).isEqualTo(2_000);

        long inTenSeconds = LongStream.range(200, 300)
                .map(i -> served(1_000, 100 * i + 1, 100 * i + 100))
                .sum();
        assertThat(inTenSeconds).isBetween(4_500L, 5_500L);

        assertThat(served(1_000, 32_000, 32_100)).isEqualTo(1_000);
    }

    @Test
    void aFloodInOneTurnIsDismissedBeforeItIsLate() {
        assertThat(served(10_000, 20_000, 20_030)).isEqualTo(2_200);
    }

    @Test
    void soAreRequestsThatWaitBesideTheBacklogOfACut() {
        catchUp.abandons(16_000 * MILLI, true, 20_000 * MILLI, 20_000 * MILLI);

        assertThat(served(1_000, 20_000, 20_030)).isEqualTo(200);
    }

    @Test
    void aCrowdedMachineDoesNotKeepTheStricterRuleInForce() {
        served(10_000, 20_000, 20_040);

        assertThat(served(1_500, 20_040, 20_080)).isLessThan(100);
        LongStream.range(2, 6).forEach(i -> served(1_500, 20_000 + 40 * i, 20_040 + 40 * i));
        assertThat(served(1_500, 20_240, 20_280)).isEqualTo(1_500);
    }

    /** Of so many requests, which one turn reads. */
    private long served(int requests, long polledMs, long nowMs) {
        return LongStream.range(0, requests)
                .filter(_ -> catchUp.hasTimeFor(Flow.PAYMENT, polledMs * MILLI, polledMs * MILLI, nowMs * MILLI))
                .count();
    }

    @Test
    void aLoopThatIsOnlyBusyAbandonsNothingHoweverFarBehindItFalls() {
        assertThat(answered(0, 0, 1, 5_000)).isEqualTo(4_999);
    }

    @Test
    void whatAHealedLinkDeliversIsAnsweredForAsLongAsTheLoopKeepsUp() {
        wasCutOff = true;
        for (long ms = 5_000; ms < 5_300; ms += 10) {
            assertThat(answered(ms - 10, ms - 10, ms, ms + 10)).isEqualTo(10);
        }

        assertThat(answered(5_300, 5_300, 5_300, 5_600)).isBetween(50L, 60L);
    }
}
