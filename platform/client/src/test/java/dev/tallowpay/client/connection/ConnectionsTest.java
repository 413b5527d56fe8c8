package dev.tallowpay.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One device in simulated time. */
class ConnectionsTest implements Transport<ConnectionsTest.Fake> {
    private static final long SECOND = 1_000_000_000L;

    private record Task(long at, Runnable run) {}

    private final PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::at));
    private final Random random = new Random(1);
    private final List<Fake> dials = new ArrayList<>();
    private final Home home = new Home(gateways(), random, 0);
    private final Connections<Fake> device = new Connections<>(this, home);
    private long now;

    @Test
    void aFreezeOfTenSecondsCostsNoPingAndNoDial() {
        Fake own = connected().request();
        pass(11);
        own.answer();
        pass(60);

        assertThat(own.pings).isZero();
        assertThat(dials).containsExactly(own);
        assertThat(tasks).isEmpty();
    }

    @Test
    void aDeviceRestsOnlyWhileNothingIsGoingOn() {
        assertThat(device.rest()).isEqualTo(Connections.RESTLESS);
        Fake own = connected().request();
        assertThat(device.rest()).isEqualTo(Connections.RESTLESS);
        own.answer();
        assertThat(device.rest()).isNotEqualTo(Connections.RESTLESS);

        own.request().timeOut();
        assertThat(device.rest()).as("it must remember the silence").isEqualTo(Connections.RESTLESS);
    }

    @Test
    void aTimeoutSendsNothingAndKeepsTheConnection() {
        Fake own = connected().request();
        pass(2);
        own.timeOut();
        pass(60);
        assertThat(own.pings + own.cancels).isZero();

        assertThat(atHome().request()).isSameAs(own);
        assertThat(own.cancels).isEqualTo(1);
        pass(13);
        assertThat(dials).as("the idle time was no silence").containsExactly(own);
    }

    @Test
    void aGatewayThatRepliesToPingsIsKeptHoweverLongTheAnswerTakes() {
        Fake own = connected().request();
        for (int pings = 1; pings <= 3; pings++) {
            pass(13);
            assertThat(own.pings).isEqualTo(pings);
            own.heard();
        }

        assertThat(dials).containsExactly(own);
    }

    @Test
    void aSilentGatewayIsLeftOnlyOnceAnotherHasAnswered() {
        Fake own = connected().request();
        pass(20);
        assertThat(dials).hasSize(2);
        assertThat(own.closed).isFalse();
        assertThat(atHome()).isSameAs(own);

        dials.get(1).dialed(Dial.OPENED);
        pass(1);

        assertThat(own.closed).isTrue();
        assertThat(atHome()).isSameAs(dials.get(1));
        assertThat(home.gateway()).isNotEqualTo(own.gateway());
    }

    @Test
    void aGatewayThatWakesFirstKeepsItsDevice() {
        Fake own = connected().request();
        pass(20);
        own.answer();

        assertThat(dials.get(1).closed).isTrue();
        assertThat(atHome()).isSameAs(own);
    }

    @Test
    void aBusyCallerMovesWithinSecondsAndLeavesItsRequestsWaiting() {
        Fake own = connected();
        for (int i = 0; i < 8; i++) {
            own.request();
        }
        pass(3);
        dials.get(1).dialed(Dial.OPENED);
        pass(8);

        assertThat(atHome()).isSameAs(dials.get(1));
        assertThat(own.closed).isFalse();
    }

    @Test
    void dialsThatFailComeEverMoreRarely() {
        connected().request();
        for (int second = 0; second < 120; second++) {
            pass(1);
            dials.get(dials.size() - 1).dialed(Dial.REFUSED);
        }

        assertThat(dials).hasSize(1 + 7);
    }

    @Test
    void aHandshakeThatNobodyAnswersIsGivenUp() {
        List<Dial> ends = new ArrayList<>();
        atHome().whenDialed(ends::add);
        pass(90);

        assertThat(ends).containsExactly(Dial.TIMED_OUT);
        assertThat(dials).allMatch(dial -> dial.closed);
        assertThat(tasks).isEmpty();
    }

    @Test
    void aFirstAttemptBypassesAGatewayThatAloneIsSilentButThoseWhoJoinedItDoNot() {
        List<Dial> first = waitAtHome(true);
        List<Dial> retry = waitAtHome(false);
        pass(1);
        List<Dial> joined = waitAtHome(true);
        dials.get(0).close();
        dials.get(1).dialed(Dial.OPENED);
        pass(1);

        assertThat(first).containsExactly(Dial.BYPASSED);
        assertThat(List.of(retry, joined)).containsOnly(List.of(Dial.TIMED_OUT));
        assertThat(dials).hasSize(3).filteredOn(dial -> !dial.closed).containsExactly(atHome());
    }

    @Test
    void soItDoesAfterAHandshakeThatGotNoReply() {
        List<Dial> first = waitAtHome(true);
        pass(14);
        dials.get(1).dialed(Dial.OPENED);
        pass(2);

        assertThat(first).containsExactly(Dial.BYPASSED);
    }

    @Test
    void nobodyBypassesWhenACutHasJustHealed() {
        List<Dial> first = waitAtHome(true);
        dials.get(0).close();
        dials.get(1).dialed(Dial.OPENED);
        dials.get(2).dialed(Dial.OPENED);
        pass(1);

        assertThat(first).containsExactly(Dial.TIMED_OUT);
        assertThat(dials).filteredOn(dial -> !dial.closed).containsExactly(dials.get(1));
    }

    @Test
    void norWhileAllAreSilentWhichCostsNoFurtherDial() {
        List<Dial> first = waitAtHome(true);
        dials.get(0).close();
        pass(1);
        dials.get(1).dialed(Dial.OPENED);
        pass(1);

        assertThat(first).containsExactly(Dial.TIMED_OUT);
        assertThat(device.toAny(dials.get(0).gateway())).isSameAs(dials.get(1));
        assertThat(dials).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"0, 1000", "2, 2500", "10, 3000"})
    void aSlowLinkGetsLongerToReplyToAQuestion(int dialSeconds, long millis) {
        Fake own = atHome();
        pass(dialSeconds);
        own.dialed(Dial.OPENED);

        assertThat(own.replyWithinNanos()).isEqualTo(millis * 1_000_000);
    }

    @Test
    void aDeviceMovesOnceInFortyCallsAtMostAndNoCallWaitsForIt() {
        connected();
        for (int call = 0; call < 400; call++) {
            Fake used = device.to(device.start(0).gateway());
            assertThat(used.dialing()).isFalse();
            used.request().answer();
            dials.get(dials.size() - 1).dialed(Dial.OPENED);
            pass(25);
        }

        assertThat(dials).hasSizeBetween(2, 11).filteredOn(dial -> !dial.closed).hasSize(1);
    }

    @Test
    void newCallsLeaveASilentGatewayThatCannotBePingedThoughItsConnectionsComeAndGo() {
        int first = home.gateway();
        for (int second = 0; second < 14; second += 2) {
            assertThat(device.start(0).gateway()).isEqualTo(first);
            Fake own = connected().request();
            own.onlyAnAnswerTells();
            pass(2);
            own.close();
        }

        assertThat(device.start(0).gateway()).isNotEqualTo(first);
        assertThat(device.toAny(first).gateway()).as("if the others refuse").isEqualTo(first);
    }

    @Test
    void anyAnswerKeepsTheDeviceAtAGatewayThatCannotBePinged() {
        Fake own = connected().request();
        own.onlyAnAnswerTells();
        pass(5);
        own.answer();
        pass(20);

        assertThat(device.start(0).gateway()).isEqualTo(own.gateway());
    }

    private List<Dial> waitAtHome(boolean firstAttempt) {
        List<Dial> ends = new ArrayList<>();
        atHome().whenDialed(firstAttempt, ends::add);
        return ends;
    }

    private Fake atHome() {
        return device.to(home.gateway());
    }

    private Fake connected() {
        Fake own = atHome();
        own.dialed(Dial.OPENED);
        return own;
    }

    private void pass(int seconds) {
        long until = now + seconds * SECOND;
        while (!tasks.isEmpty() && tasks.element().at() <= until) {
            Task task = tasks.remove();
            now = task.at();
            task.run().run();
        }
        now = until;
    }

    @Override
    public int gateways() {
        return 4;
    }

    @Override
    public Fake dial(int gateway) {
        var fake = new Fake(gateway);
        dials.add(fake);
        return fake;
    }

    @Override
    public void after(long nanos, Runnable task) {
        tasks.add(new Task(now + nanos, task));
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public long nanos() {
        return now;
    }

    static final class Fake extends Connection {
        int requests;
        int pings;
        int cancels;
        boolean closed;

        Fake(int gateway) {
            super(gateway);
        }

        Fake request() {
            sent();
            requests++;
            return this;
        }

        void answer() {
            heard();
            requests--;
        }

        void timeOut() {
            requests--;
            sendLater(() -> cancels++);
        }

        @Override
        protected int capacity() {
            return 100;
        }

        @Override
        protected int underWay() {
            return requests;
        }

        @Override
        protected boolean ping() {
            pings++;
            return true;
        }

        @Override
        protected void closeWhenIdle() {
            if (requests == 0) {
                close();
            }
        }

        @Override
        protected void close() {
            closed = true;
            dialed(Dial.TIMED_OUT);
            ended();
        }
    }
}
