package dev.tallowpay.ledger;

import dev.tallowpay.domain.Background;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Delivers the parcels of all this ledger's relays. Those for one destination share a command, since with many shards
 * a parcel holds a credit or two, and the call costs far more than they do.
 */
final class Courier {
    /** How long parcels wait for those of a slower source. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(30);

    /** A parcel is on the heap twice: as it was pulled, and in its command. */
    private static final int HEAP_BYTES_PER_CARRIED_BYTE = 8;

    private record Consignment(Parcel parcel, Consumer<Receipt> delivered, Runnable failed) {}

    private final Loop loop;
    private final Background store;
    private final Map<Integer, List<Consignment>> byDestination = new HashMap<>();
    private final long heapBytes;

    /** By destination, from when a parcel is taken until its delivery has ended. */
    private final Map<Integer, Long> carriedBytes = new HashMap<>();

    private int expected;
    private boolean timerSet;

    Courier(Loop loop, Background store, long heapBytes) {
        this.loop = loop;
        this.store = store;
        this.heapBytes = heapBytes;
    }

    /** Whether it takes one more parcel. Each destination has its own share of the heap, so a stalled one holds up no other. */
    boolean hasRoomFor(int destination) {
        long share = heapBytes
                / HEAP_BYTES_PER_CARRIED_BYTE
                / store.node().roster().groups().size();
        return carriedBytes.getOrDefault(destination, 0L) < share;
    }

    List<Integer> fullDestinations() {
        return carriedBytes.keySet().stream()
                .filter(destination -> !hasRoomFor(destination))
                .toList();
    }

    /** A relay has begun a pull, and will call {@link #handedIn} when that has ended. */
    void expect() {
        expected++;
    }

    void take(Parcel parcel, Consumer<Receipt> delivered, Runnable failed) {
        int destination = parcel.getDestination();
        count(parcel, 1);
        List<Consignment> load = byDestination.computeIfAbsent(destination, _ -> new ArrayList<>());
        load.add(new Consignment(parcel, delivered, failed));
        if (fillsACommand(load)) {
            deliver(destination, byDestination.remove(destination));
        }
    }

    /** For a parcel that somebody waits for. */
    void takeAtOnce(Parcel parcel, Consumer<Receipt> delivered, Runnable failed) {
        count(parcel, 1);
        deliver(parcel.getDestination(), List.of(new Consignment(parcel, delivered, failed)));
    }

    void handedIn() {
        if (--expected == 0) {
            deliverAll();
        } else if (!timerSet && !byDestination.isEmpty()) {
            timerSet = true;
            loop.after(LONGEST_WAIT, () -> {
                timerSet = false;
                deliverAll();
            });
        }
    }

    private void count(Parcel parcel, long sign) {
        carriedBytes.merge(parcel.getDestination(), sign * parcel.getSerializedSize(), Long::sum);
    }

    /** So a full parcel never waits. */
    private static boolean fillsACommand(List<Consignment> load) {
        int sends = 0;
        int bytes = 0;
        for (Consignment consignment : load) {
            sends += consignment.parcel.getSendsCount();
            bytes += consignment.parcel.getSerializedSize();
        }
        return sends >= StoreLimits.PAGE_ITEMS || bytes >= StoreLimits.PAGE_BYTES;
    }

    private void deliverAll() {
        Map<Integer, List<Consignment>> loads = new HashMap<>(byDestination);
        byDestination.clear();
        loads.forEach(this::deliver);
    }

    private void deliver(int destination, List<Consignment> load) {
        Deliver.Builder deliver =
                Deliver.newBuilder().setEpoch(ThreadLocalRandom.current().nextLong() | 1);
        load.forEach(consignment -> deliver.addParcels(consignment.parcel));
        Runnable unload = () -> load.forEach(consignment -> count(consignment.parcel, -1));
        store.command(
                destination,
                Command.newBuilder().setDeliver(deliver),
                answer -> {
                    unload.run();
                    for (int i = 0; i < load.size(); i++) {
                        load.get(i).delivered.accept(answer.getReceipts().getReceipts(i));
                    }
                },
                _ -> {
                    unload.run();
                    load.forEach(consignment -> consignment.failed.run());
                });
    }
}
