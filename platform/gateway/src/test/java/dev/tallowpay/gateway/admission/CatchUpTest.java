package dev.tallowpay.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class CatchUpTest {
    private static final long MILLI = 1_000_000;

    private final CatchUp catchUp = new CatchUp(() -> 0, () -> 0, () -> 0);
    private boolean wasCutOff;

    /** Reads once a millisecond in one long turn, and counts the reads that are answered. */
    private long answered(long deliveredMs, long pollMs, long fromMs, long toMs) {
        return LongStream.range(fromMs, toMs)
                .filter(now -> !catchUp.abandons(deliveredMs * MILLI, wasCutOff, pollMs * MILLI, now * MILLI))
                .count();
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
    void requestsThatWaitBesideTheBacklogOfACutAreDismissedBeforeTheyAreLate() {
        var now = new AtomicLong();
        var warm = new CatchUp(now::get, now::get, now::get);
        LongSupplier read = () -> LongStream.range(0, 5_000)
                .filter(_ -> !warm.dismisses(now.get() - 30 * MILLI, new Deadline(now.get() + 2_000 * MILLI)))
                .count();
        now.set(20_000 * MILLI);
        assertThat(read.getAsLong()).isEqualTo(5_000);

        warm.abandons(16_000 * MILLI, true);
        assertThat(read.getAsLong()).isEqualTo(1_000);
    }

    /** Expected to fail: see journal/at-scale-0.6.0.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void inAStallALoopThatIsOnly30MillisecondsLateStillBooksFewOfItsCallers() {
        var now = new AtomicLong();
        var warm = new CatchUp(now::get, now::get, now::get);
        var stalled = new Verdict(new Reply.Refused(Cause.STALLED), 0, null);
        int read = 0;
        for (int request = 0; request < 40_000; request++) {
            now.set(20_000 * MILLI + request * MILLI / 10);
            if (!warm.dismisses(now.get() - 30 * MILLI, new Deadline(now.get() + 2_000 * MILLI))) {
                warm.heard(stalled);
                read++;
            }
        }

        assertThat(read).as("this known issue seems cured").isBetween(3_000, 4_000);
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
