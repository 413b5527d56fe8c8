package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GateTest {
    private final Timeline time = new Timeline();
    private final Gate gate = new Gate(new QueueDelayLimit(Rig.TARGET, time), time);

    @Test
    void turnsAwayWithoutAClaimOnlyWhatEnteringWouldRefuse() {
        for (int i = 0; i < gate.limit(); i++) {
            assertThat(gate.turnAway()).isNull();
            gate.enter(Claim.ANONYMOUS, false);
        }
        assertThat(gate.turnAway()).isEqualTo(Admission.Refusal.OVERLOADED);

        int probes = 0;
        for (int millis = 1; millis <= 400; millis++) {
            time.runUntil(millis / 1e3);
            if (gate.turnAway() == null) {
                assertThat(gate.enter(Claim.ANONYMOUS, false)).isInstanceOf(Gate.Permit.class);
                probes++;
            }
        }
        assertThat(gate.stalled()).isTrue();
        assertThat(probes).isBetween(4, 6);
    }

    @Test
    void eightUnansweredCallsAreAStall() {
        for (int call = 0; call <= 8; call++) {
            time.runUntil(0.06 * call);
            enter(1);
            assertThat(gate.stalled()).isEqualTo(call == 8);
        }
    }

    @Test
    void callsThatDieOfTheirOwnShortDeadlinesAreNoStallAndNoQueue() {
        double limit = gate.limit();
        for (int call = 1; call <= 500; call++) {
            var hurried = (Gate.Permit) gate.enter(Claim.ANONYMOUS, false, Deadline.after(Duration.ofMillis(8), time));
            time.runUntil(0.008 * call);
            hurried.failed();
        }

        assertThat(enter(5)).hasOnlyElementsOfType(Gate.Permit.class);
        assertThat(gate.limit()).isEqualTo(limit);
    }

    @Test
    void itsOwnPauseIsNoStall() {
        enter(20);
        time.runUntil(1);
        assertThat(enter(100)).hasOnlyElementsOfType(Gate.Permit.class);
    }

    @Test
    void aCrowdAtAStalledGateGetsOneProbeAndItsAnswerLetsAllIn() {
        for (int millis = 1; millis <= 200; millis++) {
            time.runUntil(millis / 1e3);
            enter(1);
        }
        time.runUntil(1);
        List<Admission> crowd = enter(100);
        assertThat(crowd.subList(1, 100)).containsOnly(Admission.Refusal.STALLED);

        ((Gate.Permit) crowd.get(0)).answered(0);
        assertThat(enter(100)).hasOnlyElementsOfType(Gate.Permit.class);
    }

    private List<Admission> enter(int calls) {
        return IntStream.range(0, calls)
                .mapToObj(call -> gate.enter(Claim.ANONYMOUS, false))
                .toList();
    }
}
