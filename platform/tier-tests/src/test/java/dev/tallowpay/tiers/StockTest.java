package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Requests;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.ChangeStock;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StockTest extends Shop {
    StockTest() throws IOException {
        world.ask(Calls.limit(merchant, "limited", "pot", 100, 3));
    }

    @Test
    void aCrowdGetsExactlyTheStockAndLatecomersWriteNothingOnTheMerchantsShard() {
        assertThat(crowd("early")).filteredOn(Response::hasReceipt).hasSize(3);
        settle();
        int reserves = world.served(Command.KindCase.RESERVE);
        int reads = world.served(Query.KindCase.CATALOG);

        assertThat(crowd("late"))
                .allMatch(answer -> answer.getDecline().getSku().equals("pot"));
        assertThat(world.served(Command.KindCase.RESERVE)).isEqualTo(reserves);
        assertThat(world.served(Query.KindCase.CATALOG) - reads).isLessThan(10);
        assertThat(stock()).isZero();
    }

    @Test
    void newUnitsAreOnSaleAtOnce() {
        place(buy("all", 3));
        settle();
        assertThat(decline(buy("late", 1))).isEqualTo(Decline.Reason.OUT_OF_STOCK);

        assertThat(world.ask(Calls.changeStock(merchant, "more", "pot", 2))
                        .getStockChanged()
                        .getStock())
                .isEqualTo(2);
        place(buy("k", 1));
        assertThat(decline(Calls.changeStock(merchant, "less", "pot", -2)))
                .isEqualTo(Decline.Reason.STOCK_OUT_OF_RANGE);
        assertThat(decline(Calls.changeStock(merchant, "tea", "tea", 1))).isEqualTo(Decline.Reason.PRODUCT_UNLIMITED);
    }

    @Test
    void replaysReusedKeysAndDeclinesKeepNoUnitFromTheNextBuyer() {
        String order = place(buy("k", 1));
        settle();
        assertThat(place(buy("k", 1))).isEqualTo(order);
        assertThat(stock()).isEqualTo(2);
        assertThat(rejection(buy("k", 2))).isEqualTo(Rejection.Reason.KEY_REUSED);
        assertThat(stock()).isEqualTo(2);
        world.ask(Calls.payout(shopper, "all", "operator:o", World.OPENING_CREDIT - 100));
        assertThat(decline(buy("poor", 2))).isEqualTo(Decline.Reason.INSUFFICIENT_FUNDS);

        assertThat(stock()).isEqualTo(2);
    }

    @Test
    void theUnitsOfALedgerThatDiedReturnAndTheKeyCanStillPay() {
        reserveAllAndLoseTheLedgers(buy("k", 3));

        world.time.pass(Duration.ofSeconds(5));
        assertThat(stock()).isEqualTo(3);
        place(buy("k", 3));
    }

    @Test
    void aKeyIsNotDeclinedForTheUnitsThatItHasReserved() {
        reserveAllAndLoseTheLedgers(buy("k", 3));

        world.time.pass(Duration.ofSeconds(1));
        place(buy("k", 3));
    }

    @Test
    void shoppersWhoseShardIsKnownToBeAwayReserveNothing() {
        Service serving = world.shardOf(shopper).handler;
        world.shardOf(shopper).handler = (_, done) -> done.accept(new Reply.Refused(Cause.STALLED));
        for (int i = 0; i < 20; i++) {
            assertThat(world.attempt(0, buy("k" + i, 1))).isInstanceOf(Reply.Refused.class);
        }

        place(Calls.checkout(world.subjectOn(1, "shopper:other"), "k", merchant, "pot", 1, 100));
        world.shardOf(shopper).handler = serving;
        place(buy("k0", 1));
    }

    @Test
    void norDoThoseWhoseShardOnlyReads() {
        Service serving = Objects.requireNonNull(world.shardOf(shopper).handler);
        Answer.Builder lost = Answer.newBuilder();
        lost.getRejectionBuilder().setReason(dev.tallowpay.store.api.v4.Rejection.Reason.HISTORY_LOST);
        world.shardOf(shopper).handler = (call, done) -> {
            if (call.as(dev.tallowpay.store.api.v4.Request.parser())
                    .getCommand()
                    .hasWrite()) {
                done.accept(Reply.Answer.of(lost.build()));
            } else {
                serving.call(call, done);
            }
        };
        for (int i = 0; i < 20; i++) {
            assertThat(World.answer(world.attempt(0, buy("k" + i, 1)))
                            .getRejection()
                            .getReason())
                    .isEqualTo(Rejection.Reason.HISTORY_LOST);
        }

        place(Calls.checkout(world.subjectOn(1, "shopper:other"), "k", merchant, "pot", 1, 100));
    }

    /** Expected to fail its goal, a sale: see journal/bugs/record-replay-takes-last-unit.md. */
    @Tag("known-issue")
    @Test
    void aBuyerWhoComesDuringAStalledReplayKeepsItsKeyOpen() {
        beginAReplayThatStalls();
        Request.Builder both = buyAsNeighbour("k", 2);

        assertThat(rejection(both)).isEqualTo(Rejection.Reason.PRICES_UNAVAILABLE);
        assertThat(decline(buyAsNeighbour("more than could return", 3))).isEqualTo(Decline.Reason.OUT_OF_STOCK);
        world.shardOf(shopper).thaw();
        settle();
        place(both);
    }

    /** Expected to fail: see journal/bugs/market-penniless-shopper-blocks-product.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aCheckoutWhoseDeadlineEndsBeforeItPaysStillKeepsItsUnitsForSeconds() {
        int reserves = world.served(Command.KindCase.RESERVE);
        world.shardOf(shopper).freeze();
        world.send(0, buy("hurried", 3), Duration.ofMillis(50), _ -> {});
        world.time.runUntil(() -> world.served(Command.KindCase.RESERVE) > reserves);
        world.time.pass(Duration.ofMillis(100));
        world.shardOf(shopper).thaw();

        assertThat(world.ask(buyAsNeighbour("k", 1)).hasReceipt())
                .as("this known issue seems cured")
                .isFalse();
    }

    @Test
    void aBuyerWhoComesDuringAReplayGetsItsUnit() {
        beginAReplayThatStalls();
        world.time.after(Duration.ofMillis(20), world.shardOf(shopper)::thaw);

        place(buyAsNeighbour("k", 2));
    }

    @Test
    void aBuyerWaitsLongerWhileEveryCallOfTheStoreIsSlow() {
        beginAReplayThatStalls();
        world.network.delay = Duration.ofMillis(60);
        world.time.after(Duration.ofMillis(1100), world.shardOf(shopper)::thaw);
        List<Reply> replies = new ArrayList<>();

        world.send(0, buyAsNeighbour("k", 2), Duration.ofMillis(2300), replies::add);
        world.time.runUntil(() -> !replies.isEmpty());

        assertThat(World.answer(replies.getFirst())).matches(Response::hasReceipt);
    }

    @Test
    void buyersDoNotGoOnWaitingForUnitsThatStayReserved() {
        beginAReplayThatStalls();
        int waits = 0;

        for (int i = 0; i < 20; i++) {
            long began = world.time.elapsedMillis();
            assertThat(rejection(buyAsNeighbour("k" + i, 2))).isEqualTo(Rejection.Reason.PRICES_UNAVAILABLE);
            long waited = world.time.elapsedMillis() - began;
            assertThat(waited).isLessThan(900);
            waits += waited > 50 ? 1 : 0;
        }

        assertThat(waits).isLessThanOrEqualTo(world.ledgers.size());
    }

    @Test
    void thoseWhoMeetOneLedgerWaitUnderASecondInAll() {
        world.ledgers.stream().skip(1).forEach(ledger -> ledger.host().kill());
        beginAReplayThatStalls();
        long began = world.time.elapsedMillis();

        for (int i = 0; i < 20; i++) {
            assertThat(rejection(buyAsNeighbour("k" + i, 2))).isEqualTo(Rejection.Reason.PRICES_UNAVAILABLE);
        }

        assertThat(world.time.elapsedMillis() - began).isLessThan(1_000);
    }

    @Test
    void oneStalledCallOfTheStoreDoesNotMakeABuyerWaitFourTimesAsLong() {
        beginAReplayThatStalls();
        var merchantsShard = world.shardOf(world.subjectOn(1, "shopper:other"));
        merchantsShard.freeze();
        world.time.after(Duration.ofSeconds(3), merchantsShard::thaw);
        List<Reply> replies = new ArrayList<>();

        world.send(0, buyAsNeighbour("k", 2), Duration.ofSeconds(30), replies::add);
        world.time.pass(Duration.ofMillis(6_500));

        assertThat(replies)
                .map(reply -> World.answer(reply).getRejection().getReason())
                .containsExactly(Rejection.Reason.PRICES_UNAVAILABLE);
    }

    @Test
    void aCrowdThatIsFourTimesTheStockIsDecidedInItsFirstAttempts() {
        assertThat(undecidedBesideReplays(0)).isZero();
    }

    @Test
    void soItIsBesideAsManyResendersAsUnits() {
        assertThat(undecidedBesideReplays(100)).isZero();
    }

    /** Expected to fail: see journal/bugs/shop-replays-keep-a-crowd-undecided.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void butNotWhileEarlierBuyersKeepResending() {
        assertThat(undecidedBesideReplays(400))
                .as("this known issue seems cured")
                .isPositive();
    }

    /** Of 400 buyers of the last 100 units. */
    private long undecidedBesideReplays(int resenders) {
        world.ask(Calls.limit(merchant, "more", "pot", 100, resenders + 100));
        List<Request.Builder> paid = IntStream.range(0, resenders)
                .mapToObj(i -> Calls.checkout("shopper:r" + i, "k", merchant, "pot", 1, 100))
                .toList();
        paid.forEach(this::place);
        settle();
        world.network.delay = Duration.ofMillis(20);
        paid.forEach(this::keepResending);

        return crowd("k", 400).stream()
                .filter(answer -> !answer.hasReceipt() && !answer.hasDecline())
                .count();
    }

    private void keepResending(Request.Builder request) {
        world.send(
                0, request, World.BUDGET, _ -> world.time.after(Duration.ofMillis(20), () -> keepResending(request)));
    }

    @Test
    void thoseOfACrowdWhoFindAllUnitsReservedAreDeclinedInTheirFirstAttemptWithNoFurtherReservation() {
        assertThat(crowd("k")).filteredOn(Response::hasDecline).hasSize(197);
        assertThat(world.served(Command.KindCase.RESERVE)).isLessThanOrEqualTo(200);
    }

    @Test
    void aBuyerOutwaitsAReservationThatIsOnlySlow() {
        beginAReplayThatStalls();
        world.time.after(Duration.ofMillis(500), world.shardOf(shopper)::thaw);

        place(buyAsNeighbour("k", 2));
    }

    @Test
    void heldUnitsReturnAcrossAChangeOfTheHold() {
        changeHold(5);
        place(buy("k", 2));
        changeHold(0);
        world.time.pass(Duration.ofSeconds(10));

        assertThat(stock()).isEqualTo(3);
        assertThat(world.ask(Calls.product(merchant, "pot")).getProduct().getHoldS())
                .isZero();
    }

    private void changeHold(int seconds) {
        Request.Builder change = Calls.changePrice(merchant, "hold" + seconds, "pot", 100);
        change.getChangeStockBuilder().setHoldS(seconds);
        world.ask(change);
    }

    private void beginAReplayThatStalls() {
        place(buy("k", 1));
        settle();
        int reserves = world.served(Command.KindCase.RESERVE);
        world.shardOf(shopper).freeze();
        world.send(0, buy("k", 1), World.BUDGET, _ -> {});
        world.time.runUntil(() -> world.served(Command.KindCase.RESERVE) > reserves);
    }

    /** The buyer is on the merchant's shard. */
    private Request.Builder buyAsNeighbour(String key, int quantity) {
        return Calls.checkout(world.subjectOn(1, "shopper:other"), key, merchant, "pot", quantity, 100L * quantity);
    }

    @Test
    void heldUnitsDoNotComeOnTopOfAStockThatWasSetSince() {
        Request.Builder held = Calls.limit(merchant, "held", "pot", 100, 3);
        held.getSetPriceBuilder().setHoldS(5);
        world.ask(held);
        place(buy("k", 2));
        settle();

        world.ask(Calls.limit(merchant, "stop", "pot", 100, 0));
        world.time.pass(Duration.ofSeconds(10));

        assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT);
        assertThat(stock()).isZero();
    }

    @Test
    void theReservationsOfADeadShardsShoppersHideNoOthersFromTheSweep() {
        int hidden = 2 * StoreLimits.PAGE_ITEMS + 1;
        world.ask(Calls.limit(merchant, "many", "pot", 100, hidden));
        world.shardOf(shopper).freeze();
        for (int i = 1; i <= hidden; i++) {
            orphan(i == hidden ? world.subjectOn(1, "shopper:other") : shopper, "k" + i);
        }

        world.time.pass(Duration.ofSeconds(6));

        assertThat(stock()).isOne();
    }

    @Test
    void fencesThatNeedADeadArchiveHoldUpNoOthers() {
        world.ask(Calls.limit(merchant, "many", "pot", 100, 21));
        Service serving = Objects.requireNonNull(world.shardOf(shopper).handler);
        Answer.Builder dead = Answer.newBuilder();
        dead.getRejectionBuilder().setReason(dev.tallowpay.store.api.v4.Rejection.Reason.ARCHIVE_UNAVAILABLE);
        world.shardOf(shopper).handler = (call, done) -> {
            Command command =
                    call.as(dev.tallowpay.store.api.v4.Request.parser()).getCommand();
            if (command.getFence().getKey().getUtf8().startsWith("old")) {
                world.time.after(Duration.ofMillis(300), () -> done.accept(Reply.Answer.of(dead.build())));
            } else {
                serving.call(call, done);
            }
        };
        for (int i = 0; i < 20; i++) {
            orphan(shopper, "old" + i);
        }
        orphan(shopper, "new");

        world.time.pass(Duration.ofSeconds(6));
        assertThat(stock()).isOne();

        world.shardOf(shopper).handler = serving;
        world.time.pass(Duration.ofSeconds(3));
        assertThat(stock()).isEqualTo(21);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void unitsReturnWhileOneLedgerIsCutOffFromTheShoppersShard(int ledger) {
        orphan(shopper, "k");
        world.network.cut.add(List.of(world.ledgers.get(ledger).host(), world.shardOf(shopper)));

        world.time.pass(Duration.ofSeconds(12));

        assertThat(stock()).isEqualTo(3);
    }

    /** Reserves a unit that nobody will pay for. */
    private void orphan(String buyer, String key) {
        Command.Builder command = Command.newBuilder();
        command.getReserveBuilder()
                .setMerchant(Party.MERCHANT.id(merchant))
                .setShopper(Party.SHOPPER.id(buyer))
                .setKey(Key.newBuilder().setText(Names.text(key)))
                .addLines(OrderLine.newBuilder().setSku("pot").setQuantity(1));
        world.shards.get(1).command(command);
    }

    @Test
    void aNewPriceLeavesTheStockAndTheReservedUnitsAsTheyAre() {
        reserveAllAndLoseTheLedgers(buy("orphan", 3));

        assertThat(world.ask(Calls.changePrice(merchant, "cheaper", "pot", 50))
                        .getPriceSet()
                        .getPrice())
                .isEqualTo(50);
        world.time.pass(Duration.ofSeconds(5));

        assertThat(decline(Calls.checkout(shopper, "four", merchant, "pot", 4, 200)))
                .isEqualTo(Decline.Reason.OUT_OF_STOCK);
        place(Calls.checkout(shopper, "three", merchant, "pot", 3, 150));
        assertThat(rejection(Calls.changePrice(merchant, "none", "lid", 50)))
                .isEqualTo(Rejection.Reason.UNKNOWN_PRODUCT);
    }

    @Test
    void theStoreTakesNothingOfANewPriceThatPricingDidNotSee() {
        var unseen = dev.tallowpay.store.api.v4.Request.newBuilder();
        unseen.getCommandBuilder()
                .getWriteBuilder()
                .setOwner(Names.merchant(Party.MERCHANT.id(merchant)))
                .setKey(Key.newBuilder().setText(Names.text("cheaper")))
                .setChangeStock(ChangeStock.newBuilder().setSku("pot").setChange(Requests.NO_CHANGE));

        assertThat(Trusted.parse(
                                Answer.parser(),
                                world.shards.get(1).serve(unseen.build().toByteArray()))
                        .getInvalid())
                .isEqualTo("an amount is out of range");
    }

    @Test
    void anOldReservationSellsNothingThatHasBeenLimitedSince() {
        Request.Builder both = buy("k", 3);
        both.getCheckoutBuilder()
                .setExpectedTotal(400)
                .getBasketBuilder()
                .mergeFrom(buyTea("k", 1, 100).getCheckout().getBasket());
        reserveAllAndLoseTheLedgers(both);
        world.ask(Calls.limit(merchant, "none", "tea", 100, 0));

        assertThat(rejection(both)).isEqualTo(Rejection.Reason.PRICES_UNAVAILABLE);
        world.time.pass(Duration.ofSeconds(5));
        assertThat(decline(both)).isEqualTo(Decline.Reason.OUT_OF_STOCK);
    }

    private void reserveAllAndLoseTheLedgers(Request.Builder checkout) {
        world.onServed = (_, request) -> {
            if (request.getCommand().hasReserve()) {
                world.onServed = (_, _) -> {};
                world.restartLedger(0);
                world.restartLedger(1);
            }
        };
        assertThat(world.attempt(0, checkout)).isInstanceOf(Reply.Unknown.class);
        assertThat(stock()).isZero();
    }

    @Test
    void unitsThatWerePaidForDoNotReturnHoweverLongTheShoppersShardIsAway() {
        world.onServed = (_, request) -> {
            if (request.getCommand().getWrite().hasCheckout()) {
                world.shardOf(shopper).freeze();
            }
        };
        place(buy("k", 3));
        world.time.pass(Duration.ofMinutes(1));
        assertThat(stock()).isZero();

        world.shardOf(shopper).thaw();
        world.time.pass(Duration.ofSeconds(5));
        assertThat(stock()).isZero();
        assertThat(world.balance(merchant)).isEqualTo(300);
    }

    @Test
    void aReplayIsAnsweredWhileTheMerchantsShardIsDown() {
        String order = place(buy("k", 1));
        world.shardOf(merchant).handler = (_, done) -> done.accept(new Reply.Refused(Cause.UNAVAILABLE));

        assertThat(place(buy("k", 1))).isEqualTo(order);
        assertThat(rejection(buy("new", 1))).isEqualTo(Rejection.Reason.PRICES_UNAVAILABLE);
    }

    @Test
    void aReservationThatIsCaughtByAStallEndsAsATimeout() {
        place(buy("k", 1));
        world.shardOf(merchant).handler = (_, done) -> done.accept(new Reply.Unknown(Cause.EXPIRED));

        assertThat(world.attempt(0, buy("new", 1))).isEqualTo(new Reply.Unknown(Cause.EXPIRED));
    }

    /** The gateway sends it again if it is too late to refuse it: see its {@code PostponedTest}. */
    @Test
    void aCheckoutThatHasBeenHeldAndFindsTheStockAwayCanBeSentAgain() {
        place(buy("k", 1));
        Service serving = world.shardOf(merchant).handler;
        world.shardOf(merchant).handler = (_, done) -> done.accept(new Reply.Refused(Cause.STALLED));
        world.network.nextDelay = Duration.ofMillis(500);

        Reply reply = world.attempt(0, buy("new", 1));

        assertThat(World.answer(reply).getRejection().getReason()).isEqualTo(Rejection.Reason.PRICES_UNAVAILABLE);
        world.shardOf(merchant).handler = serving;
        place(buy("new", 1));
        assertThat(stock()).isEqualTo(1);
    }

    @Test
    void aSecondStepIsRefusedWhileThatIsQuick() {
        loseTheShoppersShard();

        assertThat(world.attempt(0, buy("quick", 1))).isEqualTo(new Reply.Refused(Cause.UNAVAILABLE));
    }

    @Test
    void aSecondStepIsNotRefusedAfterASlowFirst() {
        loseTheShoppersShard();
        Service stock = Objects.requireNonNull(world.shardOf(merchant).handler);
        world.shardOf(merchant).handler =
                (call, done) -> world.time.after(Duration.ofMillis(120), () -> stock.call(call, done));

        assertThat(rejection(buy("slow", 1))).isEqualTo(Rejection.Reason.PRICES_UNAVAILABLE);
    }

    private void loseTheShoppersShard() {
        place(buy("k", 1));
        world.shardOf(shopper).handler = (_, done) -> done.accept(new Reply.Refused(Cause.UNAVAILABLE));
        for (World.Member ledger : world.ledgers) {
            Service handler = Objects.requireNonNull(ledger.host().handler);
            // As real links leave the context, once the reservation has been sent.
            ledger.host().handler = (call, done) -> {
                CallContext context = call.context().withRefuseBy(CallContext.refuseByFor(world.time.nanos()));
                context.feedback().sentOn();
                handler.call(new Call(context, call.shard(), call.body()), done);
            };
        }
    }

    @Test
    void aProductWithoutALimitIsStillOneCall() {
        List<Call> calls = new ArrayList<>();
        world.onServed = (call, _) -> calls.add(call);
        place(buyTea("k", 1, 100));

        assertThat(calls).filteredOn(call -> call.context().flow().live()).hasSize(1);
    }

    private List<Response> crowd(String key) {
        return crowd(key, 200);
    }

    private List<Response> crowd(String key, int buyers) {
        List<Response> answers = new ArrayList<>();
        for (int i = 0; i < buyers; i++) {
            world.send(
                    i % 2,
                    Calls.checkout("shopper:c" + i, key, merchant, "pot", 1, 100),
                    World.BUDGET,
                    reply -> answers.add(World.answer(reply)));
        }
        world.time.runUntil(() -> answers.size() == buyers);
        return answers;
    }

    private Request.Builder buy(String key, int quantity) {
        return Calls.checkout(shopper, key, merchant, "pot", quantity, 100L * quantity);
    }

    private long stock() {
        return world.ask(Calls.product(merchant, "pot")).getProduct().getStock();
    }
}
