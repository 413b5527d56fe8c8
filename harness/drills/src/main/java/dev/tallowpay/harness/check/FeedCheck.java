package dev.tallowpay.harness.check;

import static dev.tallowpay.harness.check.Breaches.Case.NO_REQUEST;
import static dev.tallowpay.harness.check.Breaches.Rule.DURABLE_ONCE;
import static dev.tallowpay.harness.check.Breaches.Rule.RIGHT_ANSWERS;

import dev.tallowpay.harness.check.Fact.Source;
import dev.tallowpay.harness.history.FeedPage;
import dev.tallowpay.harness.history.FeedPage.Event;
import dev.tallowpay.harness.history.FinalState;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.Sale;
import dev.tallowpay.harness.history.ShopFeedPage;
import java.util.HashMap;
import java.util.Map;

/** Follows the final read of each owner's events to their balance, and files each event under its shopper. */
final class FeedCheck {
    /** The final read comes after everything but the end of a write that is still in doubt. */
    private static final long AT_THE_END = Faults.FOREVER - 1;

    private static final class Feed {
        long sequence;
        long balance;
        long ordersDigest;
        long held;
        long unitsSold;
        long fees;
    }

    private final long openingCredit;
    private final Breaches breaches;
    private final Buckets.Writer facts;
    private final CompletenessCheck completeness;
    private final Map<Integer, Feed> beingRead = new HashMap<>();

    /** By merchant, the highest sequence that the marketplace's feed has given. */
    private final Map<Integer, Long> shopFeedSequences = new HashMap<>();

    FeedCheck(long openingCredit, Breaches breaches, Buckets.Writer facts, CompletenessCheck completeness) {
        this.completeness = completeness;
        this.openingCredit = openingCredit;
        this.breaches = breaches;
        this.facts = facts;
    }

    void page(FeedPage page) {
        int owner = page.getOwner();
        Feed feed = feed(owner);
        for (Event event : page.getEventsList()) {
            if (event.getSequence() != feed.sequence + 1) {
                breaches.add(
                        RIGHT_ANSWERS,
                        "event " + event.getSequence() + " follows event " + feed.sequence,
                        NO_REQUEST,
                        owner);
            }
            feed.sequence = event.getSequence();
            feed.balance += event.getChange();
            if (feed.balance < 0 && event.getChange() < 0 && !Names.isOperator(owner)) {
                breaches.add(DURABLE_ONCE, "event " + feed.sequence + " overdraws the account", NO_REQUEST, owner);
            }
            if (event.getKind() == Kind.CHECKOUT.ordinal()) {
                feed.ordersDigest += event.getOrder();
            }
            feed.fees += event.getFeeChange();
            followSale(owner, feed, event);
            file(owner, event);
        }
    }

    void shopPage(ShopFeedPage page) {
        for (Event event : page.getEventsList()) {
            boolean repeat = event.getSequence() <= shopFeedSequences.getOrDefault(event.getMerchant(), 0L);
            shopFeedSequences.merge(event.getMerchant(), event.getSequence(), Math::max);
            Source source = repeat ? Source.SHOP_FEED_REPEAT : Source.SHOP_FEED_EVENT;
            facts.add(factOf(event.getMerchant(), event, source).setFeedId(event.getId()));
        }
    }

    private void followSale(int owner, Feed feed, Event event) {
        feed.held += event.getHeldChange();
        Kind kind = Kind.of(event.getKind());
        if (Sale.bought(event.getKind(), moved(event)) || event.getTerms().getCard()) {
            feed.unitsSold++;
        } else if (kind == Kind.VOID || kind == Kind.EXPIRY) {
            feed.unitsSold--;
        }
        if (event.getTimeMs() > 0 && !Names.isShopper(owner)) {
            completeness.event(owner, event.getTimeMs());
        }
    }

    private void file(int owner, Event event) {
        boolean own = Names.isShopper(owner);
        boolean marketplace = owner == Names.MARKETPLACE;
        if (marketplace && event.getKind() == Kind.FEES.ordinal()) {
            fileFees(event.getCounterparty(), -event.getChange());
            return;
        }
        if (!own && !Names.isShopper(event.getCounterparty())) {
            breaches.add(
                    DURABLE_ONCE,
                    "event " + event.getSequence() + " moves money that nobody asked to move",
                    NO_REQUEST,
                    owner);
            return;
        }
        facts.add(factOf(
                owner, event, own ? Source.OWN_EVENT : marketplace ? Source.FUNDERS_EVENT : Source.COUNTERPART_EVENT));
    }

    /** Its amount is the same on both sides. */
    private static Fact.Builder factOf(int owner, Event event, Source source) {
        boolean own = source == Source.OWN_EVENT;
        boolean buyer = own || source == Source.FUNDERS_EVENT;
        Kind kind = Kind.of(event.getKind());
        boolean buyerPays = kind.shopperPays() || kind == Kind.FUND;
        Fact.Builder fact = Fact.newBuilder()
                .setShopper(own ? owner : event.getCounterparty())
                .setCounterpart(own ? event.getCounterparty() : owner)
                .setSource(source)
                .setKind(event.getKind())
                .setAmount(buyer == buyerPays ? -moved(event) : moved(event))
                .setOrder(event.getOrder());
        if (!buyer) {
            fact.setId(event.getSequence())
                    .setGain(event.getChange() + event.getFeeChange())
                    .setFeeChange(event.getFeeChange());
        }
        return event.hasTerms() ? fact.setTerms(event.getTerms()) : fact;
    }

    private static long moved(Event event) {
        return event.getChange() + event.getHeldChange() + event.getFeeChange();
    }

    private void fileFees(int merchant, long amount) {
        facts.add(Fact.newBuilder().setShopper(merchant).setSource(Source.FEES).setAmount(amount));
    }

    void end(FinalState state) {
        int owner = state.getOwner();
        Feed feed = feed(owner);
        beingRead.remove(owner);
        if (state.getBalance() != feed.balance) {
            breaches.add(
                    DURABLE_ONCE,
                    "the balance is " + state.getBalance() + " but the events add up to " + feed.balance,
                    NO_REQUEST,
                    owner);
        }
        if (state.hasOrdersDigest() && state.getOrdersDigest() != feed.ordersDigest) {
            breaches.add(
                    RIGHT_ANSWERS, "the list of orders differs from the orders among the events", NO_REQUEST, owner);
        }
        if (state.getHeld() != feed.held) {
            breaches.add(
                    DURABLE_ONCE,
                    state.getHeld() + " is held but the events add up to " + feed.held,
                    NO_REQUEST,
                    owner);
        }
        if (feed.fees != 0) {
            fileFees(owner, feed.fees);
        }
        if (state.hasStock()) {
            facts.add(Fact.newBuilder()
                    .setShopper(owner)
                    .setSource(Source.READING)
                    .setKind(Kind.RESTOCK.ordinal())
                    .setAmount(feed.unitsSold + state.getStock()));
        }
        if (state.hasCart()) {
            facts.add(Fact.newBuilder()
                    .setShopper(owner)
                    .setSource(Source.READING)
                    .setKind(Kind.CART_READ.ordinal())
                    .setId(NO_REQUEST)
                    .setAmount(state.getCart())
                    .setFromUs(AT_THE_END)
                    .setToUs(AT_THE_END));
        }
    }

    private Feed feed(int owner) {
        return beingRead.computeIfAbsent(owner, _ -> {
            Feed feed = new Feed();
            feed.balance = Names.isShopper(owner) ? openingCredit : 0;
            return feed;
        });
    }
}
