package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PeerClockTest {
    private static final long MILLI = 1_000_000;

    @Property(seed = "21")
    void aDeadlineNeverArrivesLateWhateverTheOffsetDriftAndPauses(
            @ForAll long offset, @ForAll @IntRange(min = -900, max = 900) int driftPpm, @ForAll long seed) {
        var random = new SplittableRandom(seed);
        LongUnaryOperator peer = ours -> offset + ours + ours / 1_000_000 * driftPpm;
        long now = 2 * MILLI;
        var clock = new PeerClock(new Standstills(() -> 0), 0, peer.applyAsLong(MILLI), now);
        for (int i = 0; i < 200; i++) {
            long sentAt = now + random.nextLong(2000 * MILLI);
            long stampedAt = sentAt + delay(random);
            now = stampedAt + delay(random);
            clock.observe(sentAt, peer.applyAsLong(stampedAt), peer.applyAsLong(stampedAt), now);
            long deadline = now + 2000 * MILLI;
            long early = peer.applyAsLong(deadline) - clock.noLaterThan(deadline);
            assertThat(early).isBetween(0L, now - stampedAt + 5 * MILLI);
        }
    }

    @Property(seed = "22")
    void oneRoundTripCorrectsForTimeThatThePeersClockLeftOut(
            @ForAll long offset, @ForAll @IntRange(min = 5, max = 100_000) int lostMillis) {
        var clock = new PeerClock(new Standstills(() -> 0), 0, offset + MILLI, 2 * MILLI);
        long later = offset - lostMillis * MILLI;
        long sentAt = (lostMillis + 10) * MILLI;
        long now = sentAt + 2 * MILLI;

        clock.observe(sentAt, later + sentAt + MILLI, later + sentAt + MILLI, now);

        assertThat(later + now - clock.noLaterThan(now)).isBetween(0L, 2 * MILLI);
    }

    @Property(seed = "23")
    void ourOwnStandstillIsNoticedBeforeAnyDeadlineIsTranslatedLateAndNothingElseIs(
            @ForAll long offset,
            @ForAll @IntRange(min = -900, max = 900) int driftPpm,
            @ForAll @IntRange(min = 200, max = 100_000) int lostMillis,
            @ForAll long seed) {
        var random = new SplittableRandom(seed);
        LongUnaryOperator peer = ours -> offset + ours + ours / 1_000_000 * driftPpm;
        long[] now = {0};
        var own = new Standstills(() -> now[0]);
        now[0] = 3 * MILLI;
        var clock = new PeerClock(own, MILLI, peer.applyAsLong(2 * MILLI), now[0]);
        for (int i = 0; i <= 200; i++) {
            long sentAt = now[0] + random.nextLong(2000 * MILLI);
            long stampedAt = sentAt + (i < 200 ? delay(random) : MILLI);
            now[0] = stampedAt + (i < 200 ? delay(random) : MILLI);
            clock.observe(sentAt, peer.applyAsLong(stampedAt), peer.applyAsLong(stampedAt), now[0]);
        }
        assertThat(own.anySince(0)).isFalse();

        long before = now[0];
        now[0] += 2 * MILLI;
        long stamp = peer.applyAsLong(before + MILLI) + lostMillis * MILLI;
        clock.observe(before, stamp, stamp, now[0]);

        assertThat(own.anySince(before)).isTrue();
        assertThat(own.anySince(now[0] + 1)).isFalse();
    }

    private static long delay(SplittableRandom random) {
        return random.nextInt(20) == 0 ? 4000 * MILLI : random.nextLong(10_000, MILLI);
    }

    @Test
    void onAQuietLinkTwoLateFramesDoNotMakeTheNextLookEarly() {
        long second = 1_000_000_000;
        long late = second / 10;
        var clock = new PeerClock(new Standstills(() -> 0), 0, 0, 0);

        clock.observe(second, second + late, second + late, second + late);
        clock.observe(2 * second, 2 * second + late, 2 * second + late, 2 * second + late);

        assertThat(clock.dueAt(3 * second)).isEqualTo(3 * second);
    }
}
