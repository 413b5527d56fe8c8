package dev.tallowpay.pricing;

import dev.tallowpay.domain.Background;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Findings;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Ops;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.api.Shelves;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.StoreRequest;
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
 * <p>Each query also brings back the next few rows of the shelf. So a busy node soon has the whole
 * catalog, and a quiet one does not pay for it.
 */
final class ReadThrough {
    private static final int MAX_WAITERS = 2000;

    /** A query takes no further waiter once it names this many products. */
    private static final int QUERY_PRODUCTS = 400;

    private record Waiter(List<String> products, int slot, Consumer<Lookup> done, Runnable notHere) {}

    private final Loop loop;
    private final Background store;
    private final int shard;
    private final PriceCopy copy;
    private final int prefetchRows;
    private final Counter reads;
    private final Queue<Waiter> waiting = new ArrayDeque<>();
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
    void read(List<String> products, int slot, Consumer<Lookup> done, Runnable notHere) {
        if (waiting.size() == MAX_WAITERS) {
            done.accept(new Lookup.Failed(shard, Cause.OVERLOADED));
            return;
        }
        // Waiters hold their callers' concurrency, so a crowd of them would spread this shard's stall to others.
        if (busy && loop.nanos() - busySince > PriceFeed.SILENCE.toNanos()) {
            done.accept(new Lookup.Failed(shard, Cause.STALLED));
            return;
        }
        waiting.add(new Waiter(products, slot, done, notHere));
        if (!busy) {
            next();
        }
    }

    /** Prefetches the rest of the shelf without waiting for misses, until it is done or a query fails. */
    void fetchAll() {
        fetchingAll = true;
        if (!busy) {
            next();
        }
    }

    private void query() {
        List<Waiter> served = new ArrayList<>();
        Set<String> products = new LinkedHashSet<>();
        while (!waiting.isEmpty() && products.size() < QUERY_PRODUCTS) {
            served.add(waiting.remove());
            products.addAll(served.getLast().products());
        }
        Query.Builder query = Query.newBuilder().setOwner(Shelves.OWNER).setHeedsLoss(true);
        products.forEach(product -> query.addReads(Read.newBuilder().setRow(product)));
        int rows = fetchingAll ? StoreLimits.PAGE_ITEMS : prefetchRows;
        String prefetchAfter = rows > 0 ? copy.prefetchAfter() : null;
        if (prefetchAfter != null) {
            query.addReads(Ops.scan("", prefetchAfter, rows));
        }
        long sentAt = loop.nanos();
        reads.inc();
        store.ask(
                shard,
                StoreRequest.newBuilder().setQuery(query),
                answer -> {
                    if (answer.hasDecision()) {
                        fail(served, new Lookup.Lost());
                        return;
                    }
                    Slots open = copy.openIn(answer.getFindings().getHolding());
                    Map<String, Long> prices =
                            absorb(answer.getFindings(), open, products.size(), prefetchAfter, sentAt);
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

    private Map<String, Long> absorb(
            Findings findings, Slots open, int products, @Nullable String prefetchAfter, long sentAt) {
        boolean keep = copy.accepts(findings.getChangesPosition(), findings.getChangesMark(), open, sentAt);
        Map<String, Long> prices = new HashMap<>();
        for (Found found : findings.getFoundList().subList(0, products)) {
            for (Row row : found.getRowsList()) {
                prices.put(row.getName(), row.getNumber());
                if (keep) {
                    copy.keep(row, open);
                }
            }
        }
        if (keep && prefetchAfter != null) {
            Found page = findings.getFound(products);
            copy.keepPrefetched(prefetchAfter, page.getRowsList(), page.getMore(), open);
        }
        return prices;
    }

    private Lookup lookUp(List<String> products, Map<String, Long> found, long sentAt) {
        if (Lookup.Prices.tooOld(sentAt, loop)) {
            return new Lookup.Failed(shard, Cause.EXPIRED);
        }
        long[] prices = new long[products.size()];
        for (int i = 0; i < prices.length; i++) {
            Long price = found.get(products.get(i));
            if (price == null) {
                return new Lookup.Unknown(Product.sku(Span.of(products.get(i))).text());
            }
            prices[i] = price;
        }
        return new Lookup.Prices(prices, sentAt, true);
    }
}
