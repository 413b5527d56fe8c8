package dev.tallowpay.store.history;

import com.sun.management.ThreadMXBean;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.history.index.BlockPlace;
import dev.tallowpay.store.history.segment.BlockFrame;
import dev.tallowpay.store.history.segment.OwnerPart;
import dev.tallowpay.store.history.segment.SlotItems;
import dev.tallowpay.store.recent.Market;
import dev.tallowpay.store.recent.Market.Posting;
import dev.tallowpay.store.recent.Posted;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/** Seals full segments of checkouts in one format, reads them back, and prints what both cost one replica. */
final class SealBenchmark {
    private static final int WARM_SEGMENTS = 10;
    private static final int PAGE = 50;
    private static final int ROUNDS_OF_READS = 2;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private final FileHistory history;
    private final Market market;
    private int segments;

    private SealBenchmark(FileHistory history, Market market) {
        this.history = history;
        this.market = market;
    }

    /** Takes the folder, the format, the segments, the cluster's groups, the {@link Market.Ids} and the lines. */
    static void main(String[] args) throws IOException {
        Path folder = Files.createDirectory(Path.of(args[0]));
        try (FileHistory history = FileHistory.open(folder, "", 256 << 20, SectionSource.NONE)) {
            history.enterFormat(Integer.parseInt(args[1]));
            var benchmark = new SealBenchmark(
                    history,
                    new Market(Integer.parseInt(args[3]), Market.Ids.valueOf(args[4]), Integer.parseInt(args[5])));
            benchmark.timeSeals(Integer.parseInt(args[2]));
            benchmark.timeReads();
            benchmark.sweep();
            print("CPU-ns to read an event for the feed", benchmark.sweep());
        }
    }

    private void timeSeals(int count) throws IOException {
        seal(WARM_SEGMENTS);
        long thread = Thread.getAllStackTraces().keySet().stream()
                .filter(running -> running.getName().equals("seal"))
                .findFirst()
                .orElseThrow()
                .threadId();
        long nanos = THREADS.getThreadCpuTime(thread);
        long allocated = THREADS.getThreadAllocatedBytes(thread);
        int before = market.checkouts();
        seal(count);
        double checkouts = market.checkouts() - before;
        print("CPU-ns to seal a checkout", (THREADS.getThreadCpuTime(thread) - nanos) / checkouts);
        print("bytes allocated for that", (THREADS.getThreadAllocatedBytes(thread) - allocated) / checkouts);
        double bytes = history.localSegments().stream()
                .mapToLong(segment -> segment.copy().getBytes())
                .sum();
        print("bytes in its segment", bytes / market.checkouts());
    }

    /** The next segment is filled meanwhile, as in a replica. */
    private void seal(int count) throws IOException {
        for (int i = 0; i < count; i++) {
            IntFunction<SlotItems> next = market.next();
            FileHistoryTest.save(history);
            history.seal(segments++, Market.BASE_MS, next);
        }
        history.settle();
    }

    private void timeReads() {
        for (boolean shoppers : List.of(true, false)) {
            String whose = shoppers ? "a shopper's " : "a merchant's ";
            if (shoppers) {
                timeRead(whose + "key", shoppers, this::findsItsKey);
            }
            timeRead(whose + "order", shoppers, this::findsItsOrder);
            timeRead(whose + "page", shoppers, this::endsItsPage);
        }
    }

    /** Only the last round is timed, and asks nothing that an earlier one has. */
    private void timeRead(String what, boolean shoppers, Predicate<Posting> isRight) {
        List<Posting> asked = market.samples().stream()
                .filter(posting -> posting.owner().hasShopper() == shoppers)
                .toList();
        long began = 0;
        for (int round = 0; round < ROUNDS_OF_READS; round++) {
            began = THREADS.getCurrentThreadCpuTime();
            for (int i = round; i < asked.size(); i += ROUNDS_OF_READS) {
                Posting posting = asked.get(i);
                if (!RandomPast.fetching(() -> isRight.test(posting))) {
                    throw new AssertionError(what + " is wrong: " + posting);
                }
            }
        }
        double nanos = THREADS.getCurrentThreadCpuTime() - began;
        print("CPU-us to read " + what, nanos / 1e3 / asked.size() * ROUNDS_OF_READS);
    }

    private double sweep() throws IOException {
        long began = THREADS.getCurrentThreadCpuTime();
        BlockSnapshot blocks = history.blocks();
        FieldWriter scratch = new FieldWriter();
        long events = 0;
        for (int slot = 0; slot < Placement.SLOTS; slot++) {
            for (BlockPlace place : blocks.places(slot, 0, blocks.blocksOf(slot))) {
                for (BlockFrame.MerchantsPart merchant :
                        Objects.requireNonNull(blocks.frame(place)).merchants()) {
                    OwnerPart part = merchant.part();
                    for (long sequence = part.firstSequence(); sequence < part.endSequence(); sequence++) {
                        events += Posted.timeOf(part.write(sequence, scratch).lend()) >= Market.BASE_MS ? 1 : 0;
                    }
                }
            }
        }
        return (double) (THREADS.getCurrentThreadCpuTime() - began) / events;
    }

    private boolean findsItsKey(Posting posting) {
        Entry entry = posting.entry();
        return history.key(posting.owner(), entry.getKey().getText())
                .getEntry()
                .getKey()
                .equals(entry.getKey());
    }

    private boolean findsItsOrder(Posting posting) {
        OrderId order = Objects.requireNonNull(SealedOrder.orderOf(posting.owner(), posting.entry()));
        return history.orders(posting.owner(), List.of(order))
                .getFirst()
                .equals(SealedOrder.UNKNOWN.with(posting.sequence(), posting.entry()));
    }

    private boolean endsItsPage(Posting posting) {
        int count = (int) Math.min(PAGE, posting.sequence());
        return history.entries(posting.owner(), new EntryRange(posting.sequence() - count + 1, count, true))
                .getFirst()
                .equals(posting.entry());
    }

    private static void print(String what, double figure) {
        System.out.printf(Locale.ROOT, "%10.1f %s%n", figure, what);
    }
}
