package dev.tallowpay.pricing;

import dev.tallowpay.domain.Background;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.CatalogQuery;
import dev.tallowpay.store.api.v4.Offer;
import dev.tallowpay.store.api.v4.Query;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads prices from one shard, one query at a time. Whoever asks meanwhile shares the next query and
 * never the one in flight, which may have been answered before the price that they were told of was set.
 *
 * <p>Each query also brings back the shard's next few offers. So a busy node soon has the whole
 * catalog, and a quiet one does not pay for it.
 */
final class ReadThrough {
    private static final int MAX_WAITERS = 2000;

    /** Of all waiters. Each takes up to 250 bytes, and several shards may stall at once. */
    private static final long MAX_WAITING_PRODUCTS = Runtime.getRuntime().maxMemory() / 4_096;

    /** A query takes no further waiter once it names this many products. */
    private static final int QUERY_PRODUCTS = 400;

    private record Waiter(List<Offer> products, int slot, Consumer<Lookup> done, Runnable notHere) {}

    private final Loop loop;
    private final Background store;
    private final int shard;
    private final PriceCopy copy;
    private final int prefetchRows;
    private final Counter reads;
    private final Queue<Waiter> waiting = new ArrayDeque<>();
    private int waitingProducts;
    private boolean fetchingAll;
    private boolean busy;
    private long busySince;

    ReadThrough(Loop loop, Background store, int shard, PriceCopy copy, int prefetchRows, Counter reads) {
        this.loop = loop;
        this.store = store;
        this.shard = shard;
        this.copy = copy;
        this.prefetchRows = prefetchRows;
        this.reads = reads;
    }

    /** Calls {@code notHere} in place of {@code done} if the merchant's slot is not open on this shard. */
    void read(List<Offer> products, int slot, Consumer<Lookup> done, Runnable notHere) {
        if (waiting.size() == MAX_WAITERS || waitingProducts >= MAX_WAITING_PRODUCTS) {
            done.accept(new Lookup.Failed(shard, Cause.OVERLOADED));
            return;
        }
        // Waiters hold their callers' concurrency, so a crowd of them would spread this shard's stall to others.
        if (busy && loop.nanos() - busySince > PriceFeed.SILENCE.toNanos()) {
            done.accept(new Lookup.Failed(shard, Cause.STALLED));
            return;
        }
        waiting.add(new Waiter(products, slot, done, notHere));
        waitingProducts += products.size();
        if (!busy) {
            next();
        }
    }

    /** Prefetches the rest of the shard's offers without waiting for misses, until it is done or a query fails. */
    void fetchAll() {
        fetchingAll = true;
        if (!busy) {
            next();
        }
    }

    private void query() {
        List<Waiter> served = new ArrayList<>();
        Set<Offer> products = new LinkedHashSet<>();
        while (!waiting.isEmpty() && products.size() < QUERY_PRODUCTS) {
            served.add(waiting.remove());
            waitingProducts -= served.getLast().products().size();
            products.addAll(served.getLast().products());
        }
        CatalogQuery.Builder query = CatalogQuery.newBuilder().addAllWanted(products);
        int rows = fetchingAll ? StoreLimits.PAGE_ITEMS : prefetchRows;
        Offer prefetchAfter = rows > 0 ? copy.prefetchAfter() : null;
        if (prefetchAfter != null) {
            query.setLimit(rows);
            if (!prefetchAfter.equals(PriceCopy.START)) {
                query.setAfter(prefetchAfter);
            }
        }
        long sentAt = loop.nanos();
        reads.inc();
        store.ask(
                shard,
                Query.newBuilder().setCatalog(query),
                answer -> {
                    if (!answer.hasFindings()) {
                        fail(served, new Lookup.Lost());
                        return;
                    }
                    Slots open = copy.openIn(answer.getFindings().getCatalog().getWhereabouts());
                    Map<String, Offer> prices = absorb(answer, open, prefetchAfter, sentAt);
                    for (Waiter waiter : served) {
                        if (open.contains(waiter.slot())) {
                            waiter.done().accept(lookUp(waiter.products(), prices, sentAt));
                        } else {
                            waiter.notHere().run();
                        }
                    }
                    next();
                },
                cause -> fail(served, new Lookup.Failed(shard, cause)));
    }

    /** Those who came since would fare no better, and have waited long enough. */
    private void fail(List<Waiter> served, Lookup failure) {
        fetchingAll = false;
        served.addAll(waiting);
        waiting.clear();
        waitingProducts = 0;
        served.forEach(waiter -> waiter.done().accept(failure));
        next();
    }

    private void next() {
        fetchingAll &= copy.prefetchAfter() != null;
        busy = fetchingAll || !waiting.isEmpty();
        if (busy) {
            busySince = loop.nanos();
            loop.atEndOfTurn(this::query);
        }
    }

    private Map<String, Offer> absorb(Answer answer, Slots open, @Nullable Offer prefetchAfter, long sentAt) {
        var read = answer.getFindings().getCatalog();
        boolean keep = copy.accepts(read.getChangesPosition(), read.getChangesMark(), open, sentAt, answer.getTimeMs());
        Map<String, Offer> found = new HashMap<>();
        for (Offer offer : read.getFoundList()) {
            found.put(ProductName.of(offer).text(), offer);
            if (keep) {
                copy.keep(offer, open);
            }
        }
        if (keep && prefetchAfter != null) {
            copy.keepPrefetched(prefetchAfter, read.getPageList(), read.getMore(), open);
        }
        return found;
    }

    private Lookup lookUp(List<Offer> products, Map<String, Offer> found, long sentAt) {
        if (Lookup.Prices.tooOld(sentAt, loop)) {
            return new Lookup.Failed(shard, Cause.EXPIRED);
        }
        long[] prices = new long[products.size()];
        Terms terms = Terms.NONE;
        for (int i = 0; i < prices.length; i++) {
            Offer offer = found.get(ProductName.of(products.get(i)).text());
            if (offer == null) {
                return new Lookup.Unknown(products.get(i).getSku());
            }
            prices[i] = offer.getPrice();
            terms = terms.with(offer);
        }
        return new Lookup.Prices(prices, terms, sentAt, 0);
    }
}
