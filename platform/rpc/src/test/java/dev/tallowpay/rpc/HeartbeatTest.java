package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeartbeatTest {
    private static final long MILLIS = 1_000_000;

    private final Heartbeat heartbeat = new Heartbeat(0);

    @ParameterizedTest
    @ValueSource(longs = {1, 70})
    void aLinkLagsByWhatItTakesBeyondItsDistanceUntilItIsQuickAgain(long distance) {
        assertThat(lagMillisAfter(0, distance)).isZero();
        assertThat(lagMillisAfter(40, distance)).isZero();

        assertThat(lagMillisAfter(2, distance + 150)).isGreaterThan(60);
        assertThat(lagMillisAfter(1_000, distance + 150)).isBetween(149L, 150L);
        assertThat(lagMillisAfter(5, distance)).isLessThan(40);
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 10_000})
    void onePauseAddsLittleLagHoweverLongItIs(long pause) {
        lagMillisAfter(40, 1);

        assertThat(lagMillisAfter(1, pause)).isLessThanOrEqualTo(45);
    }

    private long lagMillisAfter(int pongs, long roundTripMillis) {
        IntStream.range(0, pongs).forEach(_ -> heartbeat.roundTrip(roundTripMillis * MILLIS));
        return heartbeat.lagNanos() / MILLIS;
    }
}
