package dev.tallowpay.store.model;

import static dev.tallowpay.store.api.Names.merchant;
import static dev.tallowpay.store.api.Names.shopper;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Account;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Capture;
import dev.tallowpay.store.api.v4.CartLine;
import dev.tallowpay.store.api.v4.ChangePrice;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.Events;
import dev.tallowpay.store.api.v4.EventsQuery;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Product;
import dev.tallowpay.store.api.v4.ProductsQuery;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Refund;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.TopUp;
import dev.tallowpay.store.api.v4.Write;
import java.util.Base64;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rules that the simulation's sums would not notice, each by an example. */
class ModelRulesTest {
    private static final Party ANN = shopper("ann");
    private static final Party SHOP = merchant("shop");

    private final ModelCluster cluster = new ModelCluster(3);
    private long clockMs = 1_000;
    private int keys;

    @Test
    void aPartialCaptureReturnsTheRestAndBoundsRefunds() {
        write(checkout("k", 60));
        OrderId order = Requests.order(ANN, "k");
        assertThat(account(SHOP).getHeld()).isEqualTo(100);
        assertThat(reason(refund(order, 1))).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);

        assertThat(reason(capture(order, 101))).isEqualTo(Decline.Reason.CAPTURE_EXCEEDS_HOLD);
        capture(order, 70);
        assertThat(reason(refund(order, 71))).isEqualTo(Decline.Reason.REFUND_EXCEEDS_PAYMENT);
        refund(order, 20);

        assertThat(account(ANN).getBalance()).isEqualTo(ModelCluster.OPENING_CREDIT - 50);
        assertThat(cluster.find(Requests.about(ANN).setOrder(order)).getOrder().getStatus())
                .isEqualTo(OrderStatus.newBuilder()
                        .setVersion(2)
                        .setCaptured(70)
                        .setRefunded(20)
                        .build());
        assertThat(cluster.find(Requests.about(merchant("other")).setOrder(order))
                        .hasOrder())
                .isFalse();
    }

    @Test
    void aHoldThatIsDueCannotBeCapturedEvenBeforeATickAndWithAClockThatWentBack() {
        write(checkout("k", 60));
        clockMs += 60_000;
        put(OptionalLong.empty());
        clockMs = 0;

        assertThat(reason(capture(Requests.order(ANN, "k"), 1))).isEqualTo(Decline.Reason.HOLD_ENDED);
        assertThat(account(ANN).getBalance()).isEqualTo(ModelCluster.OPENING_CREDIT);
    }

    @Test
    void aRetryGetsItsOwnReservationOfTheLastUnit() {
        put(OptionalLong.of(1));
        assertThat(reserve(checkout("k", 0)))
                .isEqualTo(reserve(checkout("k", 0)))
                .isPositive();
        assertThat(cluster.ask(Requests.reserveFor(checkout("other", 0)), clockMs)
                        .getRejection()
                        .getReason())
                .isEqualTo(Rejection.Reason.STOCK_UNAVAILABLE);
    }

    @Test
    void aFenceLeavesTheKeyOpenForAnotherReservation() {
        put(OptionalLong.of(1));
        Write.Builder late = reserved(checkout("k", 0));
        cluster.windUp();

        assertThat(write(late).getRejection().getReason()).isEqualTo(Rejection.Reason.RESERVATION_FENCED);
        assertThat(write(reserved(checkout("k", 0))).getDecision().hasApplied()).isTrue();
        assertThat(stock()).isZero();
    }

    @Test
    void aReplayKeepsNoNewReservation() {
        put(OptionalLong.of(5));
        write(reserved(checkout("k", 0)));

        assertThat(write(reserved(checkout("k", 0))).getDecision().getReplayed())
                .isTrue();
        assertThat(stock()).isEqualTo(4);
    }

    @Test
    void aReleasedReservationCannotPayOnceTheKeyThatStoppedItIsForgotten() {
        put(OptionalLong.of(1));
        write(Requests.keyed(ANN, "k", "cart", addToCart()));
        Write.Builder late = reserved(checkout("k", 0));
        assertThat(write(late).getRejection().getReason()).isEqualTo(Rejection.Reason.KEY_REUSED);
        cluster.passLogTime(Writes.KEY_RETENTION_MS);
        cluster.ask(cluster.homeOf(ANN), Requests.tick(), clockMs);

        assertThat(write(late).getRejection().getReason()).isEqualTo(Rejection.Reason.RESERVATION_FENCED);
        assertThat(stock()).isEqualTo(1);
    }

    @Test
    void unitsReturnAcrossAChangeOfPriceButNotToAProductThatWasMadeAgain() {
        put(OptionalLong.of(5));
        write(reserved(checkout("first", 60)));
        write(reserved(checkout("second", 60)));
        merchantWrites(Write.newBuilder()
                .setChangePrice(ChangePrice.newBuilder().setSku("tea").setPrice(9)));
        merchantWrites(Write.newBuilder().setVoidHold(Requests.order(ANN, "first")));
        assertThat(stock()).isEqualTo(4);

        merchantWrites(Write.newBuilder().setRemoveProduct("tea"));
        put(OptionalLong.of(10));
        merchantWrites(Write.newBuilder().setVoidHold(Requests.order(ANN, "second")));
        assertThat(stock()).isEqualTo(10);
    }

    @Test
    void onlyACheckoutThatPaysClearsTheCart() {
        write(Requests.keyed(ANN, "cart", "cart", addToCart()));
        Write.Builder dear = checkout("dear", 0);
        dear.getCheckoutBuilder().setClearCart(true).addLines(Requests.line("gold", 1, 1_000_000));
        write(dear);
        assertThat(cartLines()).isEqualTo(1);

        Write.Builder cheap = checkout("cheap", 0);
        cheap.getCheckoutBuilder().setClearCart(true);
        write(cheap);
        assertThat(cartLines()).isZero();
        write(Requests.keyed(ANN, "again", "again", addToCart()));
        write(cheap);
        assertThat(cartLines()).isEqualTo(1);
    }

    @Test
    void ordersArePagedNewestFirstWithTheirPresentStatus() {
        write(checkout("a", 0));
        write(checkout("b", 0));
        refund(Requests.order(ANN, "a"), 30);
        EventsQuery.Builder page = EventsQuery.newBuilder()
                .setNewestFirst(true)
                .setOrdersOnly(true)
                .setLimit(2);

        Events first = cluster.find(Requests.about(SHOP).setEvents(page)).getEvents();
        Events second = cluster.find(Requests.about(SHOP).setEvents(page.setCursor(first.getNext())))
                .getEvents();

        assertThat(first.getEventsList()).extracting(Event::getSequence).containsExactly(2L);
        assertThat(List.of(first.getMore(), second.getMore())).containsExactly(true, false);
        assertThat(second.getEvents(0).getEntry().getStatus().getRefunded()).isEqualTo(30);
    }

    @Test
    void aTopUpNamesTheCreditThatShowsItHasArrived() {
        Party bank = IntStream.range(0, 9)
                .mapToObj(i -> Names.operator("bank" + i))
                .filter(operator -> cluster.homeOf(operator) != cluster.homeOf(ANN))
                .findFirst()
                .orElseThrow();
        Write.Builder topUp =
                Write.newBuilder().setTopUp(TopUp.newBuilder().setShopper("ann").setAmount(5));
        Applied applied = cluster.ask(Requests.command(Requests.keyed(bank, "k", "r", topUp)), clockMs)
                .getDecision()
                .getApplied();
        Query.Builder arrived = Requests.about(ANN)
                .setFindCredit(CreditQuery.newBuilder().setPayer(bank).setSerial(applied.getCredit()));

        assertThat(cluster.find(arrived).getCreditFound()).isFalse();
        cluster.settle();
        assertThat(cluster.find(arrived).getCreditFound()).isTrue();
    }

    @Test
    void aSerialIsWhatOrderIdsHaveAlwaysBegunWith() {
        assertThat(Base64.getUrlEncoder()
                        .encodeToString(Requests.order(ANN, "k").getSerial().toByteArray()))
                .isEqualTo("MDijIW-6HpVdkK3c");
    }

    private static Write.Builder checkout(String key, int holdS) {
        Checkout.Builder checkout =
                Checkout.newBuilder().setMerchant("shop").setHoldS(holdS).addLines(Requests.line("tea", 1, 100));
        return Requests.keyed(ANN, key, key, Write.newBuilder().setCheckout(checkout));
    }

    private static Write.Builder addToCart() {
        return Write.newBuilder()
                .setAddToCart(
                        CartLine.newBuilder().setMerchant("shop").setSku("tea").setQuantity(1));
    }

    private long reserve(Write.Builder checkout) {
        return cluster.ask(Requests.reserveFor(checkout), clockMs).getReserved().getReservation();
    }

    private Write.Builder reserved(Write.Builder checkout) {
        checkout.getCheckoutBuilder().setReservation(reserve(checkout));
        return checkout;
    }

    private void put(OptionalLong stock) {
        Product.Builder tea = Product.newBuilder().setSku("tea").setPrice(100);
        stock.ifPresent(tea::setStock);
        merchantWrites(Write.newBuilder().setPutProduct(tea));
    }

    private Answer capture(OrderId order, long amount) {
        return merchantWrites(Write.newBuilder()
                .setCapture(Capture.newBuilder().setOrder(order).setAmount(amount)));
    }

    private Answer refund(OrderId order, long amount) {
        return merchantWrites(
                Write.newBuilder().setRefund(Refund.newBuilder().setOrder(order).setAmount(amount)));
    }

    private Answer merchantWrites(Write.Builder operation) {
        return write(Requests.keyed(SHOP, "k" + keys++, "r", operation));
    }

    private Answer write(Write.Builder write) {
        Answer answer = cluster.ask(Requests.command(write), clockMs);
        cluster.settle();
        return answer;
    }

    private static Decline.Reason reason(Answer answer) {
        return answer.getDecision().getDeclined().getReason();
    }

    private Account account(Party party) {
        return cluster.find(Requests.about(party).setAccount(Nothing.getDefaultInstance()))
                .getAccount();
    }

    private int cartLines() {
        return cluster.find(Requests.about(ANN).setCart(Nothing.getDefaultInstance()))
                .getCart()
                .getLinesCount();
    }

    private long stock() {
        return cluster.find(Requests.about(SHOP)
                        .setProducts(ProductsQuery.newBuilder().setLimit(1)))
                .getProducts()
                .getProducts(0)
                .getStock();
    }
}
