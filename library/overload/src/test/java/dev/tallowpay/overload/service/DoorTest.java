package dev.tallowpay.overload.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.CallDates;
import dev.tallowpay.overload.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DoorTest {
    private static final long MILLI = 1_000_000;

    private boolean dated;
    private long now = 1;
    private final Clock clock = () -> now;

    @Test
    void startsNoHandlerAfterTheDeadline() {
        var door = new Door(Position.INNER, clock);
        Request request = request(Map.of("Deadline-Ms", "100"));
        now += 100 * MILLI;

        assertThat(refused(door.enter(request, 0)).trouble()).isEqualTo(Trouble.EXPIRED);
    }

    @Test
    void theEdgeKeepsTimeForTheWayBackAndInventsNoDeadline() {
        var door = new Door(Position.EDGE, clock);

        assertThat(admitted(door, Map.of("Deadline-Ms", "1000")).errand().timeLeft())
                .contains(Duration.ofMillis(960));
        assertThat(admitted(door, Map.of()).errand().timeLeft()).isEmpty();
    }

    @Test
    void theEdgeRefusesNoFreshKeyAfterALongRest() {
        assertThat(refusedOfABurstAfter(40, true, true)).isZero();
    }

    /** Undated, the same calls could be the retries of a cut. */
    @Test
    void norAfterAShortOneIfTheCallsAreDated() {
        assertThat(refusedOfABurstAfter(15, true, true)).isGreaterThan(500);
        dated = true;
        assertThat(refusedOfABurstAfter(15, true, true)).isZero();
    }

    @Test
    void readsTheDateFromItsFieldOrElseFromTheKey() {
        long hourAgo = System.currentTimeMillis() - 3_600_000;
        String key = "\"" + CallDates.key(hourAgo) + "\"";
        var stated = Map.of("Idempotency-Key", key, "Began-Ms", Long.toString(hourAgo + 7_200_000));

        assertThat(request(Map.of("Idempotency-Key", key)).ageNanos() / 1e9).isBetween(3_500.0, 3_700.0);
        assertThat(request(stated).ageNanos() / 1e9).isBetween(-3_700.0, -3_500.0);
        assertThat(request(Map.of()).ageNanos()).isEqualTo(Arrival.UNDATED);
        assertThatThrownBy(() -> request(Map.of("Began-Ms", "now"))).hasMessageStartingWith("Began-Ms must be");
    }

    @Test
    void aRouteDatesNoCallThatTheApplicationHasDatedOrMayBeRetrying() throws UnansweredException {
        var route = new Route("ledger", clock);
        var marks = new HashMap<String, String>();
        route.leave(null).date(Map.of("Began-Ms", "5")::get, marks::put);
        route.leave(null).date(Map.of("Idempotency-Key", "k")::get, marks::put);
        assertThat(marks).isEmpty();

        route.leave(null).date(name -> null, marks::put);
        assertThat(marks).containsOnlyKeys("Began-Ms");
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 15, 40, 80, 119, 130})
    void callersWithoutKeysMayRestForAnyTime(int seconds) {
        assertThat(refusedOfABurstAfter(seconds, false, true)).isZero();
    }

    @Test
    void aPauseOfTheProcessIsNoRest() {
        assertThat(refusedOfABurstAfter(15, false, false)).isGreaterThan(500);
    }

    /** 1,000 calls a second stop for a while, and then 1,000 come four times as fast. */
    private int refusedOfABurstAfter(int seconds, boolean keyed, boolean awake) {
        var beats = new ArrayDeque<Runnable>();
        var door = new Door(Position.EDGE, new WakefulClock(clock, beats::add));
        long beatAt = now;
        int refused = 0;
        for (int i = 0; i < 11_000; i++) {
            long next = now + (i < 10_000 ? MILLI : i == 10_000 ? seconds * 1000L * MILLI : MILLI / 4);
            while (next - beatAt >= WakefulClock.BEAT_NANOS) {
                beatAt = awake ? beatAt + WakefulClock.BEAT_NANOS : next;
                now = beatAt;
                Optional.ofNullable(beats.poll()).ifPresent(Runnable::run);
            }
            now = next;
            Request call = request(keyed ? Map.of("Idempotency-Key", "k" + i) : Map.of());
            if (dated) {
                call = new Request(call.intention(), 0, 0, false, 0, null, now, Request.UNBOUNDED, MILLI);
            }
            if (door.enter(call, 0) instanceof Stay.Admitted admitted) {
                admitted.answered();
            } else {
                refused++;
            }
        }
        return refused;
    }

    @Test
    void holdsRetriesToTheShareAndBelievesNoStrangersProbe() {
        var door = new Door(Position.EDGE, clock);
        int retries = 0;
        for (int i = 0; i < 6000; i++) {
            now += MILLI;
            admitted(door, Map.of()).answered();
            if (door.enter(request(Map.of("Attempt", "2", "Stall-Probe", "1")), 0) instanceof Stay.Admitted retry) {
                retry.answered();
                retries++;
            }
        }

        assertThat(retries).isBetween(900, 1199);
    }

    @Test
    void knowsAnUnmarkedRetryByItsKeyButNeverConfusesRequestsWithoutOne() {
        var door = new Door(Position.EDGE, clock);
        Map<String, String> keyed = Map.of("Idempotency-Key", "k", "Authorization", "a");
        admitted(door, keyed).unanswered();
        admitted(door, Map.of()).unanswered();

        assertThat(admitted(door, keyed).errand().retry()).isTrue();
        assertThat(admitted(door, Map.of("Idempotency-Key", "k", "Authorization", "b"))
                        .errand()
                        .retry())
                .isFalse();
        assertThat(admitted(door, Map.of()).errand().retry()).isFalse();
    }

    @Test
    void onlyTheEdgeBooksAndOnlyOnceForACall() {
        Stay.Admitted atEdge = admitted(new Door(Position.EDGE, clock), Map.of());

        assertThat(atEdge.unanswered().ticket())
                .isNotNull()
                .isEqualTo(atEdge.unanswered().ticket());
        assertThat(admitted(new Door(Position.INNER, clock), Map.of())
                        .unanswered()
                        .ticket())
                .isNull();
    }

    @Test
    void aDoorThatOnlyObservesCountsWhatItWouldRefuseAndLetsItIn() {
        var counts = new HashMap<String, Integer>();
        var meters = new Meters() {
            @Override
            public Runnable counter(String name, Map<String, String> tags) {
                return () -> counts.merge(tags.getOrDefault("decision", ""), 1, Integer::sum);
            }

            @Override
            public void gauge(String name, Map<String, String> tags, DoubleSupplier value) {}
        };
        var door = new Door(Position.EDGE.observeOnly().withRetryShare(0.1), clock, meters, "");

        admitted(door, Map.of("Deadline-Ms", "0")).answered();
        for (int i = 0; i < 100; i++) {
            admitted(door, Map.of("Attempt", "2")).answered();
        }

        assertThat(counts).containsEntry("expired", 1);
        assertThat(counts.get("overloaded")).isGreaterThan(50);
        assertThat(admitted(door, Map.of()).unanswered()).isEqualTo(Desk.UNBOOKED);
    }

    @Test
    void dropsABacklog() {
        var door = new Door(Position.INNER, clock);

        long started = IntStream.range(0, 500)
                .filter(i -> door.enter(request(Map.of()), 400 * MILLI) instanceof Stay.Admitted)
                .count();

        assertThat(started).isEqualTo(16);
    }

    /** The handlers share one worker that takes 2 ms a call. After 2 s, callers offer twice what it can do. */
    @Test
    void findsAQueueInsideTheHandlerThatNothingReports() {
        var door = new Door(Position.INNER, clock);
        var waiting = new ArrayDeque<Stay.Admitted>();
        int served = 0;
        int longestQueue = 0;
        for (int millis = 0; millis < 20_000; millis++) {
            now += MILLI;
            boolean settled = millis >= 10_000;
            if (millis % 2 == 0 && !waiting.isEmpty()) {
                waiting.remove().answered();
                served += settled ? 1 : 0;
            }
            if ((millis >= 2000 || millis % 4 == 0) && door.enter(request(Map.of()), 0) instanceof Stay.Admitted stay) {
                waiting.add(stay);
            }
            longestQueue = Math.max(longestQueue, settled ? waiting.size() : 0);
        }

        assertThat(served).isGreaterThan(4900);
        assertThat(longestQueue).isLessThan(50);
    }

    @Test
    void aRouteRefusesInAStallAndReopensOnTheFirstAnswer() throws UnansweredException {
        var route = new Route("ledger", clock);
        for (int i = 0; i < 32; i++) {
            route.leave(null);
            now += 120 * MILLI / 32;
        }
        now += 80 * MILLI;
        Route.Trip probe = route.leave(null);
        var marks = new HashMap<String, String>();
        probe.mark(marks::put);

        assertThat(marks).containsOnlyKeys("Stall-Probe");
        assertThatThrownBy(() -> route.leave(null)).hasMessage("ledger was not called: it is stalled");
        probe.replied(null, name -> null);
        assertThat(route.leave(null)).isNotNull();
    }

    /** A handler that is refused one call cancels the others, so a probe alone would never be answered. */
    @Test
    void aRequestThatProbesARouteMayMakeAllItsCalls() throws UnansweredException {
        Route route = routeWhoseCallsHaveTimedOut();
        var door = new Door(Position.EDGE, clock);
        Errand probing = admitted(door, Map.of()).errand();
        Errand other = admitted(door, Map.of()).errand();

        route.leave(probing);
        Route.Trip sibling = route.leave(probing);
        assertThatThrownBy(() -> route.leave(other)).hasMessageContaining("stalled");

        sibling.replied(null, name -> null);
        route.leave(other);
    }

    @Test
    void aRouteKnowsNothingOfAStallAfterALull() throws UnansweredException {
        Route route = routeWhoseCallsHaveTimedOut();
        route.leave(null).failed();
        assertThatThrownBy(() -> route.leave(null)).hasMessageContaining("stalled");

        now += 20_000 * MILLI;

        for (int call = 0; call < 50; call++) {
            route.leave(null);
        }
    }

    private Route routeWhoseCallsHaveTimedOut() throws UnansweredException {
        var route = new Route("pricing", clock);
        for (int call = 0; call < 32; call++) {
            route.leave(null).failed();
            now += MILLI;
        }
        now += 90 * MILLI;
        route.leave(null).failed();
        now += 90 * MILLI;
        return route;
    }

    @Test
    void callsThatLeaveBeforeAnyAnswerCouldComeShutNoDoor() {
        var door = new Door(Position.INNER, clock);
        for (int call = 0; call < 100; call++) {
            Stay.Admitted usual = admitted(door, Map.of());
            now += 100 * MILLI;
            usual.answered();
        }

        for (int call = 0; call < 200; call++) {
            admitted(door, Map.of("Deadline-Ms", "80")).abandoned();
            now += 5 * MILLI;
        }

        assertThat(door.enter(request(Map.of()), 0)).isInstanceOf(Stay.Admitted.class);
    }

    /** Until its first slow answer, a service that has only slowed looks stalled. */
    @Test
    void aRouteTakesNoFewerThan32CallsForAStall() throws UnansweredException {
        var route = new Route("ledger", clock);
        var marks = new HashMap<String, String>();
        for (int i = 0; i < 32; i++) {
            route.leave(null).mark(marks::put);
            now += 60 * MILLI;
        }
        assertThat(marks).isEmpty();

        route.leave(null).mark(marks::put);
        assertThat(marks).containsOnlyKeys("Stall-Probe");
    }

    @Test
    void aServiceThatIsAlwaysSlowIsLearnedFromItsBursts() {
        var door = new Door(Position.INNER, clock);
        assertThat(refusedOfABurst(door, 1000)).isPositive();

        for (int burst = 0; burst < 5; burst++) {
            assertThat(refusedOfABurst(door, 1000)).isZero();
        }
    }

    @Test
    void aStallOfAQuickServiceTeachesNothing() {
        var door = new Door(Position.INNER, clock);
        for (int stalls = 0; stalls < 3; stalls++) {
            admitted(door, Map.of()).answered();

            assertThat(refusedOfABurst(door, 4000)).isGreaterThan(50);
        }
    }

    /** Offers 100 calls within 0.7 s, and waits until those that got in have taken their time. */
    private int refusedOfABurst(Door door, int latencyMillis) {
        var dueAt = new HashMap<Integer, Stay.Admitted>();
        int refused = 0;
        for (int millis = 0; millis < latencyMillis + 3000; millis++, now += MILLI) {
            Optional.ofNullable(dueAt.remove(millis)).ifPresent(Stay.Admitted::answered);
            if (millis < 700 && millis % 7 == 0) {
                if (door.enter(request(Map.of()), 0) instanceof Stay.Admitted stay) {
                    dueAt.put(millis + latencyMillis, stay);
                } else {
                    refused++;
                }
            }
        }
        return refused;
    }

    @Test
    void aGapWithoutCallsPassesForTheCallersOwnPauseOnlyOnce() throws UnansweredException {
        var route = new Route("ledger", clock);
        for (int i = 0; i < 32; i++) {
            route.leave(null);
        }
        var marks = new HashMap<String, String>();

        now += 200 * MILLI;
        route.leave(null).mark(marks::put);
        assertThat(marks).isEmpty();

        now += 200 * MILLI;
        route.leave(null).mark(marks::put);
        assertThat(marks).containsOnlyKeys("Stall-Probe");
        assertThatThrownBy(() -> route.leave(null)).hasMessage("ledger was not called: it is stalled");
    }

    @Test
    void aSilentPeersQueueIsInferredAndAReportingPeerIsBelieved() {
        assertThat(limitAsLatencyClimbs(true)).isGreaterThanOrEqualTo(1024);
        assertThat(limitAsLatencyClimbs(false)).isLessThan(200);
    }

    @Test
    void aStepInLatencyIsAQueueWhileTheLimitIsBeingReached() {
        var limit = new PeerLimit(clock);
        for (int i = 0; i < 2000; i++) {
            now += MILLI;
            limit.unreported(now);
            if (i == 999) {
                limit.reached();
            }
            limit.sample(now, 1, (i < 1000 ? 5 : 200) * MILLI, 0);
        }
        assertThat(limit.current()).isLessThan(200);
    }

    /** A thousand answers a second, whose latency climbs from 5 to 200 ms within two seconds, with no queueing reported. */
    private double limitAsLatencyClimbs(boolean reports) {
        var limit = new PeerLimit(clock);
        for (int i = 0; i < 3000; i++) {
            now += MILLI;
            if (!reports) {
                limit.unreported(now);
            }
            limit.sample(now, 1, 5 * MILLI + Math.max(0, i - 1000) * MILLI * 195 / 2000, 0);
        }
        return limit.current();
    }

    private Request request(Map<String, String> fields) {
        return Request.of(fields::get, now);
    }

    private Stay.Admitted admitted(Door door, Map<String, String> fields) {
        return (Stay.Admitted) door.enter(request(fields), 0);
    }

    private static Stay.Refused refused(Stay stay) {
        return (Stay.Refused) stay;
    }
}
