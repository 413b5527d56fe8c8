package dev.tallowpay.tiers;

import static dev.tallowpay.store.api.v4.Rejection.Reason.COLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.Events;
import dev.tallowpay.domain.KeyState;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.OrderIds;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Decline;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class PaymentsTest extends Shop {
    PaymentsTest() throws IOException {}

    @Test
    void aReplayGetsTheFirstResultAfterThePriceHasChanged() {
        Response first = world.ask(buyTea("k", 2, 200));
        world.ask(Calls.setPrice(merchant, "dearer", "tea", 150));
        settle();

        assertThat(first.getReceipt().getTotal()).isEqualTo(200);
        assertThat(world.ask(buyTea("k", 2, 200)))
                .isEqualTo(first.toBuilder().setReplayed(true).build());
        assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT - 200);
        assertThat(world.balance(merchant)).isEqualTo(200);
    }

    @Test
    void anotherBodyUnderAUsedKeyIsAMismatchEvenIfItsProductIsUnknown() {
        world.ask(buyTea("k", 2, 200));

        assertThat(rejection(buyTea("k", 1, 100))).isEqualTo(Rejection.Reason.KEY_REUSED);
        assertThat(rejection(Calls.checkout(shopper, "k", merchant, "none", 1, 1)))
                .isEqualTo(Rejection.Reason.KEY_REUSED);
        assertThat(rejection(Calls.addToCart(shopper, "k", merchant, "tea", 1))).isEqualTo(Rejection.Reason.KEY_REUSED);
    }

    @Test
    void anUnknownProductLeavesTheKeyOpenAndIsUsableAsSoonAsItIsSet() {
        Request.Builder buy = Calls.checkout(shopper, "k", merchant, "jam", 1, 7);
        assertThat(rejection(buy)).isEqualTo(Rejection.Reason.UNKNOWN_PRODUCT);
        assertThat(world.ask(Calls.lookUp(shopper, "k")).getKeyState()).isEqualTo(KeyState.KEY_STATE_OPEN);

        world.ask(Calls.setPrice(merchant, "jam", "jam", 7));

        assertThat(world.ask(buy).getReceipt().getTotal()).isEqualTo(7);
    }

    @Test
    void aDeclineIsFinalEvenOnceItsCauseIsGone() {
        Response poor = world.ask(buyTea("poor", 101, 10_100));
        Response differs = world.ask(buyTea("differs", 1, 90));
        world.ask(Calls.topUp("operator:o", "t", shopper, 1_000_000));
        world.ask(Calls.setPrice(merchant, "cheaper", "tea", 90));
        settle();

        assertThat(poor.getDecline().getReason()).isEqualTo(Decline.Reason.INSUFFICIENT_FUNDS);
        assertThat(differs.getDecline().getReason()).isEqualTo(Decline.Reason.TOTAL_DIFFERS);
        assertThat(differs.getDecline().getTotal()).isEqualTo(100);
        assertThat(world.ask(buyTea("poor", 101, 10_100)).getDecline()).isEqualTo(poor.getDecline());
        assertThat(world.ask(buyTea("differs", 1, 90)).getDecline()).isEqualTo(differs.getDecline());
        assertThat(world.balance(merchant)).isZero();
    }

    @Test
    void theLastUnitCanBeSpent() {
        assertThat(world.ask(buyTea("all", 100, World.OPENING_CREDIT)).hasReceipt())
                .isTrue();
        assertThat(world.balance(shopper)).isZero();
    }

    @Test
    void closingSettlesOnlyAnUnusedKeyOfTheCaller() {
        Response paid = world.ask(buyTea("used", 1, 100));
        world.ask(Calls.close("shopper:somebody-else", "mine"));

        Response used = world.ask(Calls.close(shopper, "used"));
        assertThat(used.getKeyState()).isEqualTo(KeyState.KEY_STATE_APPLIED);
        assertThat(used.getRequestId()).isEqualTo(paid.getRequestId());
        assertThat(world.ask(Calls.close(shopper, "unused")).getKeyState()).isEqualTo(KeyState.KEY_STATE_NOT_APPLIED);
        assertThat(decline(buyTea("unused", 1, 100))).isEqualTo(Decline.Reason.KEY_CLOSED);
        assertThat(world.ask(buyTea("mine", 1, 100)).hasReceipt()).isTrue();
    }

    @Test
    void refundsAddUpToNoMoreThanWasPaid() {
        String order = world.ask(buyTea("k", 3, 300)).getReceipt().getOrderId();
        world.ask(buyTea("other", 5, 500));
        settle();

        assertThat(world.ask(Calls.refund(merchant, "a", order, 200)).hasRefunded())
                .isTrue();
        assertThat(decline(Calls.refund(merchant, "b", order, 101))).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(world.ask(Calls.refund(merchant, "c", order, 100)).hasRefunded())
                .isTrue();
        assertThat(decline(Calls.refund(merchant, "d", order, 1))).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(world.ask(Calls.refund(merchant, "a", order, 200)).getReplayed())
                .isTrue();
        settle();
        assertThat(world.balance(merchant)).isEqualTo(500);
        assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT - 500);
    }

    @Test
    void aRefundThatOvertakesItsOrderKeepsItsKey() {
        Request.Builder refund = Calls.refund(
                merchant, "r", world.ask(buyTea("k", 1, 100)).getReceipt().getOrderId(), 100);

        assertThat(rejection(refund)).isEqualTo(Rejection.Reason.ORDER_NOT_SETTLED);
        settle();
        assertThat(world.ask(refund).hasRefunded()).isTrue();
    }

    /** A refusal would make the gateway take the shard for overloaded, and hold back checkouts. */
    @Test
    void aRefundThatTheDiskHasNoRoomForIsAnsweredWithARejection() {
        Request.Builder refund = Calls.refund(
                merchant, "r", world.ask(buyTea("k", 1, 100)).getReceipt().getOrderId(), 100);
        settle();
        Host shard = world.shardOf(merchant);
        Service healthy = Objects.requireNonNull(shard.handler);
        Answer.Builder cold = Answer.newBuilder();
        cold.getRejectionBuilder().setReason(COLD);
        shard.handler = (call, done) -> {
            if (call.context().flow() == Flow.PAYMENT) {
                done.accept(Reply.Answer.of(cold.build()));
            } else {
                healthy.call(call, done);
            }
        };

        assertThat(rejection(refund)).isEqualTo(Rejection.Reason.ARCHIVE_UNAVAILABLE);
        shard.handler = healthy;
        assertThat(world.ask(refund).hasRefunded()).isTrue();
    }

    @Test
    void anOrderIdServesNoOtherMerchantAndNoOtherShopper() {
        String order = world.ask(buyTea("k", 1, 100)).getReceipt().getOrderId();
        settle();

        assertThat(rejection(Calls.refund("merchant:other", "r", order, 1))).isEqualTo(Rejection.Reason.UNKNOWN_ORDER);
        assertThat(rejection(Calls.refund(merchant, "r", order + "x", 1))).isEqualTo(Rejection.Reason.UNKNOWN_ORDER);
        assertThat(rejection(Calls.refund(merchant, "r", "x", 1))).isEqualTo(Rejection.Reason.UNKNOWN_ORDER);
    }

    @Test
    void theLongestNamesWork() {
        String buyer = "shopper:" + "é".repeat(Limits.MAX_ID_BYTES / 2);
        String seller = "merchant:" + "m".repeat(Limits.MAX_ID_BYTES);
        String sku = "s".repeat(Limits.MAX_SKU_BYTES);
        String key = "k".repeat(Limits.MAX_KEY_BYTES);
        world.ask(Calls.setPrice(seller, "p", sku, 5));
        String order = world.ask(Calls.checkout(buyer, key, seller, sku, 1, 5))
                .getReceipt()
                .getOrderId();
        settle();

        assertThat(world.ask(Calls.refund(seller, key, order, 5)).hasRefunded()).isTrue();
    }

    @Test
    void anOperatorCanIssueOnlySoMuch() {
        for (int i = 0; i < 1000; i++) {
            assertThat(world.ask(Calls.topUp("operator:o", "t" + i, shopper, Limits.MAX_AMOUNT))
                            .hasToppedUp())
                    .isTrue();
        }
        settle();

        assertThat(decline(Calls.topUp("operator:o", "one-more", shopper, 1)))
                .isEqualTo(Decline.Reason.ISSUE_LIMIT_REACHED);
        assertThat(world.balance(shopper) + world.balance("operator:o")).isEqualTo(World.OPENING_CREDIT);
    }

    @Test
    void theDearestBasketIsRejectedAndDoesNotWrap() {
        world.ask(Calls.setPrice(merchant, "p", "gold", Limits.MAX_AMOUNT));
        Request.Builder buy = Calls.checkout(shopper, "k", merchant, "gold", Limits.MAX_QUANTITY, 1);
        Basket.Builder basket = buy.getCheckoutBuilder().getBasketBuilder();
        basket.addAllItems(Collections.nCopies(Limits.MAX_LINES - 1, basket.getItems(0)));

        assertThat(rejection(buy)).isEqualTo(Rejection.Reason.TOTAL_TOO_LARGE);
        assertThat(rejection(Calls.quote(merchant, "gold", 2))).isEqualTo(Rejection.Reason.TOTAL_TOO_LARGE);
        assertThat(world.ask(Calls.quote(merchant, "gold", 1)).getQuote().getTotal())
                .isEqualTo(Limits.MAX_AMOUNT);
    }

    @Test
    void pagesOfOrdersSkipOtherEventsAndLoseNone() {
        List<String> placed = new ArrayList<>();
        for (int i = 0; i < 9; i++) {
            placed.add(world.ask(buyTea("k" + i, 1, 100)).getReceipt().getOrderId());
            for (int j = 0; j < (i == 4 ? 250 : 1); j++) {
                world.ask(Calls.topUp("operator:o", i + "/" + j, shopper, 1));
            }
            settle();
        }

        List<String> listed = new ArrayList<>();
        Events page = Events.newBuilder().setMore(true).build();
        while (page.getMore()) {
            page = world.ask(Calls.orders(shopper, page.getNext(), 2)).getOrders();
            assertThat(page.getEventsCount()).isLessThanOrEqualTo(2);
            page.getEventsList().forEach(order -> listed.add(OrderIds.of(shopper, order.getEntry())));
        }
        assertThat(listed).isEqualTo(placed);
    }

    /** Expected to fail: see journal/what-stays-open.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aPayoutToAMistypedOperatorIsAccepted() {
        Response paid = world.ask(Calls.payout(shopper, "typo", "operator:bnak", 100));
        settle();

        assertThat(paid.hasRejection() || paid.hasDecline())
                .as("this known issue seems cured")
                .isFalse();
        assertThat(world.balance("operator:bnak")).isEqualTo(100);
    }
}
