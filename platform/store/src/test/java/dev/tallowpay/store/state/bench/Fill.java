package dev.tallowpay.store.state.bench;

import static dev.tallowpay.store.state.Build.ownersOn;

import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateMachine;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Makes a store node's data folder with a history of checkouts, without a cluster. The same arguments give the same
 * contents, so each replica of a shard can be filled where it lives. The owners have names that no drill uses, and
 * buy on their own shard, so that nothing is left to settle. See bench/state.
 */
public final class Fill {
    private static final int CHECKOUTS_PER_SHOPPER = 50;
    private static final int ENTRY = 100;

    private Fill() {}

    /** Arguments: a new folder, the shard, the number of shards, and this shard's checkouts. */
    public static void main(String[] args) throws IOException {
        // Fails if the folder exists, so that no real data is ever marked as below.
        Files.createDirectory(Path.of(args[0]));
        int shard = Integer.parseInt(args[1]);
        int shards = Integer.parseInt(args[2]);
        int checkouts = Integer.parseInt(args[3]);
        Traffic traffic = new Traffic(
                ownersOn(shard, shards, "shopper:past", Math.ceilDiv(checkouts, CHECKOUTS_PER_SHOPPER)),
                List.of(ownersOn(shard, shards, "merchant:past", 1_000)));
        try (StateMachine state =
                RocksStateMachine.open(Path.of(args[0], "state"), shard, shards, new PrometheusRegistry())) {
            for (int index = 1; index <= Math.ceilDiv(checkouts, ENTRY); index++) {
                List<byte[]> entry = Stream.generate(traffic::checkout)
                        .limit(ENTRY)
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
