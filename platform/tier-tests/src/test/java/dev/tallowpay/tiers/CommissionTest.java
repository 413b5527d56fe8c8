package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Request;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.v4.Adjustment;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.requests.FlatCheckout;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The operator shares the shopper's shard. */
class CommissionTest extends Shop {
    private final String operator = world.subjectOn(0, "operator:o");

    CommissionTest() throws IOException {}

    @Test
    void theShopperPaysTheAdjustedTotalAndTheMerchantCannotWithdrawTheFee() {
        Request.Builder checkout = offered(buyTea("k", 3, 305), 50);
        var terms = checkout.getOfferedCheckoutBuilder().getTermsBuilder();
        terms.addAdjustmentsBuilder().setKind(Adjustment.Kind.TAX).setAmount(30);
        terms.addAdjustmentsBuilder().setKind(Adjustment.Kind.SHIPPING).setAmount(15);
        terms.addAdjustmentsBuilder().setKind(Adjustment.Kind.DISCOUNT).setAmount(40);
        String order = place(checkout);
        settle();

        assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT - 305);
        assertThat(decline(Calls.payout(merchant, "all", "operator:bank", 256)))
                .isEqualTo(Decline.Reason.INSUFFICIENT_FUNDS);
        assertThat(world.ask(Calls.payout(merchant, "own", "operator:bank", 255))
                        .hasPaidOut())
                .isTrue();
        assertThat(world.ask(Calls.order(merchant, order)).getOrder().getTerms())
                .isEqualTo(terms.build());
        assertThat(feesSoon()).isEqualTo(50);
    }

    /** The long way gives the same answers, so no other test would notice. */
    @Test
    void anOfferOfALimitedProductTakesTheStoresShortWay() {
        world.ask(Calls.limit(merchant, "limit", "cake", 100, 5));
        List<byte[]> checkouts = new ArrayList<>();
        world.onServed = (call, request) -> {
            if (request.getCommand().getWrite().hasCheckout()) {
                checkouts.add(call.body());
            }
        };
        place(offered(Calls.checkout(shopper, "k", merchant, "cake", 1, 100), 7));
        Request.Builder fromACart = Calls.checkout(shopper, "c", merchant, "cake", 1, 100);
        fromACart.getCheckoutBuilder().setClearBought(true);
        place(fromACart);

        assertThat(checkouts)
                .map(sent -> FlatCheckout.ofRequest(sent, 0, new FieldWriter()))
                .hasSize(2)
                .allMatch(flat -> flat != null && flat.reservation() != 0);
    }

    @Test
    void manyOrdersChangeTheOperatorsAccountOnce() {
        for (int i = 0; i < 30; i++) {
            place(offered(buyTea("k" + i, 1, 100), 7));
        }

        assertThat(feesSoon()).isEqualTo(210);
        assertThat(history(operator)).map(Entry::getKind).containsExactly(Entry.Kind.FEES);
    }

    @Test
    void anOfferThatHasPaidReplaysAfterItsExpiryAndAnotherIsDeclined() {
        Request.Builder paid = offered(buyTea("paid", 1, 100), 7);
        Request.Builder late = offered(buyTea("late", 1, 100), 7);
        String order = place(paid);
        world.time.pass(Duration.ofMinutes(1));

        assertThat(place(paid)).isEqualTo(order);
        assertThat(decline(late)).isEqualTo(Decline.Reason.OFFER_EXPIRED);
        assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT - 100);
    }

    @Test
    void sharesOfRefundsAddUpToTheFeeEvenIfTheOperatorHasSpentIt() {
        String order = place(offered(buyTea("k", 1, 100), 7));
        assertThat(feesSoon()).isEqualTo(7);
        world.ask(Calls.topUp(operator, "spent", "shopper:other", 7));

        for (int i = 0; i < 10; i++) {
            assertThat(world.ask(Calls.refund(merchant, "r" + i, order, 10)).hasRefunded())
                    .isTrue();
        }

        assertThat(feesSoon()).isEqualTo(-7);
        assertThat(world.balance(merchant)).isZero();
        assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT);
    }

    @Test
    void aPartialCaptureEarnsItsShareAndAVoidOrAnExpiryNothing() {
        Request.Builder room = Calls.setPrice(merchant, "room", "room", 500);
        room.getSetPriceBuilder().setHoldS(5);
        world.ask(room);
        String captured = place(offered(Calls.checkout(shopper, "c", merchant, "room", 2, 1_000), 99));
        String voided = place(offered(Calls.checkout(shopper, "v", merchant, "room", 1, 500), 99));
        place(offered(Calls.checkout(shopper, "e", merchant, "room", 1, 500), 99));
        settle();
        world.ask(Calls.capture(merchant, "c", captured, 700));
        world.ask(Calls.voidHold(merchant, "v", voided));
        world.ask(Calls.refund(merchant, "r", captured, 350));

        assertThat(feesSoon()).isEqualTo(69 - 34);
        assertThat(world.balance(merchant)).isEqualTo(350 - 35);
        assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT - 350);
        assertThat(world.ask(Calls.order(shopper, captured)).getOrder().getStatus())
                .extracting(OrderStatus::getFee, OrderStatus::getFeeRefunded)
                .containsExactly(69L, 34L);
    }

    @Test
    void noSaleOrRefundWaitsForTheOperatorsShard() {
        String neighbour = world.subjectOn(1, "shopper:n");
        world.shardOf(operator).freeze();
        String order = place(offered(Calls.checkout(neighbour, "k", merchant, "tea", 2, 200), 20));
        world.time.pass(Duration.ofSeconds(15));
        assertThat(world.ask(Calls.refund(merchant, "r", order, 50)).hasRefunded())
                .isTrue();
        world.shardOf(operator).thaw();

        assertThat(feesSoon()).isEqualTo(15);
    }

    private Request.Builder offered(Request.Builder checkout, long fee) {
        return Calls.offered(checkout, operator, fee, world.nowMs() + 30_000);
    }

    private long feesSoon() {
        world.time.pass(Duration.ofSeconds(15));
        return world.balance(operator);
    }
}
