package dev.tallowpay.ledger;

import dev.tallowpay.domain.Background;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Routing;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Fence;
import dev.tallowpay.store.api.v4.Overdue;
import dev.tallowpay.store.api.v4.OverdueQuery;
import dev.tallowpay.store.api.v4.Query;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Brings back the units of checkouts that never came to pay. It only asks: for each reservation that is overdue, the shopper's shard
 * is told to fence it, and releases it unless it has paid. So sweeping early, twice or from many ledgers is safe.
 */
final class ReservationSweep {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration BETWEEN_PAGES = Duration.ofMillis(100);

    /** Past the usual deadline. An attempt that is slower still is refused, and its retry reserves again. */
    private static final int OVERDUE_MILLIS = 3_000;

    /** For each shopper's shard. More would crowd out settlement, which carries the releases. */
    private static final int FENCES_AT_ONCE = 8;

    /** The first ledger of a merchant's shard may be cut off from a shopper's, so those behind it sweep too, less often. */
    private static final int SWEEPS_PER_BACKUP = 3;

    private final Background store;
    private final Routing routing;
    private final Settlement settlement;
    private final BitSet reading = new BitSet();

    /** By the shopper's shard, so that one which is down holds up no other. */
    private final Map<Integer, Lane> lanes = new HashMap<>();

    private long sweeps;

    private ReservationSweep(Background store, Routing routing, Settlement settlement) {
        this.store = store;
        this.routing = routing;
        this.settlement = settlement;
    }

    static void start(Background store, Routing routing, Settlement settlement) {
        Runnable sweep = new ReservationSweep(store, routing, settlement)::sweep;
        store.node().loop().every(PERIOD, () -> settlement.share(sweep));
    }

    private void sweep() {
        boolean backupsTurn = ++sweeps % SWEEPS_PER_BACKUP == 0;
        store.node().roster().groups().stream()
                .filter(shard -> settlement.isFirstFor(shard) || (backupsTurn && settlement.watches(shard)))
                .filter(shard -> !reading.get(shard))
                .forEach(shard -> read(shard, 0));
    }

    /** Those that end meanwhile move others into the part that is skipped. The next sweep finds these. */
    private void read(int shard, int skip) {
        reading.set(shard);
        OverdueQuery.Builder page = OverdueQuery.newBuilder()
                .setOlderThanMs(OVERDUE_MILLIS)
                .setSkip(skip)
                .setLimit(StoreLimits.PAGE_ITEMS);
        store.query(
                shard,
                Query.newBuilder().setOverdue(page),
                findings -> {
                    Overdue overdue = findings.getOverdue();
                    fence(overdue);
                    if (overdue.getMore()) {
                        store.node()
                                .loop()
                                .after(BETWEEN_PAGES, () -> read(shard, skip + overdue.getReservationsCount()));
                    } else {
                        reading.clear(shard);
                    }
                },
                _ -> reading.clear(shard));
    }

    private void fence(Overdue overdue) {
        for (Overdue.Item item : overdue.getReservationsList()) {
            int shard = routing.shardOf(Party.SHOPPER.subject(item.getShopper()));
            lanes.computeIfAbsent(shard, Lane::new).add(item);
        }
        lanes.values().forEach(Lane::goOn);
    }

    private final class Lane {
        final int shard;
        final SequencedSet<Overdue.Item> due = new LinkedHashSet<>();

        /** Their keys may be in an archive that is down. They go back one at a time, so that they hold up no others. */
        final SequencedSet<Overdue.Item> rejected = new LinkedHashSet<>();

        int underWay;

        Lane(int shard) {
            this.shard = shard;
        }

        void add(Overdue.Item item) {
            if (!rejected.contains(item)) {
                due.add(item);
            }
        }

        void goOn() {
            if (due.size() < FENCES_AT_ONCE && !rejected.isEmpty()) {
                due.add(rejected.removeFirst());
            }
            sendMore();
        }

        private void sendMore() {
            while (underWay < FENCES_AT_ONCE && !due.isEmpty()) {
                Overdue.Item item = due.removeFirst();
                Fence.Builder fence = Fence.newBuilder()
                        .setMerchant(item.getMerchant())
                        .setShopper(item.getShopper())
                        .setKey(item.getKey())
                        .setReservation(item.getReservation())
                        .setEpoch(ThreadLocalRandom.current().nextLong() | 1);
                underWay++;
                store.command(
                        shard,
                        Command.newBuilder().setFence(fence),
                        this::answered,
                        () -> setAside(item),
                        _ -> failed());
            }
        }

        private void answered(Answer answer) {
            underWay--;
            if (answer.hasNotHere()) {
                routing.learn(answer.getNotHere());
            }
            goOn();
        }

        private void setAside(Overdue.Item item) {
            underWay--;
            rejected.add(item);
            sendMore();
        }

        /** The next sweep finds them again. */
        private void failed() {
            underWay--;
            due.clear();
        }
    }
}
