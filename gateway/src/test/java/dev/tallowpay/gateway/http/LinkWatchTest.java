package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.http.LinkWatch.Delivery;
import dev.tallowpay.rpc.Loop;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class LinkWatchTest {
    private static final long MILLI = 1_000_000;

    private final Queue<Runnable> timers = new ArrayDeque<>();
    private long now;
    private int pings;
    private Delivery delivery = Delivery.ACKNOWLEDGED;
    private final LinkWatch watch = new LinkWatch(new Timers(), () -> pings++, () -> delivery);

    private OptionalLong request() {
        now += MILLI;
        OptionalLong lastHeard = watch.onInput(now);
        watch.onRequest();
        return lastHeard;
    }

    private void pass(int periods) {
        for (int i = 0; i < periods; i++) {
            now += LinkWatch.PERIOD.toNanos();
            if (!timers.isEmpty()) {
                timers.remove().run();
            }
        }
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
    void aCallerWhoMerelyPausesCostsOnePing() {
        request();
        request();
        pass(16);

        assertThat(pings).isEqualTo(1);
        assertThat(timers).isEmpty();
        assertThat(request()).isEmpty();
    }

    @Test
    void aCallerWhoCallsNowAndThenCostsNothing() {
        for (int i = 0; i < 5; i++) {
            request();
            assertThat(timers).isEmpty();
            pass(2);
        }
    }

    private final class Timers implements Loop {
        @Override
        public long nanos() {
            return now;
        }

        @Override
        public void after(Duration delay, Runnable task) {
            timers.add(task);
        }

        @Override
        public void every(Duration period, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void atEndOfTurn(Runnable action) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long previousPoll() {
            throw new UnsupportedOperationException();
        }

        @Override
        public EventLoop netty() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void execute(Runnable task) {
            throw new UnsupportedOperationException();
        }
    }
}
