package dev.tallowpay.store.history;

import com.sun.management.ThreadMXBean;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Archived;
import dev.tallowpay.store.api.v4.ObjectRef;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.index.IndexKind;
import dev.tallowpay.store.history.index.Indexes;
import dev.tallowpay.store.history.segment.SlotItems;
import dev.tallowpay.store.recent.Sales;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import org.awaitility.Awaitility;

/**
 * Seals so many millions of checkouts for so many shoppers in a folder, and prints what that costs. Each segment counts as
 * archived at once and is thrown away, so only the indexes take disk.
 */
final class HistoryBenchmark {
    private static final int PER_SEGMENT = 80_000;
    private static final int WARM_SEGMENTS = 16;
    private static final List<String> COSTS = List.of(
            "CPU-ns to seal a checkout",
            "CPU-ns to merge its items",
            "bytes allocated to seal it",
            "bytes allocated to merge them",
            "bytes written for it");
    private static final int SEARCHES = 50_000;
    private static final int LOOKS = 2_000_000;

    private HistoryBenchmark() {}

    /** Takes the folder, the millions, the shoppers, and the MiB for filters. */
    static void main(String[] args) throws IOException {
        Path folder = Files.createDirectory(Path.of(args[0]));
        int segments = (int) (Double.parseDouble(args[1]) * 1_000_000 / PER_SEGMENT);
        Sales sales = new Sales(Integer.parseInt(args[2]));
        long memoryBytes = Long.parseLong(args[3]) << 20;
        String name = "";
        try (FileHistory history = FileHistory.open(folder, name, memoryBytes, new FakeArchive())) {
            history.enterFormat(Integer.getInteger("format", KnownCommands.NEWEST_FORMAT));
            for (int segment = 0; segment < WARM_SEGMENTS; segment++) {
                seal(history, segment, sales);
            }
            history.settle();
            long[] before = costs();
            for (int segment = WARM_SEGMENTS; segment < segments; segment++) {
                seal(history, segment, sales);
            }
            history.settle();
            name = FileHistoryTest.save(history);
            long[] after = costs();
            for (int i = 0; i < COSTS.size(); i++) {
                print(COSTS.get(i), (double) (after[i] - before[i]) / (segments - WARM_SEGMENTS) / PER_SEGMENT);
            }
            print("bytes left for it", (double) history.sizeBytes() / segments / PER_SEGMENT);
        }
        long began = System.nanoTime();
        try (FileHistory history = FileHistory.open(folder, name, memoryBytes, SectionSource.NONE)) {
            print("ms to open", (System.nanoTime() - began) / 1e6);
            Awaitility.await()
                    .pollDelay(Duration.ZERO)
                    .pollInterval(Duration.ofMillis(1))
                    .forever()
                    .until(history::isLoaded);
            print("ms until its filters are loaded", (System.nanoTime() - began) / 1e6);
            print("files", history.files().size());
            print("runs for a slot", history.settle().indexes().runsWith(0));
            print("MiB of filters", history.settle().indexes().filterBytes() / 1048576.0);
            for (int together : new int[] {64, 1, 64, 1}) {
                look(history, together);
            }
            search(history.settle().indexes());
            search(history.settle().indexes());
        }
    }

    private static void seal(FileHistory history, int segment, Sales sales) throws IOException {
        IntFunction<SlotItems> next = sales.next(PER_SEGMENT);
        FileHistoryTest.save(history);
        history.seal(segment, Sales.BASE_MS, next);
        history.archived(Archived.newBuilder()
                .setSegment(segment)
                .setObject(ObjectRef.getDefaultInstance())
                .build());
        history.dropLocalCopy(segment);
    }

    private static void look(History history, int together) {
        Random random = new Random(together);
        Span subject = Span.of("shopper:s1234567");
        Span serial = Span.of(new byte[Names.SERIAL_BYTES]);
        List<SoughtKey> keys = new ArrayList<>();
        int passed = 0;
        long began = System.nanoTime();
        for (int i = 0; i < LOOKS; i += together) {
            ByteBuffer.wrap(serial.array()).putInt(i);
            keys.clear();
            for (int slot = random.nextInt(Placement.SLOTS - together); keys.size() < together; slot++) {
                keys.add(new SoughtKey(slot, subject, serial));
            }
            passed += history.mayHaveKeys(keys).cardinality();
        }
        print("ns to look for a new key, with " + together + " at once", (double) (System.nanoTime() - began) / LOOKS);
        print("in 10,000 new keys need the disk", 1e4 * passed / LOOKS);
    }

    private static void search(Indexes indexes) throws IOException {
        Random random = new Random();
        long began = System.nanoTime();
        for (int i = 0; i < SEARCHES; i++) {
            indexes.find(IndexKind.CREDITS, random.nextInt(Placement.SLOTS), random.nextLong(1L << 40), 0)
                    .next();
        }
        print("ns to search all runs for an order", (double) (System.nanoTime() - began) / SEARCHES);
    }

    /** In the order of {@link #COSTS}. */
    private static long[] costs() throws IOException {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        return new long[] {
            sum("seal", threads::getThreadCpuTime),
            sum("merge-history", threads::getThreadCpuTime),
            sum("seal", threads::getThreadAllocatedBytes),
            sum("merge-history", threads::getThreadAllocatedBytes),
            Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).replace("wchar: ", ""))
        };
    }

    private static long sum(String thread, LongUnaryOperator figure) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(running -> running.getName().equals(thread))
                .mapToLong(running -> figure.applyAsLong(running.threadId()))
                .sum();
    }

    private static void print(String what, double figure) {
        System.out.printf(Locale.ROOT, "%10.1f %s%n", figure, what);
    }
}
