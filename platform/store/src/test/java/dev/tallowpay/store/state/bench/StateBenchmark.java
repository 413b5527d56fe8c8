package dev.tallowpay.store.state.bench;

import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.format.FormatGate;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.state.LogEntry;
import dev.tallowpay.store.state.Prepared;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateMachine;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The CPU that one leader's state machine spends on a write, with settlement, flushes, compaction and
 * garbage collection, as the store fills. Making the requests and compiling are not counted. See bench/state.
 */
public final class StateBenchmark {
    /** A round is entries of a hundred writes, then settlement and upkeep. */
    private static final int ROUND = 800;

    private static final long START_MILLIS = 1_800_000_000_000L;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private static final int ENTRY = 100;
    private static final int REPLAYED = 160_000;
    private static final int SAMPLES = 80_000;
    private static final int SEARCHED_TOGETHER = 64;
    private static final int GATE_ROUNDS = 10_000;
    private static final int REPORTS = 10;

    /** In these the code is still being compiled. */
    private static final int COLD_REPORTS = 2;

    private final Traffic traffic;
    private final Path folder;
    private final List<byte[]> samples = new ArrayList<>();
    private StateMachine state;
    private long index;
    private long inCallsNanos;
    private long preparingNanos;
    private long longestCallNanos;

    private StateBenchmark(Path folder, int shoppers) throws IOException {
        this.traffic = new Traffic(shoppers);
        this.folder = folder;
        this.state = open(folder);
        state.enterFormat(KnownCommands.NEWEST_FORMAT);
    }

    /** Arguments: an empty folder, "checkout" or "cart", the number of writes, and the shard's shoppers. */
    public static void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]);
        StateBenchmark benchmark = new StateBenchmark(folder, Integer.parseInt(args[3]));
        benchmark.fill(args[1].equals("cart"), Long.parseLong(args[2]) / ROUND / REPORTS);
        if (args[1].equals("checkout")) {
            benchmark.timeReplaysAndRefunds();
        }
        benchmark.timeReads();
        benchmark.timeGate(args[1].equals("cart"));
        benchmark.timeScan();
        benchmark.restart(args[1].equals("cart"));
    }

    /** A restart applies about this much again, with empty caches and filters. */
    private void restart(boolean carts) throws IOException {
        state.close();
        long start = System.nanoTime();
        try (StateMachine reopened = open(folder)) {
            System.out.printf(
                    "reopened at entry %d in %d ms%n",
                    reopened.appliedIndex(), (System.nanoTime() - start) / 1_000_000);
            state = reopened;
            inCallsNanos = 0;
            for (int writes = 0; writes < REPLAYED; writes += ROUND) {
                round(carts);
            }
            System.out.printf("the next %d writes took %d ms%n", REPLAYED, inCallsNanos / 1_000_000);
        }
    }

    private void fill(boolean carts, long roundsPerReport) throws IOException {
        System.out.println(
                "writes, CPU-us each = calls + flushes + compaction + GC, longest call, disk each, resident");
        long writes = roundsPerReport * ROUND;
        List<Usage> usage = new ArrayList<>(List.of(Usage.nanos(inCallsNanos)));
        for (int report = 1; report <= REPORTS; report++) {
            longestCallNanos = 0;
            for (long round = 0; round < roundsPerReport; round++) {
                round(carts);
            }
            usage.add(Usage.nanos(inCallsNanos));
            System.out.printf(
                    "%10d  %s  %5.1f ms  %4d B  %4d MiB%n",
                    writes * report,
                    usage.getLast().microsPerWriteSince(usage.get(report - 1), writes),
                    longestCallNanos / 1e6,
                    bytesOnDisk() / (writes * report),
                    Usage.residentMib());
        }
        System.out.println("warm mean   "
                + usage.getLast().microsPerWriteSince(usage.get(COLD_REPORTS), writes * (REPORTS - COLD_REPORTS)));
        System.out.printf(
                Locale.ROOT, "and a leader's search before the log: %d ns%n", preparingNanos / writes / REPORTS);
    }

    private void round(boolean carts) throws IOException {
        Supplier<Request> writes = carts ? traffic::cartEdit : traffic::checkout;
        List<List<byte[]>> entries = new ArrayList<>();
        for (int i = 0; i < ROUND / ENTRY; i++) {
            entries.add(Stream.generate(writes)
                    .limit(ENTRY)
                    .map(Request::toByteArray)
                    .toList());
        }
        entries.forEach(commands -> samples.addAll(commands.subList(0, samples.size() < SAMPLES ? 4 : 0)));
        for (int source = 1; source < Traffic.SHARDS && !carts; source++) {
            entries.add(List.of(traffic.delivery(source, ROUND / Traffic.SHARDS, START_MILLIS + index)
                    .toByteArray()));
        }
        long start = threadNanos();
        entries.replaceAll(this::prepare);
        preparingNanos += threadNanos() - start;
        start = threadNanos();
        entries.forEach(this::apply);
        byte[] pulled = state.read(Build.pull(300).toByteArray(), index);
        inCallsNanos += threadNanos() - start;

        List<Receipt> receipts = Answer.parseFrom(pulled).getFindings().getPulled().getParcelsList().stream()
                .map(Build::receiptFor)
                .toList();
        start = threadNanos();
        apply(List.of(prepare(Build.acknowledge(receipts).toByteArray())));
        while (!state.maintain()) {
            LockSupport.parkNanos(10_000_000);
        }
        inCallsNanos += threadNanos() - start;
    }

    private List<byte[]> prepare(List<byte[]> commands) {
        List<byte[]> logged = new ArrayList<>(commands.size());
        for (int from = 0; from < commands.size(); from += SEARCHED_TOGETHER) {
            List<byte[]> some = commands.subList(from, Math.min(commands.size(), from + SEARCHED_TOGETHER));
            for (Prepared prepared : state.prepare(some, true)) {
                logged.add(
                        prepared instanceof Prepared.Ready ready
                                ? ready.command()
                                : prepare(commands.get(logged.size())));
            }
        }
        return logged;
    }

    private byte[] prepare(byte[] command) {
        return NotInMemory.await(() -> state.prepare(command, false));
    }

    private List<byte[]> apply(List<byte[]> commands) {
        long start = System.nanoTime();
        index++;
        List<byte[]> answers = state.apply(new LogEntry(index, 1, index, START_MILLIS + index, commands), true);
        longestCallNanos = Math.max(longestCallNanos, System.nanoTime() - start);
        return answers;
    }

    /** Of sealed checkouts, each once. The first half is not counted, since the code is still being compiled. */
    private void timeReplaysAndRefunds() throws IOException {
        List<byte[]> refunds = new ArrayList<>();
        for (byte[] checkout : samples) {
            traffic.refundOf(Request.parseFrom(checkout)).ifPresent(refund -> refunds.add(refund.toByteArray()));
        }
        timeWrites("a replay", samples);
        timeWrites("a refund", refunds);
    }

    private void timeWrites(String what, List<byte[]> commands) throws IOException {
        int entries = commands.size() / ENTRY;
        long searching = 0;
        long applying = 0;
        for (int entry = 0; entry < entries; entry++) {
            long start = threadNanos();
            List<byte[]> prepared = commands.subList(entry * ENTRY, (entry + 1) * ENTRY).stream()
                    .map(this::prepare)
                    .toList();
            long searched = threadNanos();
            List<byte[]> answers = apply(prepared);
            if (entry >= entries / 2) {
                searching += searched - start;
                applying += threadNanos() - searched;
            }
            for (byte[] answer : answers) {
                if (!Answer.parseFrom(answer).getDecision().hasApplied()) {
                    throw new IllegalStateException(what + " got " + Answer.parseFrom(answer));
                }
            }
        }
        double scale = 1e3 * ENTRY * (entries - entries / 2);
        System.out.printf(
                Locale.ROOT,
                "%s: %.1f us to search on the leader, and %.1f to apply%n",
                what,
                searching / scale,
                applying / scale);
    }

    /** The leader's loop pays this for each command, and so does every applying thread. */
    private void timeGate(boolean carts) {
        List<byte[]> commands = Stream.generate(carts ? traffic::cartEdit : traffic::checkout)
                .limit(ROUND)
                .map(Request::toByteArray)
                .toList();
        Batch stamped = Batch.newBuilder().setFormat(state.format()).build();
        long start = threadNanos();
        for (int round = 0; round < GATE_ROUNDS; round++) {
            FormatGate.requireKnown(KnownCommands.OF_THIS_BUILD, index, stamped, commands);
        }
        System.out.printf(
                Locale.ROOT, "checking a command's format: %d ns%n", (threadNanos() - start) / GATE_ROUNDS / ROUND);
    }

    private void timeScan() {
        long start = System.nanoTime();
        long inCall;
        do {
            long before = System.nanoTime();
            state.beginScan();
            inCall = System.nanoTime() - before;
            LockSupport.parkNanos(10_000_000);
        } while (state.report().getMissed());
        while (state.report().getScanning()) {
            LockSupport.parkNanos(10_000_000);
        }
        System.out.printf(
                Locale.ROOT,
                "a scan: %.1f ms of the applying thread, and %.1f s in all%n",
                inCall / 1e6,
                (System.nanoTime() - start) / 1e9);
    }

    private void timeReads() throws IOException {
        String merchant = traffic.busiestMerchant();
        long length = Answer.parseFrom(state.read(Build.account(merchant).toByteArray(), index))
                .getFindings()
                .getAccount()
                .getSequence();
        timeRead("a balance", () -> Build.account(traffic.shopper()));
        timeRead("a cart", () -> Build.cart(traffic.shopper()));
        timeRead("a shopper's events", () -> Build.events(traffic.shopper(), 0, 100));
        timeRead(
                "any 100 of " + length + " events", () -> Build.events(merchant, (long) (Math.random() * length), 100));
    }

    private void timeRead(String what, Supplier<Request> reads) {
        List<byte[]> queries =
                Stream.generate(reads).limit(50_000).map(Request::toByteArray).toList();
        long start = threadNanos();
        queries.forEach(query -> state.read(query, index));
        System.out.printf("reading %s: %.1f us%n", what, (threadNanos() - start) / 1e3 / queries.size());
    }

    private long bytesOnDisk() throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("db"))) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }

    private static long threadNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    private static StateMachine open(Path folder) throws IOException {
        return RocksStateMachine.open(folder, 0, Traffic.SHARDS, new PrometheusRegistry());
    }
}
