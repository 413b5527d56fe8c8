package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StallGroupTest {
    private final Timeline time = new Timeline();
    private final StallGroup group = new StallGroup(time);
    private final List<Gate> gates = Stream.generate(() -> new Gate(new QueueDelayLimit(Rig.TARGET, time), time, group))
            .limit(40)
            .toList();

    @Test
    void sparsePathsCloseTogetherAndShareTheirProbes() {
        List<Gate.Permit> sent = callForASecond(call -> call % gates.size());

        assertThat(sent).filteredOn(permit -> !permit.probe()).hasSizeBetween(70, 80);
        assertThat(sent).filteredOn(Gate.Permit::probe).hasSizeBetween(15, 18);

        sent.get(sent.size() - 1).answered(0);
        time.runUntil(1.05);
        assertThat(gates).allMatch(gate -> gate.enter(Claim.ANONYMOUS, false) instanceof Gate.Permit);
    }

    @Test
    void aCrowdOnAFewStalledPathsClosesNoOther() {
        callForASecond(call -> call % 7);

        assertThat(gates.subList(0, 7)).allMatch(Gate::stalled);
        assertThat(gates.get(7).enter(Claim.ANONYMOUS, false))
                .isInstanceOfSatisfying(
                        Gate.Permit.class, permit -> assertThat(permit.probe()).isFalse());
    }

    /** Makes 500 calls, of which none is answered, and returns those that were let through. */
    private List<Gate.Permit> callForASecond(IntUnaryOperator path) {
        List<Gate.Permit> sent = new ArrayList<>();
        for (int call = 1; call <= 500; call++) {
            time.runUntil(call / 500.0);
            if (gates.get(path.applyAsInt(call)).enter(Claim.ANONYMOUS, false) instanceof Gate.Permit permit) {
                sent.add(permit);
            }
        }
        return sent;
    }
}
