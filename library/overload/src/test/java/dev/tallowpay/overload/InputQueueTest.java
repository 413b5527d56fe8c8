package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InputQueueTest {
    private static final long MILLI = 1_000_000;

    private final InputQueue input = new InputQueue();

    @Test
    void theBunchAfterAPauseIsNoStandingQueue() {
        input.isBehind(0, 0);

        assertThat(LongStream.range(0, 2000)).noneMatch(n -> input.isBehind(140 * MILLI, 140 * MILLI + n * 10_000));
    }

    @Test
    void aWaitThatLastsIsOneAndThenOnlyLateRequestsAreBehind() {
        assertThat(LongStream.range(0, 200).filter(millis -> input.isBehind(20 * MILLI, millis * MILLI)))
                .hasSizeBetween(100, 120);
        assertThat(input.isBehind(10 * MILLI, 200 * MILLI)).isFalse();
    }

    @Test
    void whileItStandsAHeavyCallerGetsOnlyItsFairPart() {
        var time = new Timeline();
        var gate = new Gate(new QueueDelayLimit(Rig.TARGET, time), time);
        var hog = new Claim(0x7a11_0000_0000_0001L, 0, 1, true);

        assertThat(LongStream.range(0, 500).filter(n -> gate.enter(hog, false) instanceof Gate.Permit))
                .hasSize(65);
        assertThat(gate.enter(new Claim(0x1234_5678_9abc_def1L, 0, 1, true), false))
                .isInstanceOf(Gate.Permit.class);
    }
}
