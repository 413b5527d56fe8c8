package dev.tallowpay.store.model;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.KeyStatus;
import dev.tallowpay.store.api.v4.Party;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** More seeds: {@code -Dshop.seeds=5000}. One of them again: {@code -Dshop.seeds=1 -Dshop.first=4711}. */
class ShopSimulationTest {
    private static final int SEEDS = Integer.getInteger("shop.seeds", 150);
    private static final int FIRST = Integer.getInteger("shop.first", 1);
    private static final int CUTS = 3;

    /** The planted bugs get these, whatever is asked for above. */
    private static final int SEEDS_FOR_A_BUG = 150;

    @Test
    void moneyStockAndHoldsStayRightUnderAnyMessagesAndClocks() {
        Set<String> seen = new HashSet<>();
        for (int seed = FIRST; seed < FIRST + SEEDS; seed++) {
            try {
                seen.addAll(runAndCheck(seed, ShopSimulation.Bug.NONE));
            } catch (AssertionError e) {
                throw new AssertionError("with -Dshop.seeds=1 -Dshop.first=" + seed, e);
            }
        }
        if (SEEDS >= SEEDS_FOR_A_BUG) {
            assertThat(seen)
                    .contains(
                            "CAPTURE",
                            "VOID",
                            "EXPIRY",
                            "REFUND",
                            "PAYOUT",
                            "TOP_UP",
                            "FUNDING",
                            "FEES",
                            "OFFER_EXPIRED")
                    .contains("OUT_OF_STOCK", "HOLD_ENDED", "INSUFFICIENT_FUNDS", "REFUND_EXCEEDS_PAYMENT")
                    .contains("RESERVATION_FENCED", "KEY_RESERVING", "KEY_REUSED", "KEY_CLOSED", "ORDER_NOT_SETTLED");
        }
    }

    @Test
    void aReleaseByTimerAloneOversells() {
        assertCaught(ShopSimulation.Bug.RELEASE_BY_TIMER, "oversold");
    }

    @Test
    void aCutThatHasAPaymentWithoutItsReservationOversells() {
        assertCaught(ShopSimulation.Bug.RESERVATION_WITHOUT_ITS_TIME, "oversold");
    }

    @Test
    void aCutThatHasAFundingWithoutItsReferralLosesItsKey() {
        assertCaught(ShopSimulation.Bug.FUNDING_WITHOUT_ITS_TIME, "referral");
    }

    @Test
    void oneRoundOfProgressMissesANoticeThatIsPassedOn() {
        assertCaught(ShopSimulation.Bug.ONE_ROUND_OF_PROGRESS, "complete_through");
    }

    private static void assertCaught(ShopSimulation.Bug bug, String harm) {
        assertThatThrownBy(() -> IntStream.rangeClosed(1, SEEDS_FOR_A_BUG).forEach(seed -> runAndCheck(seed, bug)))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(harm);
    }

    /** Returns what happened. */
    private static Set<String> runAndCheck(int seed, ShopSimulation.Bug bug) {
        ShopSimulation shop = new ShopSimulation(seed, bug);
        shop.run();
        List<ModelCluster> clusters = new ArrayList<>(List.of(shop.cluster));
        for (int cut = 1; cut <= CUTS; cut++) {
            clusters.add(shop.cluster.cutAt(shop.moments.get(shop.moments.size() * cut / (CUTS + 1))));
        }
        for (ModelCluster cluster : clusters) {
            cluster.windUp();
            new ShopAudit(cluster, shop.attempts).checkAll();
        }
        checkDecisions(shop);
        checkCompleteness(shop);
        ShopSimulation.PARTIES.forEach(party -> shop.cluster
                .entries(party)
                .forEach(entry -> shop.seen.add(entry.getKind().name())));
        return shop.seen;
    }

    /** Only the keys of cart edits may be forgotten. */
    private static void checkDecisions(ShopSimulation shop) {
        shop.decisions.forEach((write, decisions) -> {
            KeyStatus atLast = shop.cluster
                    .find(Requests.about(write.getOwner())
                            .setLookUpKey(write.getKey().getText()))
                    .getKey();
            for (Decision decision : decisions) {
                if (!requireNonNull(shop.attempts.get(decision.getRequestId())).hasAddToCart()) {
                    assertThat(atLast.getRequestId()).as("who decided a key").isEqualTo(decision.getRequestId());
                    assertThat(atLast.getState() == KeyStatus.State.APPLIED).isEqualTo(decision.hasApplied());
                }
            }
        });
    }

    private static void checkCompleteness(ShopSimulation shop) {
        Map<Party, List<Entry>> histories = new HashMap<>();
        for (ShopSimulation.Completeness told : shop.completeness) {
            assertThat(histories.computeIfAbsent(told.owner(), shop.cluster::entries).stream()
                            .skip(told.events())
                            .filter(entry -> entry.getTimeMs() < told.throughMs()))
                    .as("events that came after a later complete_through")
                    .isEmpty();
        }
    }
}
