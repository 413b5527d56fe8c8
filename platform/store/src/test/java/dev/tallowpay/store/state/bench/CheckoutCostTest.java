package dev.tallowpay.store.state.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.state.LogEntry;
import dev.tallowpay.store.state.Payloads;
import dev.tallowpay.store.state.Prepared;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateMachine;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Counts what one replica spends on a checkout and its credit, nine in ten of which cross shards. It times nothing. The
 * limits are about a fifth above what is counted without the optimising compiler, which removes some objects.
 */
class CheckoutCostTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int ENTRY = 200;
    private static final int CHECKOUTS = 200_000;
    private static final long START_MILLIS = 1_800_000_000_000L;

    private final Traffic traffic = new Traffic(20_000);
    private long searching;
    private long applying;
    private long logged;
    private long sent;

    @Test
    void aCheckoutAllocatesLogsSendsAndKeepsNoMoreThanItDid(@TempDir Path folder) throws IOException {
        try (StateMachine state = RocksStateMachine.open(folder, 0, Traffic.SHARDS, new PrometheusRegistry())) {
            state.enterFormat(KnownCommands.NEWEST_FORMAT);
            for (int round = 0; round < CHECKOUTS / ENTRY; round++) {
                round(state, 1 + round % (Traffic.SHARDS - 1));
            }
            commit(state, List.of(Build.seal()));
        }
        assertThat(searching / CHECKOUTS).as("bytes allocated to search").isLessThan(2_700);
        assertThat(applying / CHECKOUTS).as("bytes allocated to apply").isLessThan(2_200);
        assertThat(logged / CHECKOUTS).as("bytes of entries").isLessThan(130);
        assertThat(sent / CHECKOUTS).as("bytes of parcels").isLessThan(92);
        assertThat(bytesIn(folder) / CHECKOUTS).as("bytes on disk").isLessThan(305);
    }

    private void round(StateMachine state, int source) throws IOException {
        for (byte[] answer :
                commit(state, Stream.generate(traffic::checkout).limit(ENTRY).toList())) {
            assertThat(Answer.parseFrom(answer).getDecision().hasApplied()).isTrue();
        }
        Request delivery = traffic.delivery(source, ENTRY - ENTRY / Traffic.SHARDS, START_MILLIS);
        assertThat(Answer.parseFrom(commit(state, List.of(delivery)).getFirst()).hasReceipts())
                .isTrue();
        byte[] pulled = state.read(Build.pull(0).toByteArray(), state.appliedTimeMillis());
        sent += pulled.length;
        List<Parcel> parcels =
                Answer.parseFrom(pulled).getFindings().getPulled().getParcelsList();
        commit(
                state,
                List.of(Build.acknowledge(
                        parcels.stream().map(Build::receiptFor).toList())));
        while (!state.maintain()) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    private List<byte[]> commit(StateMachine state, List<Request> requests) {
        List<byte[]> asked = requests.stream().map(Request::toByteArray).toList();
        List<byte[]> commands = new ArrayList<>(asked.size());
        long before = THREADS.getCurrentThreadAllocatedBytes();
        List<Prepared> prepared = state.prepare(asked, true);
        searching += THREADS.getCurrentThreadAllocatedBytes() - before;
        for (Prepared each : prepared) {
            byte[] command = asked.get(commands.size());
            commands.add(
                    each instanceof Prepared.Ready ready
                            ? ready.command()
                            : NotInMemory.await(() -> state.prepare(command, false)));
        }
        logged += Payloads.of(Batch.newBuilder().setFormat(state.format()), commands)
                .size();
        long index = state.appliedIndex() + 1;
        before = THREADS.getCurrentThreadAllocatedBytes();
        List<byte[]> answers = state.apply(new LogEntry(index, 1, index, START_MILLIS + index, commands), true);
        applying += THREADS.getCurrentThreadAllocatedBytes() - before;
        return answers;
    }

    private static long bytesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(Files::isRegularFile)
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }
}
