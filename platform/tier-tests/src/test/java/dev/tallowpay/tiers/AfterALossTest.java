package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.KeyState;
import dev.tallowpay.domain.OrderRef;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Seal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What callers are told of orders and refunds that a shard has lost. {@link OrderLossSimulationTest} has the rest. */
class AfterALossTest extends Shop {
    private final Path folder;
    private final Shard shoppers = world.shards.getFirst();
    private final Shard merchants = world.shards.getLast();

    AfterALossTest(@TempDir Path folder) throws IOException {
        this.folder = folder;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterRefundDoesNotStandForALostOne(boolean sealed) throws IOException {
        String order = place(buyTea("k", 10, 1_000));
        settle();
        Shard.Rollback copy = shoppers.copyTo(folder.resolve("copy"));
        assertThat(isLost(Calls.refund(merchant, "lost", order, 400))).isFalse();
        lose(shoppers, copy);

        List<Request.Builder> later =
                List.of(Calls.refund(merchant, "second", order, 1), Calls.refund(merchant, "third", order, 1));
        assertThat(later).noneMatch(this::isLost);
        if (sealed) {
            shoppers.command(Command.newBuilder().setSeal(Seal.getDefaultInstance()));
            shoppers.restart();
        }

        assertThat(isLost(Calls.refund(merchant, "lost", order, 400))).isTrue();
        assertThat(later).noneMatch(this::isLost);
    }

    @Test
    void aRefundThatOnlyItsMerchantHasLostIsNotPaidAgain() throws IOException {
        String order = place(buyTea("k", 10, 1_000));
        settle();
        Shard.Rollback copy = merchants.copyTo(folder.resolve("copy"));
        Request.Builder refund = Calls.refund(merchant, "forgotten", order, 400);
        assertThat(isLost(refund)).isFalse();
        long refunded = world.balance(shopper);
        copy.run();
        AcceptedLosses.accept(world, merchants);
        assertThat(rejection(refund)).isEqualTo(Rejection.Reason.HISTORY_LOST);
        assertThat(AcceptedLosses.reconcile(world, folder)).isEmpty();

        assertThat(world.ask(refund).getReplayed()).isTrue();
        assertThat(isLost(refund)).isFalse();
        assertThat(decline(Calls.refund(merchant, "more", order, 601)))
                .isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(world.balance(shopper)).isEqualTo(refunded);
        assertThat(world.balance(merchant)).isEqualTo(600);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aCardOrdersRefundIsLostOnlyWithItsFundersShard(int fundersShard) throws IOException {
        String funder = world.subjectOn(fundersShard, "operator:bank");
        String buyer = world.subjectOn(1 - fundersShard, "shopper:b");
        String order = cardOrder(buyer);
        assertThat(world.ask(Calls.fund(funder, "f", order)).hasFunded()).isTrue();
        settle();
        Shard.Rollback copy = shoppers.copyTo(folder.resolve("copy"));
        Request.Builder refund = Calls.refund(merchant, "r", order, 40);
        assertThat(isLost(refund)).isFalse();
        assertThat(world.balance(funder)).isEqualTo(-60);
        settle();
        lose(shoppers, copy);

        assertThat(isLost(refund)).isEqualTo(fundersShard == 0);
    }

    @Test
    void anOperatorFindsAndFundsAnOrderThatOnlyItsMerchantHas() throws IOException {
        Shard.Rollback copy = shoppers.copyTo(folder.resolve("copy"));
        String paid = place(buyTea("paid", 1, 100));
        String unfunded = cardOrder(shopper);
        settle();
        copy.run();
        AcceptedLosses.accept(world, shoppers);
        assertThat(rejection(anyOrder(paid))).isEqualTo(Rejection.Reason.HISTORY_LOST);
        assertThat(AcceptedLosses.reconcile(world, folder)).hasSize(2);
        String rival = world.subjectOn(1, "merchant:rival");
        world.ask(Calls.setPrice(rival, "p", "tea", 100));
        String again = place(Calls.checkout(shopper, "paid", rival, "tea", 1, 100));
        world.move(shopper, 1);
        world.time.pass(Duration.ofSeconds(3));

        assertThat(world.ask(anyOrder(paid)).getSeenBy()).isEqualTo(merchant);
        assertThat(world.ask(anyOrder(again)).getSeenBy()).isEqualTo(rival);
        assertThat(world.ask(Calls.fund("operator:bank", "f", unfunded)).hasFunded())
                .isTrue();
    }

    @Test
    void untilAHeldOrderIsBackItIsNotCalledGoneNorItsDayCompleteWhereverItsMerchantGoes() throws IOException {
        Request.Builder room = Calls.setPrice(merchant, "room", "room", 100);
        room.getSetPriceBuilder().setHoldS(600);
        world.ask(room);
        Shard.Rollback copy = merchants.copyTo(folder.resolve("copy"));
        String order = place(Calls.checkout(shopper, "k", merchant, "room", 1, 100));
        settle();
        copy.run();
        AcceptedLosses.accept(world, merchants);
        world.move(merchant, 0);

        for (int second = 0; second < 4; second++) {
            settle();
            assertThat(rejection(Calls.capture(merchant, "c", order, 100))).isEqualTo(Rejection.Reason.HISTORY_LOST);
            assertThat(completeThroughMs()).isZero();
        }
        assertThat(AcceptedLosses.reconcile(world, folder)).isEmpty();

        assertThat(world.ask(Calls.capture(merchant, "c", order, 100)).hasCaptured())
                .isTrue();
        assertThat(completeThroughMs()).isPositive();
    }

    @Test
    void aSecondHoldEndsForItsShopperThoughTheFirstPaymentWasRefundedMeanwhile() throws IOException {
        Request.Builder room = Calls.setPrice(merchant, "room", "room", 100);
        room.getSetPriceBuilder().setHoldS(600);
        world.ask(room);
        Request.Builder checkout = Calls.checkout(shopper, "k", merchant, "room", 1, 100);
        Shard.Rollback copy = shoppers.copyTo(folder.resolve("copy"));
        String order = place(checkout);
        settle();
        assertThat(world.ask(Calls.capture(merchant, "c", order, 100)).hasCaptured())
                .isTrue();
        settle();
        lose(shoppers, copy);
        place(checkout);
        settle();
        assertThat(isLost(Calls.refund(merchant, "r", order, 5))).isFalse();
        assertThat(world.ask(Calls.voidHold(merchant, "v", order)).hasVoided()).isTrue();
        settle();

        assertThat(List.of(shopper, merchant))
                .map(party -> world.ask(Calls.order(party, order))
                        .getOrder()
                        .getStatus()
                        .getState())
                .containsOnly(OrderStatus.State.PAID);
    }

    @Test
    void aFunderGetsALostFundingBackWithItsKey() throws IOException {
        String funder = world.subjectOn(0, "operator:bank");
        String order = cardOrder(world.subjectOn(1, "shopper:b"));
        Shard.Rollback copy = shoppers.copyTo(folder.resolve("copy"));
        Response first = world.ask(Calls.fund(funder, "f", order));
        settle();
        copy.run();
        AcceptedLosses.accept(world, shoppers);
        assertThat(rejection(Calls.close(funder, "f"))).isEqualTo(Rejection.Reason.HISTORY_LOST);
        assertThat(AcceptedLosses.reconcile(world, folder)).isEmpty();

        assertThat(world.ask(Calls.close(funder, "f")).getKeyState()).isEqualTo(KeyState.KEY_STATE_APPLIED);
        assertThat(world.ask(Calls.fund(funder, "f", order)))
                .isEqualTo(first.toBuilder().setReplayed(true).build());
        assertThat(world.balance(funder)).isEqualTo(-100);
    }

    private long completeThroughMs() {
        return world.ask(Calls.events(merchant, 0, 10)).getEvents().getCompleteThroughMs();
    }

    private String cardOrder(String buyer) {
        Request.Builder checkout = Calls.offered(
                Calls.checkout(buyer, "card", merchant, "tea", 1, 100), "operator:fees", 0, world.nowMs() + 600_000);
        checkout.getOfferedCheckoutBuilder().getTermsBuilder().setCard(true);
        return place(checkout);
    }

    private static Request.Builder anyOrder(String id) {
        return Request.newBuilder()
                .setCaller("operator:help")
                .setReadAnyOrder(OrderRef.newBuilder().setOrderId(id));
    }

    private void lose(Shard shard, Shard.Rollback copy) throws IOException {
        copy.run();
        AcceptedLosses.accept(world, shard);
        var _ = AcceptedLosses.reconcile(world, folder);
    }

    private boolean isLost(Request.Builder refund) {
        List<Reply> replies = new ArrayList<>();
        world.sendAndAwaitCredit(0, refund, Duration.ofSeconds(9), replies::add);
        world.time.runUntil(() -> !replies.isEmpty());
        assertThat(World.answer(replies.getFirst()).hasRefunded()).isTrue();
        return World.answer(replies.getFirst()).getCreditLost();
    }
}
