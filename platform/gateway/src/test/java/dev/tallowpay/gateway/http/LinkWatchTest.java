package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.http.LinkWatch.Delivery;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

    private void pass(int periods) {
        time.pass(LinkWatch.PERIOD.multipliedBy(periods));
    }

    @Test
    void inputAfterACutIsAsOldAsTheCut() {
        request();
        request();
        delivery = Delivery.IN_FLIGHT;
        pass(3);
        delivery = Delivery.RETRANSMITTING;
        pass(13);

        assertThat(request()).hasValue(2 * MILLI);
        assertThat(request()).isEmpty();
    }

    @Test
    void aPingThatCannotLeaveTheMachineShowsACutToo() {
        request();
        request();
        delivery = Delivery.of(0, 0, 1);
        pass(16);

        assertThat(request()).isPresent();
    }

    @Test
    void onlyAnAcknowledgedPingShowsThatAQuietLinkIsAlive() {
        request();
        request();
        delivery = Delivery.IN_FLIGHT;
        pass(4);
        assertThat(foundAlive).isZero();

        delivery = Delivery.ACKNOWLEDGED;
        pass(1);
        assertThat(foundAlive).isOne();
    }

    @Test
    void aBusyCallersPauseIsToldFromACutWithinATenthOfASecond() {
        IntStream.range(0, 400).forEach(_ -> request());
        assertThat(pings).isZero();

        time.pass(Duration.ofMillis(100));

        assertThat(foundAlive).isOne();
    }

    @Test
    void aCallerWhoMerelyPausesCostsOnePing() {
        request();
        request();
        pass(16);

        assertThat(pings).isEqualTo(1);
        assertThat(time.idle()).isTrue();
        assertThat(request()).isEmpty();
    }

    @Test
    void aCutIsSeenOnAConnectionThatWasBusyAndHasBeenIdleForAWhile() {
        IntStream.range(0, 100).forEach(_ -> request());
        pass(8);
        delivery = Delivery.RETRANSMITTING;
        pass(16);

        assertThat(request()).isPresent();
    }

    @Test
    void theBusiestConnectionIsLeftAloneAfterTenSeconds() {
        IntStream.range(0, 5_000).forEach(_ -> request());
        pass(44);

        assertThat(pings).isEqualTo(40);
        assertThat(time.idle()).isTrue();
    }

    @Test
    void aDeviceWhoseLinkDropsAfterAFewCallsIsNotHeldToThatTime() {
        shared = false;
        IntStream.range(0, 20).forEach(_ -> request());
        delivery = Delivery.RETRANSMITTING;
        pass(40);

        assertThat(pings).isZero();
        assertThat(request()).isEmpty();
    }

    @Test
    void oneCallerWhoKeepsAConnectionBusyIs() {
        shared = false;
        IntStream.range(0, 100).forEach(_ -> request());
        delivery = Delivery.RETRANSMITTING;
        pass(40);

        assertThat(request()).isPresent();
    }

    @Test
    void soIsOneWhoKeepsCallingWithShortBreaks() {
        callInPairs(Duration.ofMillis(600));
        delivery = Delivery.RETRANSMITTING;
        pass(40);

        assertThat(request()).isPresent();
    }

    @Test
    void callsWithRestsBetweenThemDoNotAddUp() {
        callInPairs(Duration.ofSeconds(3));
        pass(40);

        assertThat(pings).isZero();
    }

    private void callInPairs(Duration apart) {
        shared = false;
        for (int i = 0; i < 50; i++) {
            time.pass(apart);
            request();
            request();
        }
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
