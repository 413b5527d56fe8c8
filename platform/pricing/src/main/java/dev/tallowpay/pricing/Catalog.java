package dev.tallowpay.pricing;

import dev.tallowpay.domain.Background;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.LentPrices;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.Routing;
import dev.tallowpay.domain.SetPrice;
import dev.tallowpay.domain.Success;
import dev.tallowpay.domain.WantedPrices;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.Shelves;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Every merchant's prices. A shard keeps those of all its merchants under one owner, its shelf, so
 * that one query can read the products of many merchants and one scan can walk them all.
 */
final class Catalog {
    private record Shelf(PriceCopy copy, PriceFeed feed, ReadThrough readThrough, Borrower borrower) {}

    private final Routing routing;
    private final List<Shelf> shelves = new ArrayList<>();
    private final Gauge held;
    private final Gauge ageSeconds;

    Catalog(Node node, Routing routing, PricingSettings settings) {
        this.routing = routing;
        held = Gauge.builder()
                .name("tallowpay_catalog_prices")
                .help("Prices in this node's copy of the catalog")
                .register(node.metrics());
        ageSeconds = Gauge.builder()
                .name("tallowpay_catalog_age_seconds")
                .help("Time since the least recently confirmed part of the copy was known to be current")
                .register(node.metrics());
        Counter reads = Counter.builder()
                .name("tallowpay_catalog_reads_total")
                .help("Queries for prices that the copy could not give")
                .register(node.metrics());

        addShelves(node, settings, reads);
        node.onRoster(_ -> addShelves(node, settings, reads));
        node.loop().every(PriceFeed.PERIOD, this::poll);
    }

    private void addShelves(Node node, PricingSettings settings, Counter reads) {
        Background store = new Background(node, Flow.PRICE_FEED);
        int shards = node.roster().shards();
        long share = settings.tableBytes() / shards;
        shelves.forEach(shelf -> shelf.copy().limitTo(share));
        for (int shard = shelves.size(); shard < shards; shard++) {
            Coverage coverage = new Coverage(shard, routing);
            PriceCopy copy = new PriceCopy(node.loop(), coverage, share, settings.salt());
            shelves.add(new Shelf(
                    copy,
                    new PriceFeed(node.loop(), store, shard, copy),
                    new ReadThrough(node.loop(), store, shard, copy, settings.prefetchRows(), reads),
                    new Borrower(node, shard, copy)));
        }
    }

    /** The shelf is on the merchant's own shard, so the price is there in the same atomic step as the key. */
    void setPrice(Exchange exchange) {
        String merchant = Party.MERCHANT.id(exchange.view().caller().text());
        SetPrice change = exchange.request().getSetPrice();
        Mutation.Put.Builder put = Mutation.Put.newBuilder()
                .setRow(Product.name(merchant, change.getSku()))
                .setNumber(change.getPrice())
                .setPublish(true);
        Send.Builder toShelf = Send.newBuilder()
                .setOwner(Shelves.OWNER)
                .addMutations(Mutation.newBuilder().setPut(put));
        exchange.write(
                new Success.Echo(Response.PRICE_SET_FIELD_NUMBER, exchange.view()),
                Branch.newBuilder().addSends(toShelf));
    }

    /**
     * From the copy if it has them all and is current. While the store is not answering, an older copy
     * will do. A product is called unknown only by a read made after this call.
     */
    void lookUp(BasketView basket, Consumer<Lookup> done) {
        lookUp(basket, slotOf(basket), 0, done);
    }

    private void lookUp(BasketView basket, int slot, int waits, Consumer<Lookup> done) {
        int shard = routing.shardOfSlot(slot);
        Shelf shelf = shelves.get(shard);
        shelf.feed().wanted();
        Lookup.Prices copied = shelf.copy().find(basket, slot);
        if (copied != null && (shelf.copy().current() || shelf.feed().struggling())) {
            done.accept(copied);
            return;
        }
        shelf.borrower().askIfDue();
        shelf.readThrough()
                .read(
                        basket.products(),
                        slot,
                        lookup -> {
                            Lookup.Prices fallback = lookup instanceof Lookup.Failed || lookup instanceof Lookup.Lost
                                    ? shelf.copy().find(basket, slot)
                                    : null;
                            done.accept(fallback != null ? fallback : lookup);
                        },
                        () -> lookElsewhere(slot, shard, waits, more -> lookUp(basket, slot, more, done), done));
    }

    /** From a read made after this call. */
    void readAfresh(BasketView basket, Consumer<Lookup> done) {
        readAfresh(basket, slotOf(basket), 0, done);
    }

    private void readAfresh(BasketView basket, int slot, int waits, Consumer<Lookup> done) {
        int shard = routing.shardOfSlot(slot);
        shelves.get(shard)
                .readThrough()
                .read(
                        basket.products(),
                        slot,
                        done,
                        () -> lookElsewhere(slot, shard, waits, more -> readAfresh(basket, slot, more, done), done));
    }

    private void lookElsewhere(int slot, int askedShard, int waits, IntConsumer again, Consumer<Lookup> done) {
        if (!routing.tryAgain(slot, askedShard, waits, again)) {
            done.accept(new Lookup.Failed(askedShard, Cause.UNFAIR));
        }
    }

    /** Only a complete copy is lent. One that is not is completed now, since others wait for it. */
    LentPrices lend(int shard, WantedPrices wanted) {
        Shelf shelf = shelves.get(shard);
        if (shelf.copy().prefetchAfter() != null) {
            shelf.readThrough().fetchAll();
        } else if (!shelf.copy().hasReached(wanted)) {
            shelf.feed().wanted();
            shelf.feed().pollIfDue();
        } else {
            return shelf.copy().lend(wanted.getFrom());
        }
        return LentPrices.getDefaultInstance();
    }

    long pricesHeld() {
        return shelves.stream().mapToLong(shelf -> shelf.copy().size()).sum();
    }

    Duration oldestCopy() {
        return shelves.stream()
                .map(shelf -> shelf.copy().age())
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** All shards in one turn, so that polling wakes this node once. */
    private void poll() {
        held.set((double) pricesHeld());
        ageSeconds.set(oldestCopy().toMillis() / 1e3);
        shelves.forEach(shelf -> shelf.feed().pollIfDue());
    }

    private static int slotOf(BasketView basket) {
        return Placement.slotOf(Party.MERCHANT.subject(basket.merchant()).toByteArray());
    }
}
