package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.FeedPage;
import dev.tallowpay.harness.history.FinalState;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.load.Asks.Cursor;
import dev.tallowpay.harness.load.Batch.Task;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One lane's share of the final read. It records what the API says, and judges nothing. */
final class Audit {
    private static final int ORDERS_READ_ONE_IN = 32;

    private final Lane lane;
    private final Map<Integer, Cursor> merchantCursors = new HashMap<>();

    /** Events read from merchants' feeds so far, and how many of them were orders. */
    long merchantEvents;

    long merchantOrders;

    /** What those events have taken in fees, less what the marketplace's have received. */
    long feesOnTheirWay;

    Audit(Lane lane) {
        this.lane = lane;
    }

    /** Once every doubted key is closed, nothing that was sent can change the store any more. */
    Stream<Task> keys() {
        return Stream.concat(
                lane.trail.toClose.stream().map(write -> lane.trail.askAbout(write, true)),
                lane.trail.toLookUp.stream().map(write -> lane.trail.askAbout(write, false)));
    }

    /** Reads what is new in each merchant's feed. */
    Stream<Task> merchantFeeds() {
        return merchants()
                .mapToObj(merchant ->
                        batch -> feed(batch, merchant, merchantCursors.getOrDefault(merchant, Cursor.START), end -> {
                            merchantCursors.put(merchant, end);
                            batch.done();
                        }));
    }

    Stream<Task> finalStates() {
        Trail trail = lane.trail;
        BitSet shoppers = (BitSet) trail.spenders.clone();
        shoppers.or(trail.cartEditors);
        IntStream others =
                IntStream.concat(merchants(), trail.operators.stream().map(Names::operator));
        return IntStream.concat(others, shoppers.stream().map(Names::shopper))
                .mapToObj(owner -> batch -> finalState(batch, owner));
    }

    /** The marketplace waits for credits as they do, so it counts among them. */
    private IntStream merchants() {
        Catalog catalog = lane.world.catalog();
        IntStream dealt = IntStream.iterate(lane.turn(), n -> n < catalog.merchants(), n -> n + lane.turns())
                .map(Names::merchant);
        return catalog.offers() && lane.turn() == 0 ? IntStream.concat(dealt, IntStream.of(Names.MARKETPLACE)) : dealt;
    }

    private void finalState(Batch batch, int owner) {
        FinalState.Builder state = FinalState.newBuilder().setOwner(owner);
        Runnable record = () -> {
            lane.history.add(state.build());
            batch.done();
        };
        Runnable orders = Catalog.scramble(owner) % ORDERS_READ_ONE_IN == 0
                ? () -> orders(batch, state.setOrdersDigest(0), Cursor.START, record)
                : record;
        Runnable stock = lane.world.catalog().sale().on() && !Names.isShopper(owner) && !Names.isOperator(owner)
                ? () -> stock(batch, state, 0, orders)
                : orders;
        Runnable cart = Names.isShopper(owner) && lane.trail.cartEditors.get(Names.index(owner))
                ? () -> batch.ask(lane.asks.cart(owner), body -> {
                    state.setCart(body.amount);
                    orders.run();
                })
                : stock;
        feed(
                batch,
                owner,
                merchantCursors.getOrDefault(owner, Cursor.START),
                _ -> batch.ask(lane.asks.balance(owner), body -> {
                    state.setBalance(body.amount).setHeld(body.held);
                    cart.run();
                }));
    }

    private void stock(Batch batch, FinalState.Builder state, int part, Runnable atEnd) {
        if (part == lane.world.settings().parts()) {
            atEnd.run();
            return;
        }
        batch.ask(
                lane.asks.stock(state.getOwner(), part),
                body -> stock(batch, state.setStock(state.getStock() + body.stock), part + 1, atEnd));
    }

    private void feed(Batch batch, int owner, Cursor after, Consumer<Cursor> atEnd) {
        var pages = new FeedReader.Pages() {
            @Override
            public void ask(Cursor cursor, boolean guess, Consumer<Body> then) {
                Ask page = lane.asks.page(Kind.EVENTS, owner, cursor, FeedReader.PAGE);
                if (guess) {
                    batch.guess(page, then);
                } else {
                    batch.ask(page, then);
                }
            }

            @Override
            public void stuck(Cursor at) {
                failAsStuck(batch, owner, at);
            }
        };
        new FeedReader(pages, page -> record(owner, page), atEnd).readFrom(after);
    }

    private void record(int owner, Body page) {
        if (!page.events.isEmpty()) {
            lane.history.add(FeedPage.newBuilder()
                    .setOwner(owner)
                    .addAllEvents(page.events)
                    .build());
        }
        if (!Names.isShopper(owner)) {
            merchantEvents += page.events.size();
            merchantOrders += page.events.stream()
                    .filter(event -> event.getKind() == Kind.CHECKOUT.ordinal())
                    .count();
            feesOnTheirWay += page.events.stream()
                    .mapToLong(
                            event -> event.getKind() == Kind.FEES.ordinal() ? -event.getChange() : event.getFeeChange())
                    .sum();
        }
    }

    private void orders(Batch batch, FinalState.Builder state, Cursor after, Runnable atEnd) {
        batch.ask(lane.asks.page(Kind.ORDERS, state.getOwner(), after, FeedReader.PAGE), body -> {
            state.setOrdersDigest(state.getOrdersDigest() + body.ordersDigest);
            Cursor next = new Cursor(body.next, 0);
            if (!body.more) {
                atEnd.run();
            } else if (next.equals(after)) {
                failAsStuck(batch, state.getOwner(), after);
            } else {
                orders(batch, state, next, atEnd);
            }
        });
    }

    private static void failAsStuck(Batch batch, int owner, Cursor at) {
        batch.fail("a list of " + Names.subject(owner) + " has more after cursor " + at.text() + " but does not go on");
    }
}
