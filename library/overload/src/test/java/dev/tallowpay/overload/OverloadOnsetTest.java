package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One gate that infers queueing, in front of a pool. See journal/overload-onset.md. */
class OverloadOnsetTest {
    /** The run is short, so the calls that were let in before the queue was noticed decide its p99. */
    @ParameterizedTest
    @CsvSource({"0,1", "0,2", "0,3", "10,1", "10,2", "10,3"})
    void twiceThePoolsCapacityIsCutBeforeItsQueueIsLong(int calmSeconds, long seed) {
        var rig = new Rig(InferredDelayLimit::new, seed);
        Traffic traffic = run(rig, 10, () -> rig.around(0.05), t -> t < calmSeconds ? 100 : 400, calmSeconds + 23);

        assertThat(traffic.p99Millis(calmSeconds, calmSeconds + 20)).isLessThan(200);
        assertThat(traffic.goodPerSecond(calmSeconds, calmSeconds + 20)).isGreaterThan(195);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void chanceQueuesAtEightyPercentAreNotCut(long seed) {
        var rig = new Rig(InferredDelayLimit::new, seed);
        Traffic traffic = run(rig, 10, () -> rig.around(0.05), t -> 160, 303);

        assertThat(traffic.goodShare(0, 300)).isGreaterThan(0.999);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void latenciesThatVaryWidelyAreNoQueue(long seed) {
        var rig = new Rig(InferredDelayLimit::new, seed);
        Traffic traffic = run(rig, 1000, () -> 0.05 * rig.random.nextExponential(), t -> 200, 303);

        assertThat(traffic.goodShare(5, 300)).isEqualTo(1);
    }

    private static Traffic run(Rig rig, int workers, DoubleSupplier service, DoubleUnaryOperator rate, int seconds) {
        Gate gate = Gate.ofUnknownSpeed(new InferredDelayLimit(Rig.TARGET, rig.time), rig.time, 32);
        Traffic traffic = rig.send(List.of(gate), new Backend(rig.time, workers, service), rate, Claim.ANONYMOUS);
        rig.time.runUntil(seconds);
        return traffic;
    }
}
