package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.account;
import static dev.tallowpay.store.state.Build.changed;
import static dev.tallowpay.store.state.Build.deliver;
import static dev.tallowpay.store.state.Build.fence;
import static dev.tallowpay.store.state.Build.order;
import static dev.tallowpay.store.state.Build.overdue;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.products;
import static dev.tallowpay.store.state.Build.pull;
import static dev.tallowpay.store.state.Build.putProduct;
import static dev.tallowpay.store.state.Build.query;
import static dev.tallowpay.store.state.Build.refund;
import static dev.tallowpay.store.state.Build.reserveFor;
import static dev.tallowpay.store.state.Build.tick;
import static dev.tallowpay.store.state.Build.transfer;
import static dev.tallowpay.store.state.Build.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Capture;
import dev.tallowpay.store.api.v4.Catalog;
import dev.tallowpay.store.api.v4.CatalogQuery;
import dev.tallowpay.store.api.v4.Offer;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.cut.TimedCheckpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the model leaves out of stock, holds and the catalog: their bounds, and lost history. */
class ShopLimitsTest {
    private static final String SHOPPER = ownersOn(0, 2, "shopper:", 1).getFirst();
    private static final List<String> MERCHANTS = ownersOn(1, 2, "merchant:", 700);
    private static final String MERCHANT = MERCHANTS.getFirst();

    private final Path dir;
    private final Replica shoppers;
    private final Replica merchants;

    ShopLimitsTest(@TempDir Path dir) throws IOException {
        this.dir = dir;
        shoppers = new Replica(dir.resolve("0"), 0, 2);
        merchants = new Replica(dir.resolve("1"), 1, 2);
    }

    @AfterEach
    void close() {
        shoppers.close();
        merchants.close();
    }

    @Test
    void aSaleTakesItsUnitsEvenIfACutLacksItsReservation() throws IOException {
        stock(MERCHANT, 5);
        merchants.state().checkpoint(dir.resolve("cut"));
        Request checkout = transfer(SHOPPER, "k", MERCHANT, 7);
        long id = merchants.ask(reserveFor(checkout)).getReserved().getReservation();
        shoppers.decide(changed(checkout, write -> write.getCheckoutBuilder().setReservation(id)));
        merchants.state().restore(dir.resolve("cut"), () -> false);
        shoppers.settleWith(merchants);
        assertThat(merchants
                        .ask(products(MERCHANT, "", 1))
                        .getFindings()
                        .getProducts()
                        .getProducts(0)
                        .getStock())
                .isEqualTo(4);
    }

    /** The merchant's clock is ahead of the shopper's, which is what could put a payment before its reservation. */
    @ParameterizedTest
    @CsvSource({"50,second", "150,second", "199,second", "200,first", "250,first"})
    void aUnitThatWasPaidDuringACutIsNotSoldAgain(long cutMs, String buyer) throws IOException {
        stock(MERCHANT, 1);
        Map<Replica, TimedCheckpoint> cut = Map.of(
                merchants,
                new TimedCheckpoint(cutMs, dir.resolve("merchants")),
                shoppers,
                new TimedCheckpoint(cutMs, dir.resolve("shoppers")));
        Request checkout = transfer(SHOPPER, "first", MERCHANT, 7);
        Answer reserved = askAt(200, merchants, reserveFor(checkout), cut);
        Request payment = changed(
                checkout,
                write -> write.getCheckoutBuilder()
                        .setReservation(reserved.getReserved().getReservation()));
        askAt(
                100,
                shoppers,
                payment.toBuilder().setAfterMs(reserved.getTimeMs()).build(),
                cut);
        cut.keySet().forEach(group -> askAt(300, group, tick(), cut));
        merchants.state().restore(dir.resolve("merchants"), () -> false);
        shoppers.state().restore(dir.resolve("shoppers"), () -> false);

        buyIfInStock("second");
        shoppers.settleWith(merchants);

        assertThat(merchants.references(MERCHANT)).containsExactly(buyer);
    }

    @Test
    void aPaidUnitWhoseReservationWasLostIsNotSoldAgain() throws IOException {
        stock(MERCHANT, 1);
        merchants.state().checkpoint(dir.resolve("copy"));
        buyIfInStock("first");
        merchants.state().restore(dir.resolve("copy"), () -> false);
        merchants.ask(Build.acceptLoss());

        buyIfInStock("second");
        shoppers.settleWith(merchants);

        assertThat(merchants.references(MERCHANT)).containsExactly("first");
    }

    private static Answer askAt(long clockMs, Replica group, Request command, Map<Replica, TimedCheckpoint> cut) {
        var entry = new LogEntry(group.state().appliedIndex() + 1, 1, 0, clockMs, List.of(command.toByteArray()));
        TimedCheckpoint checkpoint = Objects.requireNonNull(cut.get(group));
        boolean begun = checkpoint.writeIfDue(entry.timeAfter(0), group.state());
        Answer answer = Replica.response(group.state().apply(entry, true).getFirst());
        if (begun) {
            assertThatCode(checkpoint::await).doesNotThrowAnyException();
        }
        return answer;
    }

    private void buyIfInStock(String key) {
        Request checkout = transfer(SHOPPER, key, MERCHANT, 7);
        long id = merchants.ask(reserveFor(checkout)).getReserved().getReservation();
        if (id != 0) {
            shoppers.decide(
                    changed(checkout, write -> write.getCheckoutBuilder().setReservation(id)));
        }
    }

    @Test
    void unitsThatReturnRaiseNoStockAboveItsLimit() {
        long most = 1_000_000_000_000L;
        stock(MERCHANT, most);
        Request checkout = held("k");
        long id = merchants.ask(reserveFor(checkout)).getReserved().getReservation();
        shoppers.decide(changed(checkout, write -> write.getCheckoutBuilder().setReservation(id)));
        shoppers.settleWith(merchants);
        assertThat(changeStock("refill", 1).getDecision().getApplied().getStock())
                .isEqualTo(most);

        assertThat(merchants.decide(
                        Build.write(MERCHANT, "void", Write.newBuilder().setVoidHold(Build.order(SHOPPER, "k")))))
                .isEqualTo(Outcome.APPLIED);

        assertThat(changeStock("take", -1).getDecision().getApplied().getStock())
                .isEqualTo(most - 1);
    }

    private Answer changeStock(String key, long change) {
        Write.Builder write = Write.newBuilder();
        write.getChangeStockBuilder().setSku("tea").setChange(change);
        return merchants.ask(Build.write(MERCHANT, key, write));
    }

    @Test
    void oneMerchantsOpenReservationsAreBoundedAndLeaveRoomForOthers() throws IOException {
        stock(MERCHANT, 1_000_000);
        stock(MERCHANTS.getLast(), 1);
        merchants.applyEntry(IntStream.range(0, 50_000)
                .mapToObj(i -> reserveFor(transfer(SHOPPER, "k" + i, MERCHANT, 7)))
                .toList());
        merchants.reopen();
        Request late = reserveFor(transfer(SHOPPER, "late", MERCHANT, 7));
        assertThat(merchants.decide(late)).isEqualTo(Outcome.BACKLOGGED);
        assertThat(merchants
                        .ask(reserveFor(transfer(SHOPPER, "k", MERCHANTS.getLast(), 7)))
                        .getReserved()
                        .getReservation())
                .isPositive();
        shoppers.ask(fence(merchants.ask(overdue()).getFindings().getOverdue().getReservations(1)));
        shoppers.settleWith(merchants);
        assertThat(merchants.ask(late).getReserved().getReservation()).isPositive();
    }

    @Test
    void openReservationsAreBoundedInBytesByTheRoomThatTheLeaderLogs() throws IOException {
        String sku = "x".repeat(1_000);
        for (String merchant : List.of(MERCHANT, MERCHANTS.getLast())) {
            merchants.ask(changed(
                    putProduct(merchant, "put", sku, 7),
                    write -> write.getPutProductBuilder().setStock(1_000)));
        }
        assertThat(Request.parseFrom(merchants.prepare(reserving(MERCHANT, sku, 0)
                                .clearReservationRoomBytes()
                                .build()))
                        .getReservationRoomBytes())
                .isBetween(1L, Runtime.getRuntime().maxMemory() / 8);

        List<Answer> answers = merchants.applyEntry(IntStream.range(0, 100)
                .mapToObj(i -> reserving(MERCHANT, sku, i).build())
                .toList());
        merchants.reopen();

        assertThat(answers).filteredOn(Answer::hasReserved).hasSizeBetween(25, 50);
        assertThat(merchants.decide(reserving(MERCHANT, sku, 100).build())).isEqualTo(Outcome.BACKLOGGED);
        assertThat(merchants.ask(reserving(MERCHANTS.getLast(), sku, 0).build()).hasReserved())
                .isTrue();
    }

    private static Request.Builder reserving(String merchant, String sku, int key) {
        Request.Builder request = reserveFor(transfer(SHOPPER, "k" + key, merchant, 7)).toBuilder();
        request.getCommandBuilder().getReserveBuilder().getLinesBuilder(0).setSku(sku);
        return request.setReservationRoomBytes(100_000);
    }

    @Test
    void aCrowdOfHoldsExpiresOverSeveralTicksAndARestart() throws IOException {
        shoppers.applyEntry(IntStream.range(0, 600).mapToObj(i -> held("k" + i)).toList());
        shoppers.settleWith(merchants);
        for (int left : List.of(344, 88, 0)) {
            merchants.ask(tick().toBuilder().setAfterMs(1_000).build());
            assertThat(merchants
                            .ask(account(MERCHANT))
                            .getFindings()
                            .getAccount()
                            .getHeld())
                    .isEqualTo(7L * left);
            assertThat(merchants.state().tickAfter().isZero()).isEqualTo(left > 0);
            merchants.reopen();
        }
        merchants.settleWith(shoppers);
        assertThat(shoppers.balance(SHOPPER)).isZero();
    }

    @Test
    void aHeldOrderThatWasPaidTwiceIsCapturedAndRefundedAsOne() {
        shoppers.decide(held("k"));
        Parcel parcel = shoppers.ask(pull(0)).getFindings().getPulled().getParcels(0);
        merchants.ask(deliver(parcel.toBuilder().addSends(parcel.getSends(0)).build()));
        merchants.decide(write(
                MERCHANT,
                "capture",
                Write.newBuilder().setCapture(Capture.newBuilder().setOrder(order(SHOPPER, "k")))));
        assertThat(merchants.decide(refund(MERCHANT, "too much", order(SHOPPER, "k"), 15)))
                .isEqualTo(Outcome.NOT_APPLIED);
        assertThat(merchants.decide(refund(MERCHANT, "all", order(SHOPPER, "k"), 14)))
                .isEqualTo(Outcome.APPLIED);
        assertThat(merchants.balance(MERCHANT)).isZero();
    }

    @Test
    void theCatalogsPagesHaveEachOfferOnce() throws IOException {
        merchants.applyEntry(MERCHANTS.stream()
                .map(merchant -> putProduct(merchant, "flushed", "a", 1))
                .toList());
        merchants.reopen();
        merchants.applyEntry(MERCHANTS.stream()
                .map(merchant -> putProduct(merchant, "buffered", "b", 2))
                .toList());
        List<Offer> offers = new ArrayList<>();
        CatalogQuery.Builder next = CatalogQuery.newBuilder().setLimit(333);
        for (boolean more = true; more; next.setAfter(offers.getLast())) {
            Catalog page = merchants
                    .readFromMemory(query(Query.newBuilder().setCatalog(next)))
                    .answer()
                    .getFindings()
                    .getCatalog();
            offers.addAll(page.getPageList());
            more = page.getMore();
        }
        assertThat(offers).doesNotHaveDuplicates().hasSize(2 * MERCHANTS.size());
    }

    private void stock(String merchant, long units) {
        merchants.decide(changed(
                putProduct(merchant, "stock", "tea", 7),
                write -> write.getPutProductBuilder().setStock(units)));
    }

    private static Request held(String key) {
        return changed(
                transfer(SHOPPER, key, MERCHANT, 7),
                write -> write.getCheckoutBuilder().setHoldS(1));
    }
}
