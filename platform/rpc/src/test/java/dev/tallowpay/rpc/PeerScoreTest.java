package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerScoreTest {
    private static final long MILLI = 1_000_000;
    private static final Reply ANSWER = new Reply.Answer(new byte[0]);

    private final UsualLatency usual = new UsualLatency(0);
    private final PeerScore peer = new PeerScore(false, 0);
    private final PeerScore untried = new PeerScore(false, 0);
    private long now;

    @Test
    void aLongPathSendsNothingToAnUntriedNeighbour() {
        answerFor(20_000, 30);

        assertThat(PeerScore.spill(peer.cost(now), untried.cost(now))).isZero();
    }

    @Test
    void aPeerThatTurnsSlowIsLeftAndDoesNotBecomeTheMeasure() {
        answerFor(20_000, 30);

        answerFor(100, 90);
        assertThat(PeerScore.spill(peer.cost(now), untried.cost(now))).isEqualTo(1);
        answerFor(5_000, 90);
        assertThat(PeerScore.spill(peer.cost(now), untried.cost(now))).isEqualTo(1);
    }

    @Test
    void aPeerThatWasSlowInItsShiftIsAvoidedInItsNext() {
        var inShifts = new PeerScore(true, 0);
        for (int i = 0; i < 10; i++) {
            inShifts.record(ANSWER, 100 * MILLI, 0);
        }

        assertThat(PeerScore.spill(inShifts.cost(2 * Shifts.ROUND.toNanos()), untried.cost(2 * Shifts.ROUND.toNanos())))
                .isEqualTo(1);
    }

    @Test
    void lightTrafficLeavesAPeerThatFailsAndReturnsWhenItHeals() {
        assertThat(turnsTakenOf(60, new Reply.Refused(Cause.UNAVAILABLE))).isLessThanOrEqualTo(11);
        assertThat(turnsTakenOf(60, ANSWER)).isGreaterThanOrEqualTo(52);
    }

    /** One call a second. Each answer of the neighbour may be taken for the end of a shared outage. */
    private int turnsTakenOf(int calls, Reply reply) {
        int taken = 0;
        for (int i = 0; i < calls; i++) {
            now += 1_000 * MILLI;
            if (peer.cheap() || !peer.passesTurn(untried.cost(now), 0.5, now)) {
                peer.record(reply, 0, now);
                taken++;
            } else {
                peer.forgive();
            }
        }
        return taken;
    }

    private void answerFor(int millis, int latencyMillis) {
        for (int i = 0; i < millis; i += 5) {
            now += 5 * MILLI;
            peer.record(ANSWER, usual.excessOf(latencyMillis * MILLI, now), now);
        }
    }
}
