package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.Request;
import dev.tallowpay.harness.history.Said;
import dev.tallowpay.harness.history.Sale;
import dev.tallowpay.harness.load.Asks.Cursor;
import dev.tallowpay.harness.load.Asks.Placed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Draws what a stream's callers ask for, and remembers the answers that later requests build on. */
final class Wants {
    private static final int REMEMBERED_ORDERS = 1_024;
    private static final int OPERATORS_PER_LANE = 16;
    private static final long SETTLEMENT_NANOS = 500_000_000;

    /** So few that captures and voids often meet on one order. */
    private static final int REMEMBERED_HOLDS = 64;

    private static final Set<Kind> ABOUT_ORDERS =
            Set.of(Kind.REFUND, Kind.KEY_POLL, Kind.ORDER_READ, Kind.CAPTURE, Kind.VOID);

    private final Lane lane;
    private final Catalog catalog;
    private final Shape shape;
    private final Kind[] kinds = Kind.values();
    private final double[] weights = new double[kinds.length];
    private final double totalWeight;
    private final Zipf merchants;
    private final Zipf products;
    private final RandomGenerator random;
    private final boolean remembersOrders;
    private final ShortLivedProducts shortLived;
    private final OfferAsks offers;
    private final List<Placed> orders = new ArrayList<>();
    private final List<Placed> holds = new ArrayList<>();
    private final Map<Integer, Cursor> eventCursors = new HashMap<>();

    Wants(Lane lane, Stream stream, RandomGenerator random) {
        this.lane = lane;
        this.random = random;
        catalog = lane.world.catalog();
        shape = stream.shape();
        shortLived = new ShortLivedProducts(lane.asks);
        offers = new OfferAsks(lane);
        stream.mix().weights().forEach((kind, weight) -> weights[kind.ordinal()] = weight);
        totalWeight = Arrays.stream(weights).sum();
        remembersOrders = ABOUT_ORDERS.stream().anyMatch(kind -> weights[kind.ordinal()] > 0);
        merchants = new Zipf(catalog.merchants(), shape.merchantSkew(), shape.hotMerchantShare());
        products = new Zipf(catalog.products(), shape.productSkew(), shape.hotProductShare());
    }

    /** Takes the same draws whatever has been answered so far, so that a seed gives the same requests. */
    Ask next(int shopper) {
        Kind kind = kind();
        int merchantIndex = merchants.draw(random);
        int merchant = Names.merchant(merchantIndex);
        int product = products.draw(random);
        int lines = Math.min(random.nextInt(shape.minLines(), shape.maxLines() + 1), catalog.products());
        int any = random.nextInt(Integer.MAX_VALUE);
        int cartLine = any % Math.min(Catalog.CART_LINES, catalog.products());
        Asks asks = lane.asks;
        Prices prices = lane.world.prices();
        return switch (kind) {
            case CART_ADD -> asks.cartAdd(shopper, cartLine, 1 + (any >> 8) % 3);
            case CART_REMOVE -> asks.cartRemove(shopper, cartLine);
            case CART_READ -> asks.cart(shopper);
            case BALANCE -> asks.balance(shopper);
            case CART_SET -> asks.cartSet(shopper, cartLine, (any >> 8) % 4);
            case LIMITED_CHECKOUT -> asks.limitedCheckout(shopper, merchant);
            case OFFER -> offers.offer(shopper, merchant, product, lines, any);
            case OFFERED_CHECKOUT ->
                offers.selfSigned(
                        checkout(shopper, merchantIndex, product, lines).record(), any);
            case CARD_OFFER -> offers.cardOffer(shopper, merchant);
            case RESTOCK -> asks.restock(merchant, 1 + any % 5);
            case PAYOUT -> asks.payout(shopper, operator(any), 1_000 + any % 9_000);
            case CAPTURE, VOID ->
                holds.isEmpty()
                        ? asks.limitedCheckout(shopper, merchant)
                        : about(kind, holds.get(any % holds.size()), any);
            case NEW_PRODUCT -> shortLived.next(merchant, any);
            case EXPIRY, PRODUCT_READ, PRODUCT_REMOVAL, FUND, FEES ->
                throw new IllegalStateException("no mix has " + kind);
            case ORDERS, NEWEST_ORDERS, PRODUCTS -> asks.page(kind, merchant, Cursor.START, shape.pageSize());
            case EVENTS, EVENT_WAIT ->
                asks.page(kind, merchant, eventCursors.getOrDefault(merchant, Cursor.START), shape.pageSize());
            case TOP_UP -> asks.topUp(operator(any), shopper, 1_000 + any % 9_000);
            case QUOTE -> asks.quote(shopper, merchant, product, lines);
            case PRICE_CHANGE ->
                prices.beginChange(merchantIndex, product)
                        ? asks.price(merchant, product, prices.of(merchantIndex, product) + 1)
                        : asks.quote(shopper, merchant, product, lines);
            case CHECKOUT -> checkout(shopper, merchantIndex, product, lines);
            case REFUND, KEY_POLL, ORDER_READ ->
                orders.isEmpty()
                        ? checkout(shopper, merchantIndex, product, lines)
                        : about(kind, orders.get(any % orders.size()), any);
        };
    }

    private Kind kind() {
        double left = random.nextDouble(totalWeight);
        Kind drawn = Kind.CHECKOUT;
        for (int i = 0; i < kinds.length && left >= 0; i++) {
            if (weights[i] > 0) {
                drawn = kinds[i];
                left -= weights[i];
            }
        }
        return drawn;
    }

    private Ask checkout(int shopper, int merchantIndex, int first, int lines) {
        long total = 0;
        for (int line = 0; line < lines; line++) {
            int product = catalog.product(first, line);
            total += lane.world.prices().of(merchantIndex, product) * Catalog.quantity(product);
        }
        return lane.asks.checkout(shopper, Names.merchant(merchantIndex), first, lines, total);
    }

    /** Refunds are of a quarter or of just over half, so that some orders are asked for more than was paid. */
    private Ask about(Kind kind, Placed order, int any) {
        long amount = (any >> 16) % 2 == 0 ? order.total() / 4 : order.total() / 2 + 1;
        return switch (kind) {
            case REFUND -> lane.asks.refund(order.merchant(), order.write().shopper(), order.id(), amount);
            case CAPTURE -> lane.asks.capture(order, (any >> 17) % 2 == 0 ? amount : order.total());
            case VOID -> lane.asks.voidHold(order);
            case ORDER_READ ->
                lane.asks.order(
                        order,
                        (any >> 16) % 2 == 0 ? order.merchant() : order.write().shopper());
            default -> lane.asks.key(order.write(), false);
        };
    }

    private void remember(Placed order, List<Placed> among, int most) {
        if (among.size() < most) {
            among.add(order);
        } else {
            among.set(lane.random.nextInt(most), order);
        }
    }

    /** No two lanes share an operator, so each can audit its own. */
    private int operator(int any) {
        int place = (int) (Names.firstRequestId(lane.world.part(), lane.index) >>> 32);
        return Names.operator(place * OPERATORS_PER_LANE + any % OPERATORS_PER_LANE);
    }

    void learn(Call call) {
        Request.Builder record = call.ask.record();
        Body answer = call.answer;
        Kind kind = call.ask.kind();
        if (kind == Kind.PRICE_CHANGE && call.result != Said.UNKNOWN) {
            int merchant = Names.index(record.getCounterpart());
            lane.world.prices().endChange(merchant, record.getProduct(), call.result == Said.APPLIED);
        }
        if (answer == null || call.result != Said.APPLIED) {
            return;
        }
        shortLived.succeeded(call.ask);
        if (kind == Kind.CHECKOUT && remembersOrders && !record.getTerms().getCard()) {
            paid(Placed.by(call.ask, answer));
        } else if (!answer.events.isEmpty()) {
            eventCursors.put(
                    record.getCounterpart(),
                    new Cursor(answer.next, answer.events.getLast().getSequence()));
        }
    }

    /** Later requests may be about this order. */
    void paid(Placed order) {
        remember(order, orders, REMEMBERED_ORDERS);
        if (order.total() == Sale.PRICE && catalog.sale().heldBy(order.merchant())) {
            // A merchant hears of an order once it has settled.
            lane.timers.set(
                    Timers.of(() -> remember(order, holds, REMEMBERED_HOLDS)), System.nanoTime() + SETTLEMENT_NANOS);
        }
    }
}
