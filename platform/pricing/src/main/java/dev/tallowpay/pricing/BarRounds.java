package dev.tallowpay.pricing;

import dev.tallowpay.domain.Background;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Routing;
import dev.tallowpay.domain.SlotRound;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.store.api.v4.Bar;
import dev.tallowpay.store.api.v4.Command;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Has every shard bar the old terms of products. It asks no pricing node, so none can hold a seller up. One round is under way at
 * a time, and whoever comes meanwhile shares the next.
 */
final class BarRounds {
    /** With the longest names they fit one request. */
    private static final int MOST_ITEMS = 400;

    private record Waiter(Bar.Item item, Consumer<Boolean> barred) {}

    private final Node node;
    private final Routing routing;
    private final Background store;
    private final SecureRandom seeds = new SecureRandom();
    private final Queue<Waiter> waiting = new ArrayDeque<>();
    private boolean busy;

    BarRounds(Node node, Routing routing) {
        this.node = node;
        this.routing = routing;
        store = new Background(node, Flow.PRICE_FEED, 0);
    }

    /** Gives true once no shard pays a checkout of the item's old terms, and false if that could not be had just now. */
    void bar(Bar.Item item, Consumer<Boolean> barred) {
        store.noEarlierThan(item.getBeforeMs());
        waiting.add(new Waiter(item, barred));
        if (!busy) {
            next();
        }
    }

    private void next() {
        busy = !waiting.isEmpty();
        if (busy) {
            node.loop().atEndOfTurn(() -> new Round().askAll());
        }
    }

    private final class Round {
        private final List<Waiter> served = new ArrayList<>();
        private final Bar.Builder bar = Bar.newBuilder().setSeed(seeds.nextLong());

        Round() {
            while (!waiting.isEmpty() && served.size() < MOST_ITEMS) {
                served.add(waiting.remove());
                bar.addItems(served.getLast().item());
            }
        }

        void askAll() {
            SlotRound.run(store, routing, Command.newBuilder().setBar(bar), this::end);
        }

        /** If this is lost, the product's next edit has it barred again. */
        private void tellMerchantsShards() {
            bar.getItemsList().stream()
                    .collect(Collectors.groupingBy(item -> routing.shardOf(Party.MERCHANT.subject(item.getMerchant()))))
                    .forEach((shard, items) -> store.command(
                            shard,
                            Command.newBuilder().setBarred(Bar.newBuilder().addAllItems(items)),
                            _ -> {},
                            _ -> {}));
        }

        private void end(boolean barred) {
            if (barred) {
                tellMerchantsShards();
            } else {
                // Those who came since would fare no better, and they hold their callers' concurrency.
                served.addAll(waiting);
                waiting.clear();
            }
            served.forEach(waiter -> waiter.barred().accept(barred));
            next();
        }
    }
}
