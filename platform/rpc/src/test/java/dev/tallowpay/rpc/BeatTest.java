package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BeatTest {
    private static final long MILLI = 1_000_000;
    private static final Duration LENGTH = Duration.ofMillis(10);

    private final Beat ofStore = new Beat(LENGTH, Tier.STORE);

    @Test
    void gatewaysTurnTogetherAndTheStoreOnceTheirCallsHaveCome() {
        Beat ofGateway = new Beat(LENGTH, Tier.GATEWAY);

        assertThat(ofGateway.nextAfter(30 * MILLI)).isEqualTo(40 * MILLI).isEqualTo(ofGateway.nextAfter(39 * MILLI));
        assertThat(ofGateway.nextAfter(-MILLI)).isZero();
        assertThat(ofStore.nextAfter(40 * MILLI)).isBetween(44 * MILLI, 45 * MILLI);
    }

    @Test
    void onlyACrowdKeepsItAndNotForLong() {
        ofStore.count(7, 0);
        assertThat(ofStore.isKept(0)).isFalse();

        ofStore.count(8, 0);
        ofStore.count(1, 50 * MILLI);
        assertThat(ofStore.isKept(99 * MILLI)).isTrue();
        assertThat(ofStore.isKept(100 * MILLI)).isFalse();
    }

    @Test
    void aClusterWithoutOneNeverWaits() {
        Beat none = Beat.none();
        none.count(1_000, 0);
        none.awaitNextAfter(0);

        assertThat(none.isKept(0)).isFalse();
        assertThat(none.takeNanosToWait(0)).isZero();
    }

    @Test
    void aWaitHoldsForOneTurnAndNeverForALaterBeat() {
        ofStore.count(100, 5 * MILLI);
        ofStore.awaitNextAfter(5 * MILLI);
        assertThat(ofStore.takeNanosToWait(8 * MILLI)).isEqualTo(ofStore.nextAfter(8 * MILLI) - 8 * MILLI);
        assertThat(ofStore.takeNanosToWait(8 * MILLI)).isZero();

        ofStore.awaitNextAfter(5 * MILLI);
        assertThat(ofStore.takeNanosToWait(15 * MILLI)).isNegative();
    }
}
