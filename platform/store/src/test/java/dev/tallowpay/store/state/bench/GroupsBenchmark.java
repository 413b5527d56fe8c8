package dev.tallowpay.store.state.bench;

import static dev.tallowpay.store.state.Build.ownersOn;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.state.Entries;
import dev.tallowpay.store.state.Payloads;
import dev.tallowpay.store.state.Prepared;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateMachine;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What one replica spends on a checkout among three groups that settle with each other, from the bytes of the log's entries
 * on. One of the three answers as a leader does. Only a leader searches and is pulled from. See bench/state.
 */
public final class GroupsBenchmark {
    private static final int GROUPS = 3;
    private static final int ENTRY = 384;
    private static final int ENTRIES_A_PARCEL = 4;
    private static final int SEARCHED_TOGETHER = 64;
    private static final int SHOPPERS = 2_000_000;
    private static final int MERCHANTS = 50_000;
    private static final int TICK_MILLIS = 1_000;
    private static final int REPORTS = 4;
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final List<StateMachine> groups = new ArrayList<>();
    private final List<Traffic> traffic = new ArrayList<>();
    private final Map<String, Double> spent = new LinkedHashMap<>();
    private long millis;

    private GroupsBenchmark(Path folder) throws IOException {
        List<List<String>> merchants = IntStream.range(0, GROUPS)
                .mapToObj(group -> ownersOn(group, GROUPS, "merchant:m", MERCHANTS / GROUPS))
                .toList();
        for (int group = 0; group < GROUPS; group++) {
            groups.add(RocksStateMachine.open(folder.resolve("g" + group), group, GROUPS, new PrometheusRegistry()));
            groups.getLast().enterFormat(Integer.getInteger("format", KnownCommands.NEWEST_FORMAT));
            traffic.add(new Traffic(ownersOn(group, GROUPS, "shopper:s", SHOPPERS / GROUPS), merchants));
            traffic.getLast().offers = Boolean.getBoolean("offers");
        }
    }

    /** Arguments: an empty folder, and the number of checkouts. */
    public static void main(String[] args) throws IOException {
        GroupsBenchmark benchmark = new GroupsBenchmark(Path.of(args[0]));
        int each = GROUPS * ENTRY * ENTRIES_A_PARCEL;
        long rounds = Long.parseLong(args[1]) / each / REPORTS;
        for (int report = 0; report < REPORTS; report++) {
            benchmark.spent.clear();
            benchmark.countThreads(-1);
            for (long round = 0; round < rounds; round++) {
                benchmark.round();
            }
            benchmark.countThreads(1);
            benchmark.spent.forEach(
                    (name, sum) -> System.out.printf(Locale.ROOT, "%s %.0f, ", name, sum / (double) (rounds * each)));
            System.out.println("in CPU-ns or bytes a checkout");
        }
    }

    private void countThreads(int sign) throws IOException {
        for (String thread : List.of("seal", "flush", "merge", "VM Thread")) {
            spent.merge(thread, sign * Usage.nanosOf(thread), Double::sum);
        }
    }

    private void round() throws IOException {
        for (int group = 0; group < GROUPS; group++) {
            for (int entry = 0; entry < ENTRIES_A_PARCEL; entry++) {
                millis++;
                commit(
                        group,
                        Stream.generate(traffic.get(group)::checkout)
                                .limit(ENTRY)
                                .map(this::fromALedger)
                                .toList());
            }
            if (millis % TICK_MILLIS < GROUPS * ENTRIES_A_PARCEL) {
                commit(group, List.of(Build.tick()));
            }
            settle(group);
            while (!groups.get(group).maintain()) {
                LockSupport.parkNanos(1_000_000);
            }
        }
    }

    private Request fromALedger(Request checkout) {
        Request.Builder request = checkout.toBuilder().setAfterMs(START_MILLIS + millis - 100);
        request.getCommandBuilder().getWriteBuilder().setEpoch(-millis);
        return request.build();
    }

    private void settle(int source) throws IOException {
        byte[] pull = Build.pull(0).toByteArray();
        byte[] pulled = count("pull", () -> groups.get(source).read(pull, millis));
        List<Receipt> receipts = new ArrayList<>();
        for (Parcel parcel : Answer.parseFrom(pulled).getFindings().getPulled().getParcelsList()) {
            byte[] answer = commit(parcel.getDestination(), List.of(Build.deliver(parcel)))
                    .getFirst();
            receipts.addAll(Answer.parseFrom(answer).getReceipts().getReceiptsList());
        }
        commit(source, List.of(Build.acknowledge(receipts)));
    }

    private List<byte[]> commit(int group, List<Request> requests) throws IOException {
        StateMachine state = groups.get(group);
        boolean settles = requests.size() == 1;
        List<byte[]> asked = requests.stream().map(Request::toByteArray).toList();
        Batch.Builder batch = Batch.newBuilder()
                .setFormat(state.format())
                .setLogTimeMicros(1_000 * millis)
                .setTimeMs(START_MILLIS + millis);
        List<Prepared.Ready> commands = count("search", () -> search(state, asked));
        ByteString payload = count("packing", () -> Payloads.ofReady(batch, commands));
        spent.merge("logged bytes", (double) payload.size(), Double::sum);
        Entry entry = Entry.newBuilder().setTerm(1).setPayload(payload).build();
        List<byte[]> answers = count(
                settles ? "settling" : "checkouts",
                () -> Entries.apply(
                        state, state.appliedIndex() + 1, entry, Fence.open(payload), group == 0 || settles));
        for (byte[] bytes : answers) {
            Answer answer = Answer.parseFrom(bytes);
            if (answer.hasInvalid() || answer.getDecision().hasApplied() == settles) {
                throw new IllegalStateException("a command got " + answer);
            }
        }
        return answers;
    }

    private static List<Prepared.Ready> search(StateMachine state, List<byte[]> commands) {
        List<Prepared.Ready> logged = new ArrayList<>(commands.size());
        for (int from = 0; from < commands.size(); from += SEARCHED_TOGETHER) {
            for (Prepared prepared :
                    state.prepare(commands.subList(from, Math.min(commands.size(), from + SEARCHED_TOGETHER)), true)) {
                logged.add(
                        prepared instanceof Prepared.Ready ready
                                ? ready
                                : Payloads.ready(await(state, commands.get(logged.size()))));
            }
        }
        return logged;
    }

    private static byte[] await(StateMachine state, byte[] command) {
        return NotInMemory.await(() -> state.prepare(command, false));
    }

    private <T> T count(String name, Supplier<T> work) {
        long bytes = THREADS.getCurrentThreadAllocatedBytes();
        long nanos = THREADS.getCurrentThreadCpuTime();
        T result = work.get();
        spent.merge(name, (double) (THREADS.getCurrentThreadCpuTime() - nanos), Double::sum);
        spent.merge("allocated", (double) (THREADS.getCurrentThreadAllocatedBytes() - bytes), Double::sum);
        return result;
    }
}
