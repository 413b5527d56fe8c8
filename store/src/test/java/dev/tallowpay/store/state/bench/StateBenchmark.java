package dev.tallowpay.store.state.bench;

import com.sun.management.OperatingSystemMXBean;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.state.Build;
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
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The CPU that one leader's state machine spends on a write, with settlement, flushes, compaction and
 * garbage collection, as the store fills. Making the requests is not counted. See bench/state.
 */
public final class StateBenchmark {
    /** A round is a tenth of a second at peak: entries of eight writes, then settlement and upkeep. */
    private static final int ROUND = 800;

    private static final int ENTRY = 8;
    private static final int REPORTS = 10;

    /** These hold most of the JIT compiler's work. */
    private static final int COLD_REPORTS = 2;

    private final Traffic traffic = new Traffic();
    private final Path folder;
    private final StateMachine state;
    private long index;
    private long inCallsNanos;
    private long longestCallNanos;

    private StateBenchmark(Path folder) throws IOException {
        this.folder = folder;
        this.state = open(folder);
    }

    /** Arguments: an empty folder, "checkout" or "cart", and the number of writes. */
    public static void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]);
        StateBenchmark benchmark = new StateBenchmark(folder);
        benchmark.fill(args[1].equals("cart"), Long.parseLong(args[2]) / ROUND / REPORTS);
        benchmark.timeReads();
        benchmark.state.close();
        long start = System.nanoTime();
        try (StateMachine reopened = open(folder)) {
            System.out.printf(
                    "reopened at entry %d in %d ms%n",
                    reopened.appliedIndex(), (System.nanoTime() - start) / 1_000_000);
        }
    }

    private void fill(boolean carts, long roundsPerReport) throws IOException {
        System.out.println("    writes  CPU-us/write = calls + background  longest call ms  bytes/write  RSS MiB");
        double warmCalls = 0;
        double warmBackground = 0;
        for (int report = 1; report <= REPORTS; report++) {
            inCallsNanos = 0;
            longestCallNanos = 0;
            long backgroundBefore = backgroundNanos();
            for (long round = 0; round < roundsPerReport; round++) {
                round(carts);
            }
            double writes = (double) roundsPerReport * ROUND;
            double calls = inCallsNanos / writes / 1e3;
            double background = (backgroundNanos() - backgroundBefore) / writes / 1e3;
            System.out.printf(
                    "%10.0f  %12.2f  %6.2f  %11.2f  %15.1f  %11.0f  %7d%n",
                    writes * report,
                    calls + background,
                    calls,
                    background,
                    longestCallNanos / 1e6,
                    bytesOnDisk() / (writes * report),
                    residentMib());
            if (report > COLD_REPORTS) {
                warmCalls += calls / (REPORTS - COLD_REPORTS);
                warmBackground += background / (REPORTS - COLD_REPORTS);
            }
        }
        System.out.printf("warm mean: %.1f us = %.1f + %.1f%n", warmCalls + warmBackground, warmCalls, warmBackground);
    }

    private void round(boolean carts) throws IOException {
        Supplier<StoreRequest> writes = carts ? traffic::cartEdit : traffic::checkout;
        List<List<byte[]>> entries = new ArrayList<>();
        for (int i = 0; i < ROUND / ENTRY; i++) {
            entries.add(Stream.generate(writes)
                    .limit(ENTRY)
                    .map(StoreRequest::toByteArray)
                    .toList());
        }
        for (int source = 1; source < Traffic.SHARDS && !carts; source++) {
            entries.add(List.of(traffic.delivery(source, ROUND / Traffic.SHARDS).toByteArray()));
        }
        long start = threadNanos();
        entries.forEach(this::apply);
        byte[] pulled = state.read(Build.pull(300).toByteArray(), index);
        inCallsNanos += threadNanos() - start;

        List<Receipt> receipts = StoreResponse.parseFrom(pulled).getPulled().getParcelsList().stream()
                .map(Build::receiptFor)
                .toList();
        start = threadNanos();
        apply(List.of(Build.acknowledge(receipts).toByteArray()));
        while (!state.maintain()) {
            LockSupport.parkNanos(10_000_000);
        }
        inCallsNanos += threadNanos() - start;
    }

    private void apply(List<byte[]> commands) {
        long start = System.nanoTime();
        index++;
        state.apply(index, 1, index, commands, true);
        longestCallNanos = Math.max(longestCallNanos, System.nanoTime() - start);
    }

    private void timeReads() throws IOException {
        String merchant = traffic.busiestMerchant();
        byte[] head = state.read(Build.query(merchant, Build.page(0, 0, 0)).toByteArray(), index);
        long length = StoreResponse.parseFrom(head).getFindings().getFound(0).getNumber();
        timeRead("a balance", () -> Build.query(traffic.shopper(), Build.count(Build.total(0, 0))));
        timeRead("a cart", () -> Build.query(traffic.shopper(), Build.scan("c", "", 100)));
        timeRead("a shopper's events", () -> Build.query(traffic.shopper(), Build.page(0, 0, 100)));
        timeRead(
                "any 100 of " + length + " events",
                () -> Build.query(merchant, Build.page(0, (long) (Math.random() * length), 100)));
    }

    private void timeRead(String what, Supplier<StoreRequest> reads) {
        List<byte[]> queries = Stream.generate(reads)
                .limit(50_000)
                .map(StoreRequest::toByteArray)
                .toList();
        long start = threadNanos();
        queries.forEach(query -> state.read(query, index));
        System.out.printf("reading %s: %.1f us%n", what, (threadNanos() - start) / 1e3 / queries.size());
    }

    private long bytesOnDisk() throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("db"))) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }

    private static long residentMib() throws IOException {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
            return lines.filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
                    .sum();
        }
    }

    private static long threadNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long backgroundNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime() - threadNanos();
    }

    private static StateMachine open(Path folder) throws IOException {
        return RocksStateMachine.open(folder, 0, Traffic.SHARDS, new PrometheusRegistry());
    }
}
