package dev.tallowpay.pricing;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.domain.Background;
import dev.tallowpay.domain.LentPrices;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Routing;
import dev.tallowpay.domain.WantedPrices;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.store.api.Placement;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Every merchant's prices, with a copy for each shard. One query can read the products of many merchants of a shard. */
final class Catalog {
    private record Shelf(PriceCopy copy, PriceFeed feed, ReadThrough readThrough, Borrower borrower) {}

    private final Routing routing;
    private final Map<Integer, Shelf> shelves = new HashMap<>();
    private final Gauge held;
    private final Gauge ageSeconds;
    private final Loop loop;
    private final LookupBatch batch;
    private boolean polling;

    Catalog(Node node, Routing routing, PricingSettings settings) {
        this.routing = routing;
        loop = node.loop();
        batch = new LookupBatch(loop, wanted -> lookUp(wanted, 0));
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

        arrange(node, settings, reads);
        node.onRoster(_ -> arrange(node, settings, reads));
    }

    /** A node that has never been asked for a price has no copy to keep, and sleeps. */
    private void startPolling() {
        if (!polling) {
            polling = true;
            loop.atEveryBeat(PriceFeed.PERIOD, 0, this::poll);
        }
    }

    private void arrange(Node node, PricingSettings settings, Counter reads) {
        Background store = new Background(node, Flow.PRICE_FEED, 0);
        List<Integer> shards = node.roster().groups();
        long share = settings.tableBytes() / shards.size();
        shelves.keySet().retainAll(shards);
        shelves.values().forEach(shelf -> shelf.copy().limitTo(share));
        for (int shard : shards) {
            if (shelves.containsKey(shard)) {
                continue;
            }
            Coverage coverage = new Coverage(shard, routing);
            PriceCopy copy = new PriceCopy(node.loop(), coverage, share, settings.salt());
            shelves.put(
                    shard,
                    new Shelf(
                            copy,
                            new PriceFeed(node.loop(), store, shard, copy),
                            new ReadThrough(node.loop(), store, shard, copy, settings.prefetchRows(), reads),
                            new Borrower(node, shard, copy)));
        }
    }

    /**
     * From the copy if it has them all and is current. While the store is not answering, an older copy
     * will do. A product is called unknown only by a read made after this call.
     */
    void lookUp(BasketView basket, Consumer<Lookup> done) {
        startPolling();
        int slot = slotOf(basket);
        OfferTable offers =
                requireNonNull(shelves.get(routing.shardOfSlot(slot))).copy().offers();
        batch.add(new LookupBatch.Wanted(basket, slot, offers.prices(), offers.digestsOf(basket), done));
    }

    private void lookUp(LookupBatch.Wanted wanted, int waits) {
        BasketView basket = wanted.basket();
        int slot = wanted.slot();
        Consumer<Lookup> done = wanted.done();
        int shard = routing.shardOfSlot(slot);
        Shelf shelf = requireNonNull(shelves.get(shard));
        shelf.feed().wanted();
        Lookup.Prices copied = shelf.copy().find(basket, wanted.digests(), slot);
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
                        () -> lookElsewhere(slot, shard, waits, more -> lookUp(wanted, more), done));
    }

    /** The copy has been found to be behind. Its next checkouts would be turned back too. */
    void catchUp(BasketView basket) {
        PriceFeed feed =
                requireNonNull(shelves.get(routing.shardOfSlot(slotOf(basket)))).feed();
        feed.wanted();
        feed.pollIfDue();
    }

    /** From a read made after this call. */
    void readAfresh(BasketView basket, Consumer<Lookup> done) {
        startPolling();
        readAfresh(basket, slotOf(basket), 0, done);
    }

    private void readAfresh(BasketView basket, int slot, int waits, Consumer<Lookup> done) {
        int shard = routing.shardOfSlot(slot);
        requireNonNull(shelves.get(shard))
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
        startPolling();
        Shelf shelf = shelves.get(shard);
        if (shelf == null) {
            return LentPrices.getDefaultInstance();
        }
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
        return shelves.values().stream().mapToLong(shelf -> shelf.copy().size()).sum();
    }

    Duration oldestCopy() {
        return shelves.values().stream()
                .map(shelf -> shelf.copy().age())
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    /**
     * All shards in one turn, so that polling wakes this node once. All nodes of a machine poll on the same beats, so that a shard
     * confirms its leader once for them all.
     */
    private void poll() {
        held.set((double) pricesHeld());
        ageSeconds.set(oldestCopy().toMillis() / 1e3);
        boolean all = Math.floorDiv(loop.nanos(), PriceFeed.PERIOD.toNanos()) % PriceFeed.IDLE_PERIODS == 0;
        for (Shelf shelf : shelves.values()) {
            if (all) {
                shelf.feed().wanted();
            }
            shelf.feed().pollIfDue();
        }
    }

    private static int slotOf(BasketView basket) {
        return Placement.slotOf(Party.MERCHANT.subject(basket.merchant()).array());
    }
}
