package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.Request;
import dev.tallowpay.harness.history.Said;
import dev.tallowpay.harness.load.Asks.Cursor;
import dev.tallowpay.harness.load.Asks.Written;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Draws what a stream's callers ask for, and remembers the answers that later requests build on. */
final class Wants {
    private static final int REMEMBERED_ORDERS = 1_024;
    private static final int OPERATORS_PER_LANE = 16;

    private record Order(Written write, int merchant, String id, long total) {}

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
    private final List<Order> orders = new ArrayList<>();
    private final Map<Integer, Cursor> eventCursors = new HashMap<>();

    Wants(Lane lane, Stream stream, RandomGenerator random) {
        this.lane = lane;
        this.random = random;
        catalog = lane.world.catalog();
        shape = stream.shape();
        stream.mix().weights().forEach((kind, weight) -> weights[kind.ordinal()] = weight);
        totalWeight = Arrays.stream(weights).sum();
        remembersOrders = weights[Kind.REFUND.ordinal()] + weights[Kind.KEY_POLL.ordinal()] > 0;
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
            case ORDERS -> asks.page(kind, merchant, Cursor.START, shape.pageSize());
            case EVENTS ->
                asks.page(kind, merchant, eventCursors.getOrDefault(merchant, Cursor.START), shape.pageSize());
            case TOP_UP -> asks.topUp(operator(any), shopper, 1_000 + any % 9_000);
            case QUOTE -> asks.quote(shopper, merchant, product, lines);
            case PRICE_CHANGE ->
                prices.beginChange(merchantIndex, product)
                        ? asks.price(merchant, product, prices.of(merchantIndex, product) + 1)
                        : asks.quote(shopper, merchant, product, lines);
            case CHECKOUT -> checkout(shopper, merchantIndex, product, lines);
            case REFUND, KEY_POLL ->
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
    private Ask about(Kind kind, Order order, int any) {
        long amount = (any >> 16) % 2 == 0 ? order.total() / 4 : order.total() / 2 + 1;
        return kind == Kind.REFUND
                ? lane.asks.refund(order.merchant(), order.write().shopper(), order.id(), amount)
                : lane.asks.key(order.write(), false);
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
        if (kind == Kind.CHECKOUT && remembersOrders) {
            Written write = new Written(record.getId(), record.getShopper(), record.getShopper());
            Order order = new Order(write, record.getCounterpart(), answer.orderId, record.getAmount());
            if (orders.size() < REMEMBERED_ORDERS) {
                orders.add(order);
            } else {
                orders.set(lane.random.nextInt(REMEMBERED_ORDERS), order);
            }
        } else if (kind == Kind.EVENTS && !answer.events.isEmpty()) {
            eventCursors.put(
                    record.getCounterpart(),
                    new Cursor(answer.next, answer.events.getLast().getSequence()));
        }
    }
}
