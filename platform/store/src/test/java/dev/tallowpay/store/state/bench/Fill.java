package dev.tallowpay.store.state.bench;

import static dev.tallowpay.store.api.Ops.add;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.ownersOn;
import static dev.tallowpay.store.state.Build.total;
import static dev.tallowpay.store.state.Build.transaction;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateMachine;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Makes a store node's data folder with a history of checkouts, without a cluster. The same arguments give the same
 * contents, so each replica of a shard can be filled where it lives. The owners have names that no drill uses, and
 * buy on their own shard, so that nothing is left to settle. In between, a drill's shoppers have their opening credit
 * stored, so that its accounts have to be found too. See bench/state.
 */
public final class Fill {
    private static final int CHECKOUTS_PER_SHOPPER = 50;
    private static final int ENTRY = 100;

    /** As in the shipped topologies. */
    private static final long OPENING_CREDIT = 100_000_000;

    private Fill() {}

    /** Arguments: a new folder, the shard, the number of shards, this shard's checkouts, and the drill's devices. */
    public static void main(String[] args) throws IOException {
        // Fails if the folder exists, so that no real data is ever marked as below.
        Files.createDirectory(Path.of(args[0]));
        int shard = Integer.parseInt(args[1]);
        int shards = Integer.parseInt(args[2]);
        int entries = Math.ceilDiv(Integer.parseInt(args[3]), ENTRY);
        long devices = Integer.parseInt(args[4]);
        Placement placement = new Placement(shards);
        Traffic traffic = new Traffic(
                ownersOn(shard, shards, "shopper:past", entries * ENTRY / CHECKOUTS_PER_SHOPPER),
                List.of(ownersOn(shard, shards, "merchant:past", 1_000)));
        try (StateMachine state =
                RocksStateMachine.open(Path.of(args[0], "state"), shard, shards, new PrometheusRegistry())) {
            for (int index = 1; index <= entries; index++) {
                Stream<StoreRequest> openings = LongStream.range(
                                devices * (index - 1) / entries, devices * index / entries)
                        .mapToObj(device -> "shopper:s" + device)
                        .filter(shopper -> placement.shardOf(shopper) == shard)
                        .map(shopper -> transaction(shopper, applying(add(total(0, OPENING_CREDIT), 0))));
                List<byte[]> entry = Stream.concat(
                                Stream.generate(traffic::checkout).limit(ENTRY), openings)
                        .map(StoreRequest::toByteArray)
                        .toList();
                state.apply(index, 1, index, entry, false);
                while (!state.maintain()) {
                    LockSupport.parkNanos(10_000_000);
                }
            }
        }
        // Without this a drill takes the folder for a real cluster's, and refuses it.
        Files.createFile(Path.of(args[0], "made-for-drills"));
    }
}
