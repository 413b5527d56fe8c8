package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SharedOutageTest {
    private static final long MILLI = 1_000_000;

    private final SharedOutage outage = new SharedOutage(0);

    @Test
    void aStallOfEveryPeerThatWasTriedIsExcusedOnce() {
        outage.sent(0, 10 * MILLI);
        outage.sent(1, 150 * MILLI);

        assertThat(outage.endsAt(4_000 * MILLI)).isTrue();
        assertThat(outage.endsAt(4_001 * MILLI)).isFalse();
        assertThat(outage.caught(150 * MILLI)).isTrue();
        assertThat(outage.caught(4_001 * MILLI)).isFalse();
    }

    @Test
    void oneSlowPeerIsNot() {
        outage.sent(0, 10 * MILLI);
        outage.sent(0, 150 * MILLI);

        assertThat(outage.endsAt(4_000 * MILLI)).isFalse();
        assertThat(outage.caught(10 * MILLI)).isFalse();
    }

    @Test
    void norIsAPeerWhoseNeighbourAnswered() {
        outage.sent(0, 10 * MILLI);
        outage.sent(1, 150 * MILLI);

        assertThat(outage.endsAt(160 * MILLI)).isFalse();
        assertThat(outage.endsAt(4_000 * MILLI)).isFalse();
    }
}
