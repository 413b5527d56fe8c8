package dev.tallowpay.ledger;

import dev.tallowpay.domain.Background;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Routing;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Supply;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Checkouts that lack only units which are reserved for others. They wait here until those are sold or back, and all that wait
 * for one product share the reads that tell.
 */
final class Shortages {
    private static final Duration FIRST_PAUSE = Duration.ofMillis(5);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(40);

    /** A supply that stands still for so long, beyond its commits, has a fault behind it. Nobody waits then, since each waiter keeps a place in every limit. */
    private static final Duration STANDSTILL = Duration.ofMillis(750);

    /** A reservation ends after its payment, the delivery and receipt of an earlier parcel, and its own delivery. */
    private static final int COMMITS_TO_END = 4;

    /** A slower call has met a stall, which says nothing of the next commits. */
    private static final Duration SLOWEST_COMMIT = Duration.ofMillis(500);

    private static final Duration PAUSE_IN_STANDSTILL = Duration.ofMillis(200);

    /** So long after the last checkout that met it. */
    private static final Duration STANDSTILL_IS_WATCHED = Duration.ofSeconds(5);

    enum End {
        RETURNED,
        SOLD,
        STILL_RESERVED
    }

    private record Shelf(String merchant, String sku) {}

    private record Waiter(long units, Consumer<End> ended) {}

    private final Background store;
    private final Routing routing;
    private final Settlement settlement;
    private final Loop loop;
    private final Map<Shelf, Watch> watches = new HashMap<>();

    Shortages(Background store, Routing routing, Settlement settlement) {
        this.store = store;
        this.routing = routing;
        this.settlement = settlement;
        loop = store.node().loop();
    }

    /** @param commit how long the store took to say that the units are reserved */
    void await(String merchant, String sku, long units, Duration commit, Duration longest, Consumer<End> ended) {
        Shelf shelf = new Shelf(merchant, sku);
        boolean first = !watches.containsKey(shelf);
        Watch watch = watches.computeIfAbsent(shelf, Watch::new);
        Duration usual = commit.compareTo(SLOWEST_COMMIT) < 0 ? commit : SLOWEST_COMMIT;
        watch.patience = STANDSTILL.plus(usual.multipliedBy(COMMITS_TO_END));
        watch.add(new Waiter(units, ended), longest);
        if (first) {
            watch.goOn(FIRST_PAUSE);
        }
    }

    private final class Watch {
        private final Shelf shelf;
        private final Set<Waiter> waiters = new LinkedHashSet<>();
        private Supply supply = Supply.getDefaultInstance();
        private long changedAt = loop.nanos();
        private long askedAt;
        private Duration patience = STANDSTILL;

        Watch(Shelf shelf) {
            this.shelf = shelf;
        }

        void add(Waiter waiter, Duration longest) {
            askedAt = loop.nanos();
            if (standsStill()) {
                waiter.ended().accept(End.STILL_RESERVED);
            } else {
                waiters.add(waiter);
                loop.after(longest, () -> end(waiter, End.STILL_RESERVED));
            }
        }

        void goOn(Duration pause) {
            if (standsStill()) {
                List.copyOf(waiters).forEach(waiter -> end(waiter, End.STILL_RESERVED));
            }
            if (!waiters.isEmpty()) {
                store.node().roster().groups().forEach(source -> settlement.hurry(source, shard(), () -> {}));
                loop.after(pause, () -> read(pause.compareTo(LONGEST_PAUSE) < 0 ? pause.multipliedBy(2) : pause));
            } else if (standsStill() && loop.nanos() - askedAt < STANDSTILL_IS_WATCHED.toNanos()) {
                loop.after(PAUSE_IN_STANDSTILL, () -> read(pause));
            } else {
                watches.remove(shelf);
            }
        }

        /** A read says nothing to those who come after it was sent, since the stock may have been raised in between. */
        private void read(Duration nextPause) {
            List<Waiter> asking = List.copyOf(waiters);
            Query.Builder query = Query.newBuilder()
                    .setOwner(Names.merchant(shelf.merchant()))
                    .setSupply(shelf.sku());
            store.query(
                    shard(),
                    query,
                    findings -> {
                        if (!findings.getSupply().equals(supply)) {
                            supply = findings.getSupply();
                            changedAt = loop.nanos();
                        }
                        share(asking);
                        goOn(nextPause);
                    },
                    _ -> goOn(nextPause));
        }

        private void share(List<Waiter> asking) {
            long free = supply.getFree();
            for (Waiter waiter : asking) {
                if (waiter.units() > supply.getAtMost()) {
                    changedAt = loop.nanos();
                    end(waiter, End.SOLD);
                } else if (waiter.units() <= free && waiters.contains(waiter)) {
                    free -= waiter.units();
                    end(waiter, End.RETURNED);
                }
            }
        }

        private void end(Waiter waiter, End end) {
            if (waiters.remove(waiter)) {
                waiter.ended().accept(end);
            }
        }

        private boolean standsStill() {
            return loop.nanos() - changedAt >= patience.toNanos();
        }

        private int shard() {
            return routing.shardOf(Party.MERCHANT.subject(shelf.merchant()));
        }
    }
}
