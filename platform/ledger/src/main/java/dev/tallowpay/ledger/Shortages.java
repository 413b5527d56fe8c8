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
import java.util.HashSet;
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

    /** Longer than a credit waits for its relay. */
    static final Duration LONGEST_WAIT = Duration.ofMillis(250);

    /** After a wait in vain, nobody waits for so long. Each waiter keeps a place in every limit before it. */
    private static final Duration REST = Duration.ofSeconds(5);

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
    private final Map<Shelf, Set<Waiter>> waiting = new HashMap<>();
    private final Set<Shelf> resting = new HashSet<>();

    Shortages(Background store, Routing routing, Settlement settlement) {
        this.store = store;
        this.routing = routing;
        this.settlement = settlement;
        loop = store.node().loop();
    }

    void await(String merchant, String sku, long units, Consumer<End> ended) {
        Shelf shelf = new Shelf(merchant, sku);
        if (resting.contains(shelf)) {
            ended.accept(End.STILL_RESERVED);
            return;
        }
        boolean first = !waiting.containsKey(shelf);
        Set<Waiter> waiters = waiting.computeIfAbsent(shelf, _ -> new LinkedHashSet<>());
        Waiter waiter = new Waiter(units, ended);
        waiters.add(waiter);
        loop.after(LONGEST_WAIT, () -> {
            if (waiters.remove(waiter)) {
                rest(shelf);
                ended.accept(End.STILL_RESERVED);
            }
        });
        if (first) {
            watch(shelf, waiters, FIRST_PAUSE);
        }
    }

    private void rest(Shelf shelf) {
        if (resting.add(shelf)) {
            loop.after(REST, () -> resting.remove(shelf));
        }
    }

    private void watch(Shelf shelf, Set<Waiter> waiters, Duration pause) {
        if (waiters.isEmpty()) {
            waiting.remove(shelf);
            return;
        }
        store.node().roster().groups().forEach(source -> settlement.hurry(source, shardOf(shelf), () -> {}));
        Duration next = pause.compareTo(LONGEST_PAUSE) < 0 ? pause.multipliedBy(2) : pause;
        loop.after(pause, () -> read(shelf, waiters, () -> watch(shelf, waiters, next)));
    }

    /** A read says nothing to those who come after it was sent, since the stock may have been raised in between. */
    private void read(Shelf shelf, Set<Waiter> waiters, Runnable then) {
        List<Waiter> asking = List.copyOf(waiters);
        Query.Builder query =
                Query.newBuilder().setOwner(Names.merchant(shelf.merchant())).setSupply(shelf.sku());
        store.query(
                shardOf(shelf),
                query,
                findings -> {
                    share(findings.getSupply(), asking, waiters);
                    then.run();
                },
                _ -> then.run());
    }

    private static void share(Supply supply, List<Waiter> asking, Set<Waiter> waiters) {
        long free = supply.getFree();
        for (Waiter waiter : asking) {
            if (waiter.units() > supply.getAtMost() && waiters.remove(waiter)) {
                waiter.ended().accept(End.SOLD);
            } else if (waiter.units() <= free && waiters.remove(waiter)) {
                free -= waiter.units();
                waiter.ended().accept(End.RETURNED);
            }
        }
    }

    private int shardOf(Shelf shelf) {
        return routing.shardOf(Party.MERCHANT.subject(shelf.merchant()));
    }
}
