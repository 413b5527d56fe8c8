package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.KeyState;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.OrderIds;
import dev.tallowpay.domain.OrderRef;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** There are five tickets and five rooms at 500 each, and rooms are held. An order has two, a fee of 100, and 20 s to be funded. */
class CardOrdersTest extends Shop {
    private static final long FLOOR = -1_000_000_000_000_000L;

    private final String operator = world.subjectOn(0, "operator:o");
    private final String bank = world.subjectOn(0, "operator:bank");

    CardOrdersTest() throws IOException {
        world.ask(Calls.limit(merchant, "ticket", "ticket", 500, 5));
        Request.Builder room = Calls.limit(merchant, "room", "room", 500, 5);
        room.getSetPriceBuilder().setHoldS(30);
        world.ask(room);
    }

    @Test
    void anOrderTakesItsUnitsAndNoMoneyUntilItExpires() {
        String order = order("ticket");
        settle();
        assertIs(order, OrderStatus.State.UNFUNDED, "ticket", 3);
        assertThat(decline(Calls.capture(merchant, "c", order, 1))).isEqualTo(Decline.Reason.HOLD_ENDED);
        assertThat(decline(Calls.refund(merchant, "r", order, 1))).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);

        world.time.pass(Duration.ofSeconds(20));

        assertThat(decline(Calls.fund(bank, "late", order))).isEqualTo(Decline.Reason.HOLD_ENDED);
        assertThat(world.ask(Calls.lookUp(bank, "late")).getKeyState()).isEqualTo(KeyState.KEY_STATE_NOT_APPLIED);
        assertIs(order, OrderStatus.State.EXPIRED, "ticket", 5);
        assertThat(history(bank)).isEmpty();
        assertBalances(0, 0, 0);
    }

    @Test
    void itIsFundedOnceEvenBeforeItHasSettledAndItsRefundsGoToTheFunder() {
        String order = order("ticket");
        Response first = world.ask(Calls.fund(bank, "f", order));
        assertThat(first.hasFunded()).isTrue();
        assertThat(world.ask(Calls.order(shopper, order)).getOrder().getStatus().getCaptured())
                .isEqualTo(1_000);
        assertThat(world.balance(bank)).isEqualTo(-1_000);

        assertThat(world.ask(Calls.fund(bank, "f", order)))
                .isEqualTo(first.toBuilder().setReplayed(true).build());
        assertThat(decline(Calls.fund(bank, "second", order))).isEqualTo(Decline.Reason.HOLD_ENDED);
        assertThat(decline(Calls.fund(operator, "f", order))).isEqualTo(Decline.Reason.HOLD_ENDED);
        assertThat(rejection(Calls.topUp(bank, "f", shopper, 1))).isEqualTo(Rejection.Reason.KEY_REUSED);
        assertThat(List.of(Calls.lookUp(bank, "f"), Calls.close(bank, "f")))
                .map(world::ask)
                .allSatisfy(key -> assertThat(key)
                        .extracting(Response::getKeyState, Response::getRequestId)
                        .containsExactly(KeyState.KEY_STATE_APPLIED, first.getRequestId()));
        world.ask(Calls.refund(merchant, "r", order, 250));

        assertBalances(675, 75, -750);
        assertIs(order, OrderStatus.State.PAID, "ticket", 3);
        assertThat(history(bank)).map(Entry::getChange).containsExactly(-1_000L, 250L);
        assertThat(history(bank)).map(entry -> OrderIds.of(bank, entry)).containsOnly(order);
    }

    @Test
    void aHoldBeginsWithItsFundingAndWhatIsNotCapturedGoesToTheFunder() {
        String order = order("room");
        world.time.pass(Duration.ofSeconds(15));
        world.ask(Calls.fund(bank, "f", order));
        world.time.pass(Duration.ofSeconds(25));
        assertIs(order, OrderStatus.State.HELD, "room", 3);

        world.ask(Calls.capture(merchant, "c", order, 600));

        assertBalances(540, 60, -600);
        assertIs(order, OrderStatus.State.PAID, "room", 3);
    }

    @Test
    void aFundedHoldThatExpiresGivesAllBack() {
        String order = order("room");
        world.ask(Calls.fund(bank, "f", order));
        world.time.pass(Duration.ofSeconds(31));

        assertBalances(0, 0, 0);
        assertIs(order, OrderStatus.State.EXPIRED, "room", 5);
    }

    @Test
    void aVoidedOrderOrOneThatAShopperHasPaidCannotBeFunded() {
        String order = order("ticket");
        String prepaid = place(buyTea("tea", 1, 100));
        settle();
        world.ask(Calls.voidHold(merchant, "v", order));

        assertThat(decline(Calls.fund(bank, "f", order))).isEqualTo(Decline.Reason.HOLD_ENDED);
        assertThat(decline(Calls.fund(bank, "g", prepaid))).isEqualTo(Decline.Reason.HOLD_ENDED);
        assertIs(order, OrderStatus.State.VOIDED, "ticket", 5);
    }

    @Test
    void anUnknownOrderLeavesTheKeyOpen() {
        String order = order("ticket");
        String ofNoMerchant =
                order.substring(0, 16) + (order.startsWith("AAAA", 16) ? "BBBB" : "AAAA") + order.substring(20);

        for (String id : List.of("nonsense", "A".repeat(20) + ".nobody", ofNoMerchant)) {
            assertThat(rejection(Calls.fund(bank, "f", id))).isEqualTo(Rejection.Reason.UNKNOWN_ORDER);
        }
        assertThat(world.ask(Calls.fund(bank, "f", order)).hasFunded()).isTrue();
    }

    @Test
    void aKeyThatWasReferredAndIsThenClosedNeverFunds() {
        String order = order("ticket");
        settle();
        world.ledgers.forEach(ledger -> world.network.cut.add(List.of(ledger.host(), world.shardOf(merchant))));
        world.attempt(0, Calls.fund(bank, "f", order));
        world.network.cut.clear();

        assertThat(world.ask(Calls.lookUp(bank, "f")).getKeyState()).isEqualTo(KeyState.KEY_STATE_OPEN);
        assertThat(rejection(Calls.topUp(bank, "f", shopper, 1))).isEqualTo(Rejection.Reason.KEY_REUSED);
        assertThat(world.ask(Calls.close(bank, "f")).getKeyState()).isEqualTo(KeyState.KEY_STATE_NOT_APPLIED);
        assertThat(decline(Calls.fund(bank, "f", order))).isEqualTo(Decline.Reason.KEY_CLOSED);
        assertThat(world.ask(Calls.fund(bank, "another", order)).hasFunded()).isTrue();
    }

    @Test
    void aFundingThatIsUnderWayCountsAgainstTheFloorUntilItIsDebitedDeclinedOrClosed() {
        issueAllBut(1_500, bank);
        String first = order("ticket");
        String second = byCard(Calls.checkout(shopper, "k2", merchant, "room", 2, 1_000));
        settle();

        referOnly("closed", first);
        assertThat(decline(Calls.fund(bank, "no-room", second))).isEqualTo(Decline.Reason.ISSUE_LIMIT_REACHED);
        assertThat(decline(Calls.topUp(bank, "nor-here", shopper, 501))).isEqualTo(Decline.Reason.ISSUE_LIMIT_REACHED);
        world.ask(Calls.close(bank, "closed"));
        settle();

        world.ask(Calls.voidHold(merchant, "void", first));
        assertThat(decline(Calls.fund(bank, "declined", first))).isEqualTo(Decline.Reason.HOLD_ENDED);
        settle();

        assertThat(world.ask(Calls.fund(bank, "funded", second)).hasFunded()).isTrue();
        settle();
        assertThat(decline(Calls.fund(bank, "declined", first))).isEqualTo(Decline.Reason.HOLD_ENDED);
        assertThat(world.ask(Calls.topUp(bank, "the-rest", shopper, 500)).hasToppedUp())
                .isTrue();
        assertThat(decline(Calls.topUp(bank, "beyond", shopper, 1))).isEqualTo(Decline.Reason.ISSUE_LIMIT_REACHED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostReferralThatIsSentAgainKeepsNoPledge(boolean declined, @TempDir Path dir) throws IOException {
        issueAllBut(2_500, bank);
        String order = order("ticket");
        settle();
        if (declined) {
            world.ask(Calls.voidHold(merchant, "void", order));
        }
        Shard operators = world.shards.getFirst();
        Shard.Rollback unreferred = operators.copyTo(dir.resolve("copy"));
        world.ask(Calls.fund(bank, "f", order));
        settle();
        unreferred.run();
        AcceptedLosses.accept(world, operators);

        assertThat(world.ask(Calls.fund(bank, "f", order)).hasFunded()).isEqualTo(!declined);
        settle();

        assertHasRoomFor(2_500, bank);
    }

    @Test
    void aLostDeclineThatIsMadeAgainEndsNoOtherPledge(@TempDir Path dir) throws IOException {
        issueAllBut(2_500, bank);
        String voided = order("ticket");
        String open = byCard(Calls.checkout(shopper, "k2", merchant, "room", 2, 1_000));
        settle();
        world.ask(Calls.voidHold(merchant, "void", voided));
        referOnly("under way", open);
        Shard merchants = world.shards.get(1);
        Shard.Rollback undeclined = merchants.copyTo(dir.resolve("copy"));
        assertThat(decline(Calls.fund(bank, "f", voided))).isEqualTo(Decline.Reason.HOLD_ENDED);
        settle();
        undeclined.run();
        AcceptedLosses.accept(world, merchants);
        assertThat(AcceptedLosses.reconcile(world, dir)).isEmpty();

        assertThat(decline(Calls.fund(bank, "f", voided))).isEqualTo(Decline.Reason.HOLD_ENDED);
        settle();

        assertHasRoomFor(1_500, bank);
    }

    @Test
    void aReturnedFeeTakesNoOperatorBelowItsFloor() {
        issueAllBut(7, operator);
        String order = order("ticket");
        world.ask(Calls.fund(bank, "f", order));
        world.time.pass(Duration.ofSeconds(15));
        assertThat(world.balance(operator)).isEqualTo(FLOOR + 107);

        assertHasRoomFor(7, operator);
        world.ask(Calls.refund(merchant, "r", order, 1_000));
        world.time.pass(Duration.ofSeconds(15));

        assertThat(world.balance(operator)).isEqualTo(FLOOR);
    }

    private void issueAllBut(long room, String issuer) {
        for (int i = 0; i < -FLOOR / Limits.MAX_AMOUNT; i++) {
            long amount = Limits.MAX_AMOUNT - (i == 0 ? room : 0);
            assertThat(world.ask(Calls.topUp(issuer, "issue-" + i, shopper, amount))
                            .hasToppedUp())
                    .isTrue();
        }
    }

    /** It then has none. */
    private void assertHasRoomFor(long room, String issuer) {
        assertThat(decline(Calls.topUp(issuer, "beyond", shopper, room + 1)))
                .isEqualTo(Decline.Reason.ISSUE_LIMIT_REACHED);
        assertThat(world.ask(Calls.topUp(issuer, "the-rest", shopper, room)).hasToppedUp())
                .isTrue();
    }

    @Test
    void aFundingThatHasBoundItsKeyIsNotCalledRefused() {
        String order = order("ticket");
        settle();
        world.shardOf(merchant).handler = (_, done) -> done.accept(new Reply.Refused(Cause.UNAVAILABLE));

        assertThat(world.ask(Calls.fund(bank, "f", order)).getRejection().getKeyBound())
                .isTrue();
    }

    /** The gateway takes a refusal for one by the operator's own shard. */
    @Test
    void anotherShardsRefusalOfAnOperatorsReadIsNotPassedOn() {
        String order = order("ticket");
        settle();
        world.shardOf(merchant).handler = (_, done) -> done.accept(new Reply.Refused(Cause.STALLED));

        assertThat(rejection(Calls.order(bank, order)
                        .setReadAnyOrder(OrderRef.newBuilder().setOrderId(order))))
                .isEqualTo(Rejection.Reason.PRICES_UNAVAILABLE);
    }

    private void referOnly(String key, String order) {
        world.ledgers.forEach(ledger -> world.network.cut.add(List.of(ledger.host(), world.shardOf(merchant))));
        world.attempt(0, Calls.fund(bank, key, order));
        world.network.cut.clear();
    }

    @ParameterizedTest
    @CsvSource({"HISTORY_LOST, HISTORY_LOST", "ARCHIVE_UNAVAILABLE, ARCHIVE_UNAVAILABLE", "COLD, ARCHIVE_UNAVAILABLE"})
    void aFundingSaysWhyItsOrderCouldNotBeRead(String ofStore, Rejection.Reason told) {
        Request.Builder funding = Calls.fund(bank, "f", order("ticket"));
        Host shard = world.shardOf(shopper);
        Service healthy = Objects.requireNonNull(shard.handler);
        Answer.Builder unread = Answer.newBuilder();
        unread.getRejectionBuilder().setReason(dev.tallowpay.store.api.v4.Rejection.Reason.valueOf(ofStore));
        Service cannotRead = (call, done) -> {
            if (call.as(dev.tallowpay.store.api.v4.Request.parser()).getQuery().hasOrder()) {
                done.accept(Reply.Answer.of(unread.build()));
            } else {
                healthy.call(call, done);
            }
        };

        shard.handler = cannotRead;
        assertThat(rejection(funding)).isEqualTo(told);
        shard.handler = healthy;
        assertThat(world.ask(funding).hasFunded()).isTrue();
        shard.handler = cannotRead;
        assertThat(world.ask(funding).getReplayed()).isTrue();
    }

    /** As when a card processor wakes. Such a burst is organic, and must only not be multiplied. */
    @Test
    void aBurstOfFundingsMakesThreeCallsOfTheStoreForEach() {
        List<String> orders = IntStream.range(0, 300)
                .mapToObj(i -> byCard(Calls.checkout("shopper:c" + i, "k", merchant, "tea", 1, 100)))
                .toList();
        settle();
        List<Call> calls = new ArrayList<>();
        List<Reply> replies = new ArrayList<>();
        world.onServed = (call, _) -> calls.add(call);
        world.network.delay = Duration.ofMillis(30);

        orders.forEach(
                order -> world.sendAndAwaitCredit(0, Calls.fund(bank, order, order), World.BUDGET, replies::add));
        world.time.pass(World.BUDGET);

        assertThat(replies).hasSize(300).allMatch(reply -> World.answer(reply).hasFunded());
        assertThat(calls.stream().filter(call -> call.context().flow().live()).count())
                .isEqualTo(3 * 300);
        assertThat(calls.size()).as("with settlement and polls").isLessThan(3 * 300 * 6 / 5);
    }

    private String order(String sku) {
        return byCard(Calls.checkout(shopper, "k", merchant, sku, 2, 1_000));
    }

    private String byCard(Request.Builder plain) {
        Request.Builder checkout = Calls.offered(plain, operator, 100, world.nowMs() + 20_000);
        checkout.getOfferedCheckoutBuilder().getTermsBuilder().setCard(true);
        return place(checkout);
    }

    private void assertIs(String order, OrderStatus.State state, String sku, long stock) {
        settle();
        assertThat(world.ask(Calls.product(merchant, sku)).getProduct().getStock())
                .isEqualTo(stock);
        assertThat(List.of(shopper, merchant))
                .map(party -> world.ask(Calls.order(party, order))
                        .getOrder()
                        .getStatus()
                        .getState())
                .containsOnly(state);
    }

    private void assertBalances(long ofMerchant, long fees, long ofFunder) {
        world.time.pass(Duration.ofSeconds(15));
        assertThat(List.of(shopper, merchant, operator, bank))
                .map(world::balance)
                .containsExactly(World.OPENING_CREDIT, ofMerchant, fees, ofFunder);
    }
}
