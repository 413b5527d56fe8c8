package dev.tallowpay.gateway.http;

import static dev.tallowpay.gateway.http.HeldBack.MAY_FILL_WINDOW_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeldBackTest {
    private static final long MILLI = 1_000_000;

    private int pings;
    private final HeldBack heldBack = new HeldBack(() -> pings++);

    @Test
    void littleInputOrAShortWaitHoldsNothingBack() {
        heldBack.read(MAY_FILL_WINDOW_BYTES - 1, 0, 100 * MILLI);
        heldBack.read(10 * MAY_FILL_WINDOW_BYTES, 100 * MILLI, 104 * MILLI);

        assertThat(pings).isZero();
        assertThat(heldBack.sentAfter(105 * MILLI)).isEqualTo(105 * MILLI);
    }

    @Test
    void whatComesBeforeTheReplyIsAsOldAsWhatFilledTheWindow() {
        heldBack.read(MAY_FILL_WINDOW_BYTES, 0, 100 * MILLI);
        heldBack.read(100, 101 * MILLI, 102 * MILLI);
        assertThat(heldBack.sentAfter(101 * MILLI)).isZero();

        heldBack.replied(103 * MILLI);
        assertThat(heldBack.sentAfter(102 * MILLI)).isEqualTo(102 * MILLI);
        assertThat(pings).isOne();
    }

    @Test
    void aWindowThatStaysFullIsFollowedFromPingToPing() {
        heldBack.read(MAY_FILL_WINDOW_BYTES, 0, 100 * MILLI);
        heldBack.read(MAY_FILL_WINDOW_BYTES, 130 * MILLI, 131 * MILLI);
        heldBack.replied(131 * MILLI);

        assertThat(heldBack.sentAfter(140 * MILLI)).isEqualTo(100 * MILLI);
        assertThat(pings).isEqualTo(2);
    }

    @Test
    void aCallerWhoNeverRepliesLosesLittleOfEachDeadline() {
        heldBack.read(MAY_FILL_WINDOW_BYTES, 0, 100 * MILLI);

        assertThat(heldBack.sentAfter(60_000 * MILLI)).isEqualTo(59_800 * MILLI);
    }
}
