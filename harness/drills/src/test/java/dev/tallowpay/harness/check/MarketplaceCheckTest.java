package dev.tallowpay.harness.check;

import static dev.tallowpay.harness.check.Planted.ANN;
import static dev.tallowpay.harness.check.Planted.PRICE;
import static dev.tallowpay.harness.check.Planted.SHOP;
import static dev.tallowpay.harness.check.Planted.answer;
import static dev.tallowpay.harness.check.Planted.applied;
import static dev.tallowpay.harness.check.Planted.read;
import static dev.tallowpay.harness.history.Names.MARKETPLACE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.FeedPage.Event;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Request;
import dev.tallowpay.harness.history.Said;
import dev.tallowpay.harness.history.Sale;
import dev.tallowpay.harness.history.Terms;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ann has paid an offer and had half of it back, and has ordered one of ten units by card. */
class MarketplaceCheckTest {
    private static final long ORDER = 7;
    private static final long CARD_ORDER = 8;
    private static final long TOTAL = 6_000;
    private static final long FEE = 100;
    private static final long CARD_FEE = 9;
    private static final long GOOD_UNTIL_US = 10_000_000;
    private static final Terms TERMS =
            Terms.newBuilder().setAdjusted(TOTAL - PRICE).setFee(FEE).build();
    private static final Terms BY_CARD =
            Terms.newBuilder().setFee(CARD_FEE).setCard(true).build();

    private final Planted run;
    private final Request.Builder offer;
    private final Request.Builder checkout;
    private final List<Event.Builder> shopsEvents = new ArrayList<>();
    private long feesSent = FEE / 2;

    MarketplaceCheckTest(@TempDir Path folder) {
        run = new Planted(folder, 0);
        run.offers = true;
        run.sale = new Sale(10, 0);
        offer = run.request(Kind.OFFER, 0, 0, read(TOTAL)).setTerms(TERMS);
        checkout = run.request(Kind.CHECKOUT, 1, TOTAL, applied(201, TOTAL).setOrder(ORDER))
                .setTerms(TERMS);
        sell(ORDER, TOTAL, FEE, TERMS);
        run.request(Kind.REFUND, 2, TOTAL / 2, applied(201, TOTAL / 2)).setAbout(ORDER);
        run.event(ANN, SHOP, Kind.REFUND, TOTAL / 2, ORDER);
        atShop(Kind.REFUND, -TOTAL / 2, -FEE / 2, ORDER);
        run.request(Kind.CHECKOUT, 3, Sale.PRICE, applied(201, Sale.PRICE).setOrder(CARD_ORDER))
                .setLines(0)
                .setTerms(BY_CARD);
        sell(CARD_ORDER, 0, 0, BY_CARD);
        run.finalState(SHOP).setStock(9);
    }

    @Test
    void aRunInWhichAllIsRightPasses() throws IOException {
        fund();
        checkout.addAttempts(answer(400, Said.REFUSED).setNumber(2).setAltered(true));
        List<Event.Builder> withRepeats = new ArrayList<>(shopsEvents);
        withRepeats.addAll(shopsEvents);

        assertThat(Planted.broken(check(withRepeats))).isEmpty();
    }

    @Test
    void aFundingThatComesTooLateMayBeDeclined() throws IOException {
        askToFund(11, holdEnded());
        expire();

        assertThat(Planted.broken(check(shopsEvents))).isEmpty();
    }

    @Test
    void aFundingInTimeThatIsDeclined() throws IOException {
        askToFund(4, holdEnded());
        expire();
        assertFinds("an answer that the API does not allow");
    }

    @Test
    void anOfferThatPaysAgainUnderAnotherKey() throws IOException {
        fund();
        checkout.addAttempts(applied(201, TOTAL).setOrder(9).setNumber(2).setAltered(true));
        sell(9, TOTAL, FEE, TERMS);
        assertFinds("an offer was accepted under another key", "a write took effect twice");
    }

    @Test
    void anOfferWithoutItsAdjustments() throws IOException {
        fund();
        offer.getAttemptsBuilder(0).setAmount(PRICE);
        assertFinds("where the prices allow");
    }

    @Test
    void anOrderThatLostItsTerms() throws IOException {
        fund();
        checkout.getTermsBuilder().setFee(FEE + 1);
        assertFinds("an applied write is not among the events");
    }

    @Test
    void aRefundThatKeepsTheFee() throws IOException {
        fund();
        shopsEvents.get(1).setChange(-TOTAL / 2).setFeeChange(0);
        assertFinds("has yielded 3000, of which 100 went as the fee");
    }

    @Test
    void feesThatAreLost() throws IOException {
        fund();
        feesSent--;
        assertFinds("the operator got 1 less in fees");
    }

    @Test
    void feesThatComeTwice() throws IOException {
        fund();
        feesSent *= 2;
        assertFinds("the operator got 59 more in fees");
    }

    @Test
    void aFundingThatDebitsNobody() throws IOException {
        askToFund(4, applied(201, 0));
        run.event(ANN, SHOP, Kind.FUND, 0, CARD_ORDER);
        atShop(Kind.FUND, Sale.PRICE, CARD_FEE, CARD_ORDER);
        assertFinds("money is not conserved: the shopper lacks a fund of 97");
    }

    @Test
    void aFundingThatDebitsTwice() throws IOException {
        fund();
        run.event(MARKETPLACE, ANN, Kind.FUND, -Sale.PRICE, CARD_ORDER);
        assertFinds("only the funder has a fund of 97");
    }

    @Test
    void aCardOrdersRefundThatGoesToTheShopper() throws IOException {
        fund();
        run.request(Kind.REFUND, 5, Sale.PRICE, applied(201, Sale.PRICE)).setAbout(CARD_ORDER);
        run.event(ANN, SHOP, Kind.REFUND, Sale.PRICE, CARD_ORDER);
        atShop(Kind.REFUND, -Sale.PRICE, -CARD_FEE, CARD_ORDER);
        assertFinds("a card order moved 97 of its shopper's money");
    }

    @Test
    void anOrderThatIsFundedAndExpires() throws IOException {
        fund();
        expire();
        assertFinds("ended more often than it began");
    }

    @Test
    void anOrderThatStaysUnfunded() throws IOException {
        assertFinds("a hold never ended");
    }

    @Test
    void aUnitThatAnUnfundedOrderKeeps() throws IOException {
        expire();
        run.finalState(SHOP).setStock(9);
        assertFinds("come to 9, but the stock was 10");
    }

    @Test
    void anOrderThatTheFeedMisses() throws IOException {
        fund();
        shopsEvents.remove(2);
        assertFinds("the feed missed event 3 of merchant:m0");
    }

    @Test
    void aFeedOutOfOrder() throws IOException {
        fund();
        Collections.swap(shopsEvents, 0, 1);
        assertFinds("the feed had a later event before event 1");
    }

    @Test
    void aFeedWhoseIdsChangeOrClash() throws IOException {
        fund();
        shopsEvents.add(shopsEvents.getFirst().clone().setId(99));
        shopsEvents.get(2).setId(2);
        assertFinds("the feed changed the id of event 1", "another event's id to event 3");
    }

    @Test
    void anEventThatOnlyTheFeedHas() throws IOException {
        fund();
        shopsEvents.add(shopsEvents.getFirst().clone().setSequence(5).setId(5));
        assertFinds("only the feed has event 5");
    }

    private void sell(long order, long paid, long fee, Terms terms) {
        run.event(ANN, SHOP, Kind.CHECKOUT, -paid, order).setTerms(terms);
        atShop(Kind.CHECKOUT, paid, fee, order).setTerms(terms);
    }

    private Event.Builder atShop(Kind kind, long amount, long fee, long order) {
        Event.Builder event = run.event(SHOP, ANN, kind, amount - fee, order).setFeeChange(fee);
        shopsEvents.add(event.setMerchant(SHOP).setId(event.getSequence()));
        return event;
    }

    private void fund() {
        askToFund(4, applied(201, 0));
        run.event(ANN, SHOP, Kind.FUND, 0, CARD_ORDER);
        run.event(MARKETPLACE, ANN, Kind.FUND, -Sale.PRICE, CARD_ORDER);
        atShop(Kind.FUND, Sale.PRICE, CARD_FEE, CARD_ORDER);
        feesSent += CARD_FEE;
    }

    private void askToFund(double atS, Attempt.Builder answer) {
        run.request(Kind.FUND, atS, Sale.PRICE, answer).setAbout(CARD_ORDER).setGoodUntilUs(GOOD_UNTIL_US);
    }

    private static Attempt.Builder holdEnded() {
        return answer(409, Said.NOT_APPLIED).setProblem("hold_ended");
    }

    private void expire() {
        run.event(ANN, SHOP, Kind.EXPIRY, 0, CARD_ORDER);
        atShop(Kind.EXPIRY, 0, 0, CARD_ORDER);
        run.finalState(SHOP).setStock(10);
    }

    private Report check(List<Event.Builder> inFeed) throws IOException {
        run.event(MARKETPLACE, SHOP, Kind.FEES, feesSent, 0);
        inFeed.forEach(event -> run.shopFeed.addEvents(event.build()));
        return run.check();
    }

    private void assertFinds(String... evidence) throws IOException {
        assertThat(Planted.evidence(check(shopsEvents))).contains(evidence);
    }
}
