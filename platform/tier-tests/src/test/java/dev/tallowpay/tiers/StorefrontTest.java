package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.CartLine;
import dev.tallowpay.store.api.v4.Offer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a shopper among several sellers relies on. */
class StorefrontTest {
    @AutoClose
    private final World world = new World(1, 1, 2, 2);

    private final String merchant = world.subjectOn(0, "merchant:m");
    private final String shopper = world.subjectOn(1, "shopper:s");

    StorefrontTest() throws IOException {
        world.ask(Calls.setPrice(merchant, "tea", "tea", 100));
    }

    @Test
    void aRefundThatIsAnsweredCanBeSpentAtOnce() {
        String order = buyAllThatTheShopperCan();
        for (int i = 0; i < 50; i++) {
            Reply refunded = world.attemptAndAwaitCredit(Calls.refund(merchant, "refund" + i, order, 100));

            assertThat(World.answer(refunded).hasRefunded()).isTrue();
            assertThat(world.ask(Calls.payout(shopper, "out" + i, "operator:o", 100))
                            .hasPaidOut())
                    .isTrue();
        }
    }

    @Test
    void aRefundAndItsReplayAreUnknownWhileTheShoppersShardStalls() {
        String order = buyAllThatTheShopperCan();
        World.answer(world.attemptAndAwaitCredit(Calls.refund(merchant, "earlier", order, 1)));
        Request.Builder refund = Calls.refund(merchant, "k", order, 100);
        world.shardOf(shopper).freeze();

        assertThat(world.attemptAndAwaitCredit(refund)).isInstanceOf(Reply.Unknown.class);
        assertThat(world.attemptAndAwaitCredit(refund)).isInstanceOf(Reply.Unknown.class);

        world.shardOf(shopper).thaw();
        Response replay = World.answer(world.attemptAndAwaitCredit(refund));
        assertThat(replay.getReplayed()).isTrue();
        assertThat(world.balance(shopper)).isEqualTo(101);
    }

    @Test
    void aRefundIsStillThereOnceALaterOneHasFollowed() {
        String order = buyAllThatTheShopperCan();
        List<Reply> replies = new ArrayList<>();
        for (int round = 1; round <= 2; round++) {
            for (String key : List.of("first", "second", "third")) {
                world.sendAndAwaitCredit(
                        0, Calls.refund(merchant, key, order, 10), Duration.ofSeconds(9), replies::add);
            }
            world.time.pass(Duration.ofSeconds(10));
        }

        assertThat(replies)
                .hasSize(6)
                .map(World::answer)
                .allMatch(answer -> answer.hasRefunded() && !answer.getCreditLost());
    }

    @Test
    void aCheckoutCanTakeJustWhatItBuysOutOfTheCart() {
        world.ask(Calls.setPrice(merchant, "cup", "cup", 100));
        world.ask(Calls.setPrice("merchant:other", "tea", "tea", 100));
        world.ask(Calls.addToCart(shopper, "a", merchant, "tea", 3));
        world.ask(Calls.addToCart(shopper, "b", merchant, "cup", 1));
        world.ask(Calls.addToCart(shopper, "c", "merchant:other", "tea", 1));

        assertThat(buyClearing("declined", "cup", 1, 1).hasDecline()).isTrue();
        buyClearing("some", "tea", 2, 200);
        assertThat(buyClearing("some", "tea", 2, 200).getReplayed()).isTrue();
        assertThat(world.ask(Calls.cart(shopper)).getCart().getLinesList())
                .extracting(CartLine::getSku, CartLine::getQuantity)
                .containsExactly(tuple("cup", 1), tuple("tea", 1), tuple("tea", 1));

        buyClearing("more than it has", "tea", 5, 500);
        buyClearing("the rest", "cup", 1, 100);
        assertThat(world.ask(Calls.cart(shopper)).getCart().getLinesList())
                .extracting(CartLine::getMerchant)
                .containsExactly("other");
    }

    @Test
    void aShopperSeesThatAProductHasSoldOutAndThatItIsBack() {
        world.ask(Calls.limit(merchant, "pot", "pot", 70, 1));
        assertThat(shown("pot")).extracting(Offer::getPrice, Offer::getSoldOut).containsExactly(70L, false);

        world.ask(Calls.checkout(shopper, "k", merchant, "pot", 1, 70));
        assertThat(shown("pot").getSoldOut()).isTrue();
        assertThat(shown("tea").getSoldOut()).isFalse();

        world.ask(Calls.changeStock(merchant, "more", "pot", 1));
        assertThat(shown("pot").getSoldOut()).isFalse();
        assertThat(world.ask(Calls.show(merchant, "none")).getRejection().getReason())
                .isEqualTo(Rejection.Reason.UNKNOWN_PRODUCT);
    }

    private Offer shown(String sku) {
        world.time.pass(Duration.ofSeconds(1));
        return world.ask(Calls.show(merchant, sku)).getShown();
    }

    private Response buyClearing(String key, String sku, int quantity, long total) {
        Request.Builder checkout = Calls.checkout(shopper, key, merchant, sku, quantity, total);
        checkout.getCheckoutBuilder().setClearBought(true);
        return world.ask(checkout);
    }

    private String buyAllThatTheShopperCan() {
        Response paid = world.ask(Calls.checkout(shopper, "all", merchant, "tea", 100, World.OPENING_CREDIT));
        world.time.pass(Duration.ofSeconds(1));
        return paid.getReceipt().getOrderId();
    }
}
