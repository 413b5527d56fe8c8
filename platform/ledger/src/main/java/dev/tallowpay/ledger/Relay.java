package dev.tallowpay.ledger;

import dev.tallowpay.domain.Background;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.store.api.Backlog;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Pull;
import dev.tallowpay.store.api.Pulled;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.Receipts;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Query;
import io.prometheus.metrics.core.metrics.Counter;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Carries one shard's outbox to the other shards: pull, deliver, acknowledge. Nothing here has to be
 * right for money to be: a destination applies each sequence number once, and the source forgets only
 * what a destination has given a receipt for. After a failure the next pull finds the same credits.
 */
final class Relay {
    /** How long credits wait for a ledger that died with them. */
    private static final int LEASE_MILLIS = 300;

    /** How long receipts wait for slower destinations, so that they can share one log command. */
    private static final Duration RECEIPT_WAIT = Duration.ofMillis(25);

    /** A stream that filled a parcel this far is pulled again at once, as a large parcel holds up checkouts while it is applied. */
    private static final int BUSY_SENDS = 250;

    private final Loop loop;
    private final Background store;
    private final Courier courier;
    private final int source;
    private final Mover mover;
    private final Counter delivered;
    private final Runnable stirred;

    /** Destinations with a parcel on its way. Pulls leave them out, so a stalled one holds up no other. */
    private final BitSet delivering = new BitSet();

    /** Destinations to which the last delivery failed. */
    private final BitSet failing = new BitSet();

    /** By destination. One whose call has failed begins again with the smallest. */
    private final Map<Integer, ParcelSize> sizes = new HashMap<>();

    private final Receipts.Builder receipts = Receipts.newBuilder();
    private int rank;
    private long pulledAt;
    private boolean moreBehindReceipts;
    private boolean pulling;
    private boolean firstInLine;
    private long lagMillis;
    private long backlog;

    /** @param stirred runs after each pull that fails, or finds anything to do */
    Relay(Loop loop, Background store, Courier courier, int source, Counter delivered, Runnable stirred) {
        this.stirred = stirred;
        this.loop = loop;
        this.store = store;
        this.courier = courier;
        this.source = source;
        this.delivered = delivered;
        mover = new Mover(loop, store, source);
    }

    /** Its place among the ledgers that pull this shard. */
    void standAt(int place) {
        rank = place;
        firstInLine = place == 0;
    }

    /** Whether, at the last pull, the source had not lately heard from a relay of a lower rank. */
    boolean firstInLine() {
        return firstInLine;
    }

    boolean pulling() {
        return pulling;
    }

    /** As of the last pull. */
    long lagMillis() {
        return lagMillis;
    }

    long backlog() {
        return backlog;
    }

    void pull() {
        if (pulling) {
            return;
        }
        pulling = true;
        courier.expect();
        Pull.Builder pull =
                Pull.newBuilder().setLeaseMillis(LEASE_MILLIS).setRank(rank).setPaced(true);
        sizes.forEach((destination, size) -> pull.putPages(destination, size.pages()));
        pulledAt = loop.nanos();
        delivering.stream().forEach(pull::addSkipDestinations);
        courier.fullDestinations().forEach(pull::addSkipDestinations);
        failing.stream().forEach(pull::addFailingDestinations);
        store.query(source, Query.newBuilder().setPull(pull), findings -> pulled(findings.getPulled()), _ -> {
            sizes.clear();
            stirred.run();
            pullEnded();
        });
    }

    private void pullEnded() {
        pulling = false;
        courier.handedIn();
    }

    private void pulled(Pulled pulled) {
        firstInLine = !pulled.getOutranked();
        if (!pulled.toBuilder().clearOutranked().build().equals(Pulled.getDefaultInstance())) {
            stirred.run();
        }
        lagMillis = 0;
        backlog = 0;
        Map<Integer, Long> waiting = new HashMap<>();
        for (Backlog stream : pulled.getBacklogsList()) {
            waiting.put(stream.getDestination(), stream.getSends());
            lagMillis = Math.max(lagMillis, stream.getOldestAgeMillis());
            backlog += stream.getSends();
        }
        // A large answer may have left whole streams out.
        moreBehindReceipts |= pulled.getSerializedSize() >= StoreLimits.PAGE_BYTES;
        for (Parcel parcel : pulled.getParcelsList()) {
            if (!courier.hasRoomFor(parcel.getDestination())) {
                // It is pulled again once its lease has run out.
                continue;
            }
            int sends = parcel.getSendsCount();
            deliver(
                    parcel,
                    waiting.getOrDefault(parcel.getDestination(), 0L) > sends,
                    firstInLine || pulled.getFirstForList().contains(parcel.getDestination()));
        }
        pulled.getComparisonsList().forEach(comparison -> deliver(comparison, false, false));
        if (pulled.hasProbe()) {
            store.command(source, Command.newBuilder().setProbe(pulled.getProbe()), _ -> {}, _ -> {});
        }
        if (pulled.getMoveWaits()) {
            mover.start();
        }
        pullEnded();
    }

    private void deliver(Parcel parcel, boolean full, boolean first) {
        int destination = parcel.getDestination();
        long began = pulledAt;
        delivering.set(destination);
        courier.take(
                parcel,
                receipt -> {
                    delivering.clear(destination);
                    failing.clear(destination);
                    delivered.inc(parcel.getSendsCount());
                    moreBehindReceipts |= full || parcel.getSendsCount() >= BUSY_SENDS;
                    // A backup's parcels are small by rule, and so prove nothing about larger ones.
                    sizes.computeIfAbsent(destination, _ -> new ParcelSize())
                            .delivered(loop.nanos() - began, full && first);
                    collect(receipt);
                },
                () -> {
                    delivering.clear(destination);
                    failing.set(destination);
                    sizes.remove(destination);
                });
    }

    private void collect(Receipt receipt) {
        boolean first = receipts.getReceiptsCount() == 0;
        receipts.addReceipts(receipt);
        if (delivering.isEmpty()) {
            acknowledge();
        } else if (first) {
            loop.after(RECEIPT_WAIT, this::acknowledge);
        }
    }

    private void acknowledge() {
        if (receipts.getReceiptsCount() == 0) {
            return;
        }
        Command.Builder request = Command.newBuilder().setAcknowledge(receipts.build());
        boolean more = moreBehindReceipts;
        receipts.clear();
        moreBehindReceipts = false;
        store.command(
                source,
                request,
                _ -> {
                    if (more) {
                        pull();
                    }
                },
                _ -> {});
    }
}
