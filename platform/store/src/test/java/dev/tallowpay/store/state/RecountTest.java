package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.changed;
import static dev.tallowpay.store.state.Build.order;
import static dev.tallowpay.store.state.Build.overdue;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.products;
import static dev.tallowpay.store.state.Build.putProduct;
import static dev.tallowpay.store.state.Build.reserveFor;
import static dev.tallowpay.store.state.Build.tick;
import static dev.tallowpay.store.state.Build.transfer;
import static dev.tallowpay.store.state.Build.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.cut.Sales;
import dev.tallowpay.store.api.v4.CloseKey;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Reconcile;
import dev.tallowpay.store.api.v4.Recount;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Seal;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.cut.SalesCount;
import dev.tallowpay.store.format.KnownCommands;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The merchant's shard goes back to a copy, at each stage of a sale whose payment survives. */
class RecountTest {
    private static final String SHOPPER = ownersOn(0, 2, "shopper:", 1).getFirst();
    private static final String MERCHANT = ownersOn(1, 2, "merchant:", 1).getFirst();
    private static final String FUNDER = ownersOn(0, 2, "operator:", 1).getFirst();

    private final Path dir;
    private final Replica shoppers;
    private final Replica merchants;
    private long nowMs;
    private int names;

    RecountTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        shoppers = new Replica(dir.resolve("0"), 0, 2);
        merchants = new Replica(dir.resolve("1"), 1, 2);
    }

    @AfterEach
    void close() {
        shoppers.close();
        merchants.close();
    }

    /** The steps are the reservation, the payment and its delivery. */
    @ParameterizedTest
    @CsvSource({"0,2", "0,3", "1,2", "1,3", "3,3"})
    void aPaidUnitComesOffOnce(int stepsInCopy, int stepsMade) throws IOException {
        setStock(5);
        List<Path> copies = new ArrayList<>(List.of(copy(merchants)));
        Request payment = reserve(checkout());
        copies.add(copy(merchants));
        shoppers.decide(payment);
        copies.add(copies.getLast());
        if (stepsMade == 3) {
            shoppers.settleWith(merchants);
        }
        copies.add(copy(merchants));

        lose(merchants, copies.get(stepsInCopy));
        merchants.reopen();
        assertThat(merchants.decide(reserveFor(checkout()))).isEqualTo(Outcome.HISTORY_LOST);
        assertThat(merchants.state().status()).containsKey("awaits_recount");
        assertThat(shoppers.state().status()).doesNotContainKey("awaits_recount");
        Request recount = recount();
        merchants.ask(recount);

        assertThat(stock()).isEqualTo(4);
        assertThat(merchants.ask(overdue()).getFindings().getOverdue().getReservationsList())
                .isEmpty();
        sell();
        assertThat(stock()).isEqualTo(3);
    }

    @Test
    void aCountSaysThatASaleIsOnItsWay() throws IOException {
        setStock(1);
        shoppers.decide(reserve(checkout()));
        merchants.ask(Build.acceptLoss());

        assertThat(count(inDoubt(), OutputStream.nullOutputStream()))
                .extracting(Sales::getInTransit)
                .containsExactly(true, false);
    }

    @Test
    void aLostReservationCannotPayAfterTheRecount() throws IOException {
        setStock(1);
        Path copy = copy(merchants);
        Request late = reserve(checkout());
        lose(merchants, copy);
        recount();
        sell();
        shoppers.reopen();

        assertThat(shoppers.ask(late).getRejection().getReason()).isEqualTo(Rejection.Reason.RESERVATION_FENCED);
        shoppers.settleWith(merchants);
        assertThat(stock()).isZero();
    }

    @Test
    void aSecondLossTakesOffOnlyItsOwnSalesSealedOrNot() throws IOException {
        setStock(9);
        for (int left : List.of(6, 3)) {
            sell();
            seal();
            Path copy = copy(merchants);
            sell();
            seal();
            sell();
            lose(merchants, copy);
            recount();
            assertThat(stock()).isEqualTo(left);
        }
    }

    @Test
    void salesFromBeforeTheStockWasSetDoNotCount() throws IOException {
        setStock(9);
        Path unpaid = copy(shoppers);
        sell();
        lose(shoppers, unpaid);
        for (int segment = 0; segment < 3; segment++) {
            seal();
            sell();
        }
        setStock(2);
        Path copy = copy(merchants);
        sell();
        seal();
        lose(merchants, copy);
        recount();

        assertThat(stock()).isEqualTo(1);
    }

    @Test
    void aSaleWithoutItsPaymentHidesNoPaymentWithoutItsSale() throws IOException {
        setStock(2);
        Path unpaid = copy(shoppers);
        sell();
        lose(shoppers, unpaid);
        Path copy = copy(merchants);
        sell();
        lose(merchants, copy);
        recount();

        assertThat(stock()).isZero();
    }

    @Test
    void settingTheStockDoesNotEndTheDoubt() throws IOException {
        setStock(1);
        Path copy = copy(merchants);
        sell();
        lose(merchants, copy);
        setStock(1);

        assertThat(merchants.decide(reserveFor(checkout()))).isEqualTo(Outcome.HISTORY_LOST);
        recount();
        assertThat(stock()).isZero();
    }

    @Test
    void aHeldUnitThatWasFreedAndSoldInWhatIsLostIsNotFreedAgain() throws IOException {
        setStock(1);
        shoppers.decide(reserve(changed(
                transfer(SHOPPER, "held", MERCHANT, 7),
                write -> write.getCheckoutBuilder().setHoldS(86_400))));
        shoppers.settleWith(merchants);
        Path copy = copy(merchants);
        Request voiding = write(MERCHANT, "void", Write.newBuilder().setVoidHold(order(SHOPPER, "held")));
        merchants.decide(voiding);
        sell();
        lose(merchants, copy);
        recount();
        reconcile();

        assertThat(merchants.decide(voiding)).isEqualTo(Outcome.APPLIED);
        assertThat(stock()).isZero();
    }

    @Test
    void aVoidOfAnOrderThatWasPaidAgainReturnsAllUnitsAndBothPayments() throws IOException {
        setStock(2);
        Path unpaid = copy(shoppers);
        hold();
        lose(shoppers, unpaid);
        hold();

        merchants.decide(write(MERCHANT, "void", Write.newBuilder().setVoidHold(order(SHOPPER, "held"))));
        merchants.settleWith(shoppers);

        assertThat(stock()).isEqualTo(2);
        assertThat(merchants
                        .ask(Build.account(MERCHANT))
                        .getFindings()
                        .getAccount()
                        .getHeld())
                .isZero();
        assertThat(shoppers.balance(SHOPPER)).as("the charge that was lost").isEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void aHoldThatItsMerchantHasLostExpiresOnceAndOnTime(boolean sealed, boolean recountFirst) throws IOException {
        setStock(1);
        Path unsold = copy(merchants);
        seal();
        hold();
        long expiresMs = nowMs + 86_400_000;
        if (sealed) {
            seal();
        }
        lose(merchants, unsold);
        if (recountFirst) {
            recount();
        }

        List<Request> restoring = lostHolds();
        restoring.forEach(merchants::ask);
        seal();
        restoring.forEach(merchants::ask);
        if (!recountFirst) {
            recount();
        }
        reconcile();

        passTo(expiresMs - 1);
        assertThat(stock()).isZero();
        passTo(expiresMs);
        merchants.settleWith(shoppers);
        assertThat(shoppers.balance(SHOPPER)).isZero();
        assertThat(stock()).isOne();
        assertThat(lostHolds()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0,false", "0,true", "1,false", "1,true", "2,false", "2,true"})
    void theUnitsOfOrdersThatWereUndoneInWhatIsLostReturnOnce(int ordersInTheCopy, boolean sealed) throws IOException {
        setStock(5);
        List<Path> copies = new ArrayList<>(List.of(copy(merchants)));
        offer("expired", 3_600, false);
        copies.add(copy(merchants));
        offer("unfunded", 0, true);
        copies.add(copy(merchants));
        offer("captured", 86_400, false);
        merchants.ask(capture("captured"));
        Request voiding = changed(capture("unfunded"), write -> write.setVoidHold(Build.order(SHOPPER, "unfunded")));
        merchants.ask(voiding);
        passTo(nowMs + 3_600_000);
        merchants.settleWith(shoppers);
        assertThat(stock()).isEqualTo(4);
        if (sealed) {
            seal();
        }

        lose(merchants, copies.get(ordersInTheCopy));
        recount();
        reconcile();
        merchants.ask(voiding);
        passTenMinutes();

        assertThat(stock()).as("all but the captured unit").isEqualTo(4);
    }

    @Test
    void aLostHoldWhoseShopperKnowsOfItsEndStaysAway() throws IOException {
        setStock(1);
        Path unsold = copy(merchants);
        hold();
        merchants.decide(write(MERCHANT, "void", Write.newBuilder().setVoidHold(order(SHOPPER, "held"))));
        merchants.settleWith(shoppers);
        lose(merchants, unsold);

        assertThat(lostHolds()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,false"})
    void aShopperGetsALostEndOnceIfItStillHasThePayment(boolean paid, boolean sealed) throws IOException {
        setStock(1);
        Path unpaid = copy(shoppers);
        hold();
        if (sealed) {
            seal();
        }
        Path held = copy(shoppers);
        merchants.decide(write(MERCHANT, "void", Write.newBuilder().setVoidHold(order(SHOPPER, "held"))));
        assertThat(lostHolds()).as("on its way").isEmpty();
        merchants.settleWith(shoppers);
        lose(shoppers, paid ? held : unpaid);
        merchants.settleWith(shoppers);
        shoppers.settleWith(merchants);
        assertThat(shoppers.balance(SHOPPER) < 0).isEqualTo(paid);

        List<Request> restoring = lostHolds();
        restoring.forEach(shoppers::ask);
        seal();
        restoring.forEach(shoppers::ask);

        assertThat(restoring).hasSize(paid ? 1 : 0);
        assertThat(shoppers.balance(SHOPPER)).isZero();
        assertThat(lostHolds()).isEmpty();
    }

    @Test
    void aLostHoldComesBackWithItsFeeAndALostCardOrderUnfunded() throws IOException {
        setStock(5);
        Path copy = copy(merchants);
        offer("held", 86_400, false);
        offer("card", 0, true);
        lose(merchants, copy);
        recount();
        reconcile();
        assertThat(stock()).isEqualTo(3);

        merchants.ask(capture("held"));
        merchants.ask(Build.fund(MERCHANT, FUNDER, "f", Build.order(SHOPPER, "card")));
        passTenMinutes();
        merchants.settleWith(shoppers);

        assertThat(lostHolds()).isEmpty();
        assertThat(merchants.balance(MERCHANT)).isEqualTo(10);
        assertThat(shoppers.balance(FUNDER)).as("two fees, less the funding").isEqualTo(4 - 7);
    }

    @Test
    void aLostCardOrderWhoseShopperKnowsThatItWasPaidComesBackPaid() throws IOException {
        setStock(5);
        Path copy = copy(merchants);
        offer("card", 0, true);
        merchants.ask(Build.fund(MERCHANT, FUNDER, "f", Build.order(SHOPPER, "card")));
        merchants.settleWith(shoppers);
        lose(merchants, copy);
        recount();
        reconcile();

        assertThat(stateOf(order(SHOPPER, "card"), merchants, MERCHANT)).isEqualTo(OrderStatus.State.PAID);
        assertThat(merchants.balance(MERCHANT)).isEqualTo(5);
        assertThat(stock()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostFundingComesBackWithItsKeyThoughTheOfferHasExpired(boolean sealed) throws IOException {
        setStock(5);
        offer("card", 0, true);
        Path copy = copy(merchants);
        OrderId order = order(SHOPPER, "card");
        Request funding = changed(Build.fund(MERCHANT, FUNDER, "f", order), write -> write.setEpoch(++names));
        merchants.ask(funding);
        merchants.settleWith(shoppers);
        if (sealed) {
            seal();
        }
        lose(merchants, copy);
        merchants.ask(recount());

        passTo((1L << 46) + 600_000);
        assertThat(merchants.decide(funding)).isEqualTo(Outcome.HISTORY_LOST);
        assertThat(merchants.decide(changed(funding, write -> write.getCloseKeyBuilder())))
                .isEqualTo(Outcome.HISTORY_LOST);
        reconcile();
        if (sealed) {
            seal();
        }
        passTenMinutes();
        merchants.settleWith(shoppers);

        assertThat(KnownCommands.OF_THIS_BUILD.unknownIn(merchants.prepare(funding), KnownCommands.NEWEST_FORMAT))
                .as("what a leader logs for the replay, at which every replica would end")
                .isEmpty();
        assertThat(merchants.ask(funding).getDecision()).matches(replay -> replay.getReplayed() && replay.hasApplied());
        assertThat(List.of(stateOf(order, merchants, MERCHANT), stateOf(order, shoppers, SHOPPER)))
                .containsOnly(OrderStatus.State.PAID);
        assertThat(stock()).isEqualTo(4);
        assertThat(merchants.balance(MERCHANT)).isEqualTo(5);
        assertThat(shoppers.balance(FUNDER)).as("its fee, less the funding").isEqualTo(2 - 7);
        assertThat(shoppers.balance(SHOPPER)).isZero();
    }

    @Test
    void stepsFromBeforeFormat8AreClaimedByTheirReplaysAndNoRefundDebitsTwice() throws IOException {
        List.of(shoppers, merchants).forEach(shard -> shard.stamp(KnownCommands.LOSS_FORMAT - 1));
        setStock(5);
        offer("card", 86_400, true);
        Path copy = copy(merchants);
        OrderId order = order(SHOPPER, "card");
        Request funding = changed(Build.fund(MERCHANT, FUNDER, "f", order), write -> write.setEpoch(++names));
        List<Request> steps = List.of(funding, capture("card"), Build.refund(MERCHANT, "r", order, 1));
        assertThat(steps).map(merchants::decide).containsOnly(Outcome.APPLIED);
        long balance = merchants.balance(MERCHANT);
        merchants.settleWith(shoppers);
        List.of(shoppers, merchants).forEach(shard -> shard.stamp(KnownCommands.LOSS_FORMAT));
        lose(merchants, copy);
        recount();
        reconcile();

        assertThat(merchants
                        .ask(Build.fund(MERCHANT, "operator:another", "f", order))
                        .getDecision()
                        .hasDeclined())
                .isTrue();
        assertThat(steps).map(merchants::decide).containsOnly(Outcome.APPLIED);
        assertThat(steps).allMatch(step -> merchants.ask(step).getDecision().getReplayed());
        assertThat(merchants
                        .ask(Build.fund(MERCHANT, FUNDER, "second", order))
                        .getDecision()
                        .hasDeclined())
                .isTrue();
        assertThat(merchants.balance(MERCHANT)).isEqualTo(balance);
    }

    /** Expected to fail: see journal/what-stays-open.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void butTheCloseOfSuchAStepsKeySaysThatItWasNotApplied() throws IOException {
        List.of(shoppers, merchants).forEach(shard -> shard.stamp(KnownCommands.LOSS_FORMAT - 1));
        setStock(1);
        hold();
        Path copy = copy(merchants);
        Request capture = capture("held");
        assertThat(merchants.decide(capture)).isEqualTo(Outcome.APPLIED);
        merchants.settleWith(shoppers);
        List.of(shoppers, merchants).forEach(shard -> shard.stamp(KnownCommands.LOSS_FORMAT));
        lose(merchants, copy);
        recount();
        reconcile();

        Request close = changed(capture, write -> write.setCloseKey(CloseKey.getDefaultInstance()));

        assertThat(stateOf(order(SHOPPER, "held"), merchants, MERCHANT)).isEqualTo(OrderStatus.State.PAID);
        assertThat(merchants.ask(close).getDecision().hasDeclined())
                .as("this known issue seems cured")
                .isTrue();
    }

    @Test
    void aHoldThatHasExpiredInWhatIsLostDoesNotExpireAgain() throws IOException {
        setStock(1);
        hold();
        Path held = copy(merchants);
        passTo(nowMs + 86_400_000);
        merchants.settleWith(shoppers);
        lose(merchants, held);
        merchants.reopen();
        passTenMinutes();
        recount();
        reconcile();
        passTenMinutes();
        merchants.settleWith(shoppers);

        assertThat(shoppers.balance(SHOPPER)).isZero();
        assertThat(merchants.balance(MERCHANT)).isZero();
        assertThat(stateOf(order(SHOPPER, "held"), merchants, MERCHANT)).isEqualTo(OrderStatus.State.EXPIRED);
        assertThat(stock()).isOne();
    }

    @Test
    void aHoldThatIsSoldAfterALossNeedNotWaitForItsReconciliation() throws IOException {
        setStock(2);
        Path unsold = copy(merchants);
        sell();
        lose(merchants, unsold);
        recount();
        passTenMinutes();
        offer("new", 60, false);

        assertThat(merchants.decide(capture("new"))).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void theShopperOfAnOrderThatWasPaidTwiceGetsItsSecondEndBack() throws IOException {
        setStock(2);
        Path unpaid = copy(shoppers);
        hold();
        lose(shoppers, unpaid);
        merchants.decide(write(MERCHANT, "first", Write.newBuilder().setVoidHold(order(SHOPPER, "held"))));
        merchants.settleWith(shoppers);
        passTenMinutes();
        hold();
        Path held = copy(shoppers);
        merchants.decide(write(MERCHANT, "second", Write.newBuilder().setVoidHold(order(SHOPPER, "held"))));
        merchants.settleWith(shoppers);
        lose(shoppers, held);
        reconcile();

        assertThat(stateOf(order(SHOPPER, "held"), shoppers, SHOPPER)).isEqualTo(OrderStatus.State.VOIDED);
        assertThat(shoppers.balance(SHOPPER)).as("the charge that was lost").isEqualTo(7);
    }

    private static OrderStatus.State stateOf(OrderId order, Replica shard, String party) {
        return shard.ask(Build.query(Build.about(party).setOrder(order)))
                .getFindings()
                .getOrder()
                .getStatus()
                .getState();
    }

    @Test
    void aShopperGetsLostEndsWithNeitherAFeeNorAFundersMoney() throws IOException {
        setStock(5);
        offer("held", 86_400, false);
        offer("paid", 0, true);
        offer("voided", 86_400, true);
        Path copy = copy(shoppers);
        merchants.ask(changed(
                capture("held"), write -> write.setEpoch(1).getCaptureBuilder().setAmount(4)));
        for (String key : List.of("paid", "voided")) {
            merchants.ask(Build.fund(MERCHANT, FUNDER, key, Build.order(SHOPPER, key)));
        }
        merchants.ask(changed(capture("voided"), write -> write.setVoidHold(Build.order(SHOPPER, "voided"))));
        merchants.settleWith(shoppers);
        lose(shoppers, copy);

        List<Request> restoring = lostHolds();
        restoring.forEach(shoppers::ask);

        assertThat(restoring)
                .as("four of the shopper's, and three of the funder's")
                .hasSize(7);
        assertThat(shoppers.balance(SHOPPER)).isEqualTo(-4);
        assertThat(shoppers.balance(FUNDER))
                .as("the funding that was not voided")
                .isEqualTo(-7);
        assertThat(lostHolds()).isEmpty();
    }

    @Test
    void aHoldOnItsWayIsNotLost() throws IOException {
        shoppers.decide(changed(
                transfer(SHOPPER, "held", MERCHANT, 7),
                write -> write.getCheckoutBuilder().setHoldS(60)));

        assertThat(lostHolds()).isEmpty();
    }

    @Test
    void endingAWaitPutsNothingInDoubt() throws IOException {
        setStock(1);
        merchants.ask(command(
                Command.newBuilder().setAcceptLoss(AcceptLoss.newBuilder().setNoneKnown(true))));

        assertThat(inDoubt().getItemsList()).isEmpty();
    }

    @Test
    void aCatalogTooLargeForOneCommandIsRecountedInParts() throws IOException {
        merchants.applyEntry(IntStream.range(0, 3_000)
                .mapToObj(i -> changed(
                        putProduct(MERCHANT, "put" + i, "s".repeat(100) + i, 7),
                        write -> write.getPutProductBuilder().setStock(1)))
                .toList());
        merchants.ask(Build.acceptLoss());

        int recounted = 0;
        for (Recount part = inDoubt(); part.getItemsCount() > 0; part = inDoubt()) {
            Recount.Builder counted = part.toBuilder();
            counted.getItemsBuilderList().forEach(item -> item.setUnmatched(1_000_000));
            assertThat(merchants
                            .ask(command(Command.newBuilder().setRecount(counted)))
                            .getInvalid())
                    .isEmpty();
            recounted += part.getItemsCount();
        }

        assertThat(recounted).isEqualTo(3_000);
    }

    private void lose(Replica shard, Path copy) throws IOException {
        shard.state().restore(copy, () -> false);
        shard.beginTerm();
        passTenMinutes();
        shard.settleWith(shard.equals(merchants) ? shoppers : merchants);
        shard.ask(Build.acceptLoss());
    }

    /** As the operator's command does it. Returns its last step. */
    private Request recount() throws IOException {
        merchants.settleWith(shoppers);
        shoppers.settleWith(merchants);
        Recount.Builder recount = inDoubt().toBuilder();
        shoppers.ask(command(Command.newBuilder().setFenceAll(nowMs * StoreLimits.IDS_PER_MILLI - 1)));
        var lines = new ByteArrayOutputStream();
        assertThat(count(recount.build(), lines)).noneMatch(Sales::getInTransit);
        recount.getItemsBuilder(0)
                .setUnmatched(
                        SaleLines.unmatched(1, chunks -> chunks.accept(ByteBuffer.wrap(lines.toByteArray())), 3)[0]);
        Request request = command(Command.newBuilder().setRecount(recount));
        merchants.ask(request);
        return request;
    }

    private Recount inDoubt() throws IOException {
        try (SavedState state = SavedState.open(copy(merchants), 1, 2)) {
            return SalesCount.inDoubt(state);
        }
    }

    private List<Sales> count(Recount products, OutputStream lines) throws IOException {
        return onACut((state, recollections, folder) ->
                SalesCount.of(products, state, recollections, OrderSearch.segmentsIn(folder), lines));
    }

    /** As the operator's command finds them. */
    private List<Request> lostHolds() throws IOException {
        return new OrderSearch(List.of(copy(shoppers), copy(merchants)), 2)
                .repairs().stream()
                        .flatMap(repair -> repair.restored().stream())
                        .map(entry -> command(Command.newBuilder()
                                .setReconcile(Reconcile.newBuilder().setRestore(entry))))
                        .toList();
    }

    /** Gives every party what it has lost, and lets holds end again. */
    private void reconcile() throws IOException {
        for (Request lost : lostHolds()) {
            boolean ofMerchant =
                    lost.getCommand().getReconcile().getRestore().getOwner().hasMerchant();
            assertThat((ofMerchant ? merchants : shoppers).decide(lost)).isEqualTo(Outcome.APPLIED);
        }
        assertThat(lostHolds()).isEmpty();
        Reconcile done = Reconcile.newBuilder().setDoneThroughMs(Long.MAX_VALUE).build();
        List.of(shoppers, merchants)
                .forEach(shard -> shard.ask(command(Command.newBuilder().setReconcile(done))));
    }

    private interface Listing {
        Sales of(SavedState state, List<ByteString> recollections, Path folder) throws IOException;
    }

    private List<Sales> onACut(Listing listing) throws IOException {
        Path ofShoppers = copy(shoppers);
        Path ofMerchants = copy(merchants);
        try (SavedState first = SavedState.open(ofShoppers, 0, 2);
                SavedState second = SavedState.open(ofMerchants, 1, 2)) {
            return List.of(
                    listing.of(first, List.of(first.recollectionOf(0), second.recollectionOf(0)), ofShoppers),
                    listing.of(second, List.of(first.recollectionOf(1), second.recollectionOf(1)), ofMerchants));
        }
    }

    private Path copy(Replica shard) throws IOException {
        Path copy = dir.resolve("copy" + names++);
        shard.state().checkpoint(copy);
        return copy;
    }

    private void sell() {
        assertThat(shoppers.decide(reserve(checkout()))).isEqualTo(Outcome.APPLIED);
        shoppers.settleWith(merchants);
    }

    private void hold() {
        long epoch = ++names;
        Request order = changed(
                transfer(SHOPPER, "held", MERCHANT, 7),
                write -> write.setEpoch(epoch).getCheckoutBuilder().setHoldS(86_400));
        assertThat(shoppers.decide(reserve(order))).isEqualTo(Outcome.APPLIED);
        shoppers.settleWith(merchants);
    }

    /** A sale of 7 with a fee of 2, which goes to the funder. */
    private void offer(String key, int holdS, boolean card) {
        long epoch = ++names;
        Request order = changed(
                Build.offered(
                        transfer(SHOPPER, key, MERCHANT, 7),
                        2,
                        terms -> terms.setOperator(Build.idOf(FUNDER)).setCard(card)),
                write -> write.setEpoch(epoch).getCheckoutBuilder().setHoldS(holdS));
        assertThat(shoppers.decide(reserve(order))).isEqualTo(Outcome.APPLIED);
        shoppers.settleWith(merchants);
    }

    private static Request capture(String key) {
        Write.Builder write = Write.newBuilder();
        write.getCaptureBuilder().setOrder(Build.order(SHOPPER, key));
        return Build.write(MERCHANT, "capture " + key, write);
    }

    private Request checkout() {
        long epoch = ++names;
        return changed(transfer(SHOPPER, "k" + epoch, MERCHANT, 7), write -> write.setEpoch(epoch));
    }

    /** Returns the payment. */
    private Request reserve(Request checkout) {
        long id = merchants.ask(reserveFor(checkout)).getReserved().getReservation();
        assertThat(id).isPositive();
        return changed(checkout, write -> write.getCheckoutBuilder().setReservation(id));
    }

    private void seal() {
        List.of(shoppers, merchants)
                .forEach(shard -> shard.ask(command(Command.newBuilder().setSeal(Seal.getDefaultInstance()))));
        passTenMinutes();
    }

    private void passTenMinutes() {
        passTo(nowMs + 600_000);
    }

    private void passTo(long timeMs) {
        nowMs = timeMs;
        List.of(shoppers, merchants)
                .forEach(shard -> shard.ask(tick().toBuilder().setAfterMs(nowMs).build()));
    }

    private void setStock(long units) {
        merchants.decide(changed(
                putProduct(MERCHANT, "put" + names++, "tea", 7),
                write -> write.getPutProductBuilder().setStock(units)));
    }

    private long stock() {
        return merchants
                .ask(products(MERCHANT, "", 1))
                .getFindings()
                .getProducts()
                .getProducts(0)
                .getStock();
    }

    private static Request command(Command.Builder command) {
        return Request.newBuilder().setCommand(command).build();
    }
}
