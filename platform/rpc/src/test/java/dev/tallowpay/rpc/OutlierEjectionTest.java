package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** A route with a preferred peer and its neighbour, in simulated time. */
@ParameterizedClass
@CsvSource({"1, 200", "2, 200", "3, 5000", "4, 50000"})
class OutlierEjectionTest {
    private static final long SECOND = 1_000_000_000;
    private static final Reply ANSWER = new Reply.Answer(new byte[0]);

    private final OutlierEjection ejection = new OutlierEjection(0);
    private final List<OutlierEjection.Conduct> peers =
            List.of(new OutlierEjection.Conduct(), new OutlierEjection.Conduct());
    private final double[] failing = new double[2];
    private final boolean[] halved = new boolean[2];
    private final SplittableRandom random;
    private final int perSecond;
    private Cause cause = Cause.UNAVAILABLE;
    private long now;

    OutlierEjectionTest(long seed, int perSecond) {
        this.random = new SplittableRandom(seed);
        this.perSecond = perSecond;
    }

    @Test
    void aPeerWithHalfACpuIsLeftWithinTwoSecondsAndGetsItsCallsBack() {
        halved[0] = true;
        assertThat(shareKept(2)).isLessThan(0.7);
        assertThat(shareKept(60)).isLessThan(0.05);

        halved[0] = false;
        shareKept(32);
        assertThat(shareKept(10)).isOne();
    }

    @Test
    void aFewFailuresInAHundredDoNotLast() {
        failing[0] = 0.03;
        shareKept(3);

        assertThat(shareKept(60)).isLessThan(0.1);
    }

    @Test
    void troubleThatIsSharedMovesFewCalls() {
        halved[0] = true;
        halved[1] = true;

        assertThat(shareKept(120)).isGreaterThan(0.95);
    }

    @Test
    void aHiccupAnOutageAndAnOverloadMoveNone() {
        halved[0] = true;
        assertThat(shareKept(0.5)).isOne();
        halved[0] = false;
        assertThat(shareKept(2)).isOne();
        failing[0] = 1;
        assertThat(shareKept(10)).isOne();
        failing[0] = 0.2;
        cause = Cause.OVERLOADED;
        assertThat(shareKept(10)).isOne();
    }

    /** The part of the calls that goes to the preferred peer. */
    private double shareKept(double seconds) {
        int calls = (int) (seconds * perSecond);
        int kept = 0;
        for (int call = 0; call < calls; call++) {
            now += SECOND / perSecond;
            int peer = ejection.bans(peers.getFirst(), now) ? 1 : 0;
            long unread = halved[peer] ? Math.max(0, random.nextLong(-SECOND / 50, SECOND / 50)) : 0;
            Reply reply = random.nextDouble() < failing[peer] ? new Reply.Refused(cause) : ANSWER;
            ejection.record(peers.get(peer), reply, unread, now);
            kept += 1 - peer;
        }
        return (double) kept / calls;
    }
}
