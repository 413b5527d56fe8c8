package dev.tallowpay.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeadGatewaysTest {
    private final DeadGateways dead = new DeadGateways(4, new SplittableRandom(1));

    @Test
    void theLiveOnesShareADeadOnesRequestsUntilItIsTriedAgain() {
        dead.failed(0, 0);
        dead.failed(1, 0);

        assertThat(IntStream.range(0, 50).map(now -> dead.choose(0, now))).containsOnly(2, 3);
        assertThat(dead.choose(3, 50)).isEqualTo(3);
        assertThat(dead.choose(0, DeadGateways.PASSED_OVER_NANOS)).isZero();
    }

    @Test
    void whileAllAreDeadEachIsTriedUntilOneAnswers() {
        IntStream.range(0, 4).forEach(gateway -> dead.failed(gateway, 0));
        assertThat(dead.choose(1, 1)).isEqualTo(1);

        dead.answered(2);
        assertThat(dead.choose(1, 2)).isEqualTo(2);
    }
}
