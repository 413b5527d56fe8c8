package dev.tallowpay.store.state.bench;

import static dev.tallowpay.store.state.Build.ownersOn;

import dev.tallowpay.files.Folders;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.state.LogEntry;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateMachine;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How long a new process takes to open its state and apply the log again after a crash, for one shard of three. See bench/state. */
public final class Replay {
    private static final int SHARDS = 3;
    private static final int ENTRY = 600;
    private static final int STEP_BYTES = 32 << 20;
    private static final int STEPS = 8;

    private Replay() {}

    /** Arguments: a folder, and in the first of two processes the shard's shoppers. */
    public static void main(String[] args) throws IOException {
        if (args.length > 1) {
            record(Path.of(args[0]), Integer.parseInt(args[1]));
        } else {
            replay(Path.of(args[0]));
        }
    }

    private static void record(Path folder, int shoppers) throws IOException {
        Traffic traffic = new Traffic(
                ownersOn(0, SHARDS, "shopper:s", shoppers),
                IntStream.range(0, SHARDS)
                        .mapToObj(shard -> ownersOn(shard, SHARDS, "merchant:m", 5_000))
                        .toList());
        try (StateMachine state = open(folder.resolve("live"));
                DataOutputStream log =
                        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(folder.resolve("log"))))) {
            state.enterFormat(KnownCommands.NEWEST_FORMAT);
            for (int checkouts = 0; checkouts < 6 * shoppers; checkouts += ENTRY) {
                serve(state, traffic, new DataOutputStream(OutputStream.nullOutputStream()));
            }
            // A checkpoint would have no pages of accounts to load.
            long applied = state.appliedIndex();
            state.abandon();
            Folders.copy(folder.resolve("live"), folder.resolve("crashed"));
            state.reopen();
            traffic.takeBack((applied - state.appliedIndex()) * (ENTRY / SHARDS));
            long checkouts = 0;
            for (; log.size() < (STEPS + 1) * STEP_BYTES; checkouts += ENTRY) {
                serve(state, traffic, log);
            }
            System.out.printf("%d bytes of commands for each checkout%n", log.size() / checkouts);
        }
    }

    /** One entry, with the credits that other shards send meanwhile. */
    private static void serve(StateMachine state, Traffic traffic, DataOutputStream log) throws IOException {
        long index = state.appliedIndex() + 1;
        List<Request> requests =
                new ArrayList<>(Stream.generate(traffic::checkout).limit(ENTRY).toList());
        for (int source = 1; source < SHARDS; source++) {
            requests.add(traffic.delivery(source, ENTRY / SHARDS, index));
        }
        Answer pulled = Answer.parseFrom(state.read(Build.pull(0).toByteArray(), index));
        requests.add(Build.acknowledge(pulled.getFindings().getPulled().getParcelsList().stream()
                .map(Build::receiptFor)
                .toList()));
        List<byte[]> commands = requests.stream()
                .map(request -> NotInMemory.await(() -> state.prepare(request.toByteArray(), false)))
                .toList();
        log.writeInt(commands.size());
        for (byte[] command : commands) {
            log.writeInt(command.length);
            log.write(command);
        }
        apply(state, commands);
    }

    private static void replay(Path folder) throws IOException {
        long start = System.nanoTime();
        try (StateMachine state = open(folder.resolve("crashed"));
                DataInputStream log =
                        new DataInputStream(new BufferedInputStream(Files.newInputStream(folder.resolve("log"))))) {
            System.out.printf("  open after %5d ms%n", (System.nanoTime() - start) / 1_000_000);
            long bytes = 0;
            for (int step = 1; step <= STEPS; step++) {
                while (bytes < (long) step * STEP_BYTES) {
                    List<byte[]> commands = new ArrayList<>();
                    for (int left = log.readInt(); left > 0; left--) {
                        commands.add(log.readNBytes(log.readInt()));
                        bytes += commands.getLast().length;
                    }
                    apply(state, commands);
                }
                System.out.printf("%4d MiB after %5d ms%n", bytes >> 20, (System.nanoTime() - start) / 1_000_000);
            }
        }
    }

    private static void apply(StateMachine state, List<byte[]> commands) {
        long index = state.appliedIndex() + 1;
        state.apply(new LogEntry(index, 1, index, index, commands), false);
        while (!state.hasRoom() && !state.maintain()) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    private static StateMachine open(Path folder) throws IOException {
        return RocksStateMachine.open(folder, 0, SHARDS, new PrometheusRegistry());
    }
}
