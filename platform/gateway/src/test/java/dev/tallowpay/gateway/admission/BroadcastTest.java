package dev.tallowpay.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.Broadcast.Topic;
import dev.tallowpay.gateway.admission.GossipingFleet.Gateway;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the news of a large fleet costs, and how late and how completely it arrives when hubs fail. */
class BroadcastTest {
    private static final int FLEET = 40;

    /** After this long, the others would find a gateway unheard. */
    private static final Duration UNHEARD = Duration.ofMillis(600);

    /** The grid alone leaves gaps of a tick, and of two when a gateway dies. */
    private static final Duration TWO_TICKS = Duration.ofMillis(200);

    @ParameterizedTest
    @ValueSource(ints = {25, 40, 160, 320})
    void eachGatewaySendsUnderFiveMessagesATickAndHearsEveryReportOnceWithinIt(int gateways) {
        var fleet = GossipingFleet.settled(gateways);

        fleet.pass(Duration.ofSeconds(1));

        assertThat(fleet.messages).isLessThan(5L * 10 * gateways);
        assertThat(fleet.reportsHeard).isEqualTo(10L * gateways * (gateways - 1));
        assertThat(fleet.oldestReport).isLessThan(Duration.ofMillis(70));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1_000})
    void refusalsReachAllOnceAndSoon(int records) {
        var fleet = GossipingFleet.settled(FLEET);
        Broadcast origin = fleet.all.getLast().broadcast;

        origin.publish(Topic.REFUSALS, ByteBuffer.allocate(records * RefusalRecords.BYTES));
        origin.flush();
        fleet.pass(Broadcast.URGENT.plusMillis(4));

        assertThat(fleet.all.subList(0, FLEET - 1)).allMatch(gateway -> gateway.refusalsHeard == 1);
        assertThat(fleet.onGrid > 0).as("the hubs are spared large items").isEqualTo(records > 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void theLossOfAZoneCostsNoReportAndNeedsNoGrid(int zone) {
        var fleet = GossipingFleet.settled(FLEET);

        fleet.all.stream().filter(gateway -> gateway.zone() == zone).forEach(Gateway::kill);
        fleet.pass(Duration.ofSeconds(2));

        assertThat(fleet.longestSilence()).isLessThan(TWO_TICKS);
        assertThat(fleet.onGrid).isZero();
    }

    @Test
    void whenAnyTwoHubsFreezeTheGridTakesOverBeforeAnybodyIsUnheardAndEndsWhenTheyReturn() {
        List<Integer> hubs = GossipingFleet.settled(FLEET).hubs();
        for (int one : hubs) {
            for (int other : hubs.stream().filter(hub -> hub > one).toList()) {
                var fleet = GossipingFleet.settled(FLEET);
                fleet.pass(Duration.ofMillis(7L * (one + other)));
                List<Gateway> frozen = List.of(fleet.all.get(one), fleet.all.get(other));

                frozen.forEach(Gateway::freeze);
                fleet.pass(Duration.ofSeconds(1));
                // The grid has only two paths as well, so these two cut some of the others off from each other.
                assertThat(fleet.longestSilence((from, to) -> fleet.gridJoins(from, to)))
                        .as("hubs %d and %d", one, other)
                        .isLessThan(UNHEARD);

                frozen.forEach(Gateway::thaw);
                fleet.pass(Duration.ofSeconds(1));
                fleet.forget();
                fleet.pass(TWO_TICKS);
                assertThat(fleet.onGrid).isZero();
            }
        }
    }

    @Test
    void noOneGatewaysLossHidesAnother() {
        assertThat(longestSilenceAfterAnyLoss(26)).isLessThan(TWO_TICKS);
    }

    /** Expected to fail: see journal/idle-nodes.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void butWithoutHubsAShortLastRowHasOnlyOnePathToSome() {
        assertThat(longestSilenceAfterAnyLoss(10))
                .as("this known issue seems cured")
                .isGreaterThan(UNHEARD);
    }

    private static Duration longestSilenceAfterAnyLoss(int gateways) {
        return IntStream.range(0, gateways)
                .mapToObj(lost -> {
                    var fleet = GossipingFleet.settled(gateways);
                    fleet.all.get(lost).kill();
                    fleet.pass(Duration.ofSeconds(1));
                    return fleet.longestSilence();
                })
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    @Test
    void aGatewayThatCannotReachItsHubsIsStillHeard() {
        var fleet = GossipingFleet.settled(FLEET);
        List<Integer> hubs = fleet.hubs().subList(0, Hubs.PATHS);

        fleet.cut = (from, to) -> from == 9 && hubs.contains(to);
        fleet.pass(Duration.ofSeconds(2));

        assertThat(fleet.longestSilence((from, to) -> !hubs.contains(to))).isLessThan(UNHEARD);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, FLEET - 1})
    void aGatewayOfAnEarlierReleaseHearsAllAndIsHeard(int index) {
        var fleet = GossipingFleet.settled(FLEET);
        fleet.all.get(index).old = true;
        fleet.pass(UNHEARD);
        fleet.forget();

        fleet.pass(Duration.ofSeconds(20));
        assertThat(fleet.longestSilence()).isLessThan(TWO_TICKS);

        fleet.all.get(index).old = false;
        fleet.pass(Duration.ofSeconds(16));
        fleet.forget();
        fleet.pass(TWO_TICKS);
        assertThat(fleet.onGrid).isZero();
    }
}
