package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.http.LinkWatch.Delivery;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkWatchTest {
    private static final long MILLI = 1_000_000;

    private final VirtualTime time = new VirtualTime();
    private int pings;
    private int foundAlive;
    private boolean shared = true;
    private Delivery delivery = Delivery.ACKNOWLEDGED;
    private final LinkWatch watch = new LinkWatch(
            time, new VirtualLoop(time)::after, () -> pings++, () -> delivery, _ -> foundAlive++, () -> shared);

    private OptionalLong request() {
        time.pass(Duration.ofMillis(1));
        OptionalLong lastHeard = watch.onInput(time.nanos());
        watch.onRequest();
        return lastHeard;
    }

    private void requests(int count) {
        IntStream.range(0, count).forEach(_ -> request());
    }

    private void callInPairs(Duration apart) {
        shared = false;
        for (int i = 0; i < 50; i++) {
            time.pass(apart);
            requests(2);
        }
    }

    private void cutFor(int periods) {
        delivery = Delivery.RETRANSMITTING;
        pass(periods);
    }

    private void pass(int periods) {
        time.pass(LinkWatch.PERIOD.multipliedBy(periods));
    }

    @Test
    void inputAfterACutIsAsOldAsTheCut() {
        requests(2);
        delivery = Delivery.IN_FLIGHT;
        pass(3);
        cutFor(13);

        assertThat(request()).hasValue(2 * MILLI);
        assertThat(request()).isEmpty();
    }

    @Test
    void aPingThatCannotLeaveTheMachineShowsACutToo() {
        requests(2);
        delivery = Delivery.of(0, 0, 1);
        pass(16);

        assertThat(request()).isPresent();
    }

    @Test
    void onlyAnAcknowledgedPingShowsThatAQuietLinkIsAlive() {
        requests(2);
        delivery = Delivery.IN_FLIGHT;
        pass(4);
        assertThat(foundAlive).isZero();

        delivery = Delivery.ACKNOWLEDGED;
        pass(1);
        assertThat(foundAlive).isOne();
    }

    @Test
    void aBusyCallersPauseIsToldFromACutWithinATenthOfASecond() {
        requests(400);
        assertThat(pings).isZero();

        time.pass(Duration.ofMillis(100));

        assertThat(foundAlive).isOne();
    }

    @Test
    void aCallerWhoMerelyPausesCostsOnePing() {
        requests(2);
        pass(16);

        assertThat(pings).isEqualTo(1);
        assertThat(time.idle()).isTrue();
        assertThat(request()).isEmpty();
    }

    @Test
    void aCutIsSeenOnAConnectionThatWasBusyAndHasBeenIdleForAWhile() {
        requests(100);
        pass(8);
        cutFor(16);

        assertThat(request()).isPresent();
    }

    @Test
    void theBusiestConnectionIsLeftAloneAfterTenSeconds() {
        requests(5_000);
        pass(44);

        assertThat(pings).isEqualTo(40);
        assertThat(time.idle()).isTrue();
    }

    @Test
    void aDeviceWhoseLinkDropsAfterAFewCallsIsNotHeldToThatTime() {
        shared = false;
        requests(20);
        cutFor(40);

        assertThat(pings).isZero();
        assertThat(request()).isEmpty();
    }

    @Test
    void oneCallerWhoKeepsAConnectionBusyIs() {
        shared = false;
        requests(100);
        cutFor(40);

        assertThat(request()).isPresent();
    }

    @Test
    void soIsOneWhoKeepsCallingWithShortBreaks() {
        callInPairs(Duration.ofMillis(600));
        cutFor(40);

        assertThat(request()).isPresent();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7})
    void aServersLightConnectionIsWatchedThroughItsGaps(int periodsBeforeTheCut) {
        callAsALightServer();
        pass(periodsBeforeTheCut);
        cutFor(24);

        assertThat(request()).isPresent();
    }

    /** Or it would excuse the silence of all callers on another link. */
    @Test
    void thatWatchVouchesForNobodyAndEndsWithARest() {
        callAsALightServer();
        pass(12);

        assertThat(pings).isPositive();
        assertThat(foundAlive).isZero();
        assertThat(time.idle()).isTrue();
    }

    @Test
    void aDeviceThatPollsAndRenewsItsTokenIsNoServer() {
        for (int i = 0; i < 200; i++) {
            shared = i % 50 == 0;
            pass(4);
            request();
        }

        assertThat(pings).isZero();
    }

    /** Only every other request has a new token, as when each shopper reads and then pays. */
    private void callAsALightServer() {
        for (int i = 0; i < 50; i++) {
            pass(3);
            shared = i % 2 == 0;
            request();
        }
    }

    /** Expected to fail: see journal/bugs/load-cut-in-a-gap-starts-late.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aCutThatBeginsInAGapOfOneCallersLightConnectionStillGoesUnseen() {
        callInPairs(Duration.ofMillis(600));
        pass(2);
        cutFor(24);

        assertThat(request()).as("this known issue seems cured").isEmpty();
    }

    @Test
    void callsWithRestsBetweenThemDoNotAddUp() {
        callInPairs(Duration.ofSeconds(3));
        pass(40);

        assertThat(pings).isZero();
    }

    @Test
    void aCallerWhoCallsNowAndThenCostsNothing() {
        for (int i = 0; i < 5; i++) {
            request();
            assertThat(time.idle()).isTrue();
            pass(2);
        }
    }
}
