package dev.tallowpay.store.recent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.recent.MerchantIndex.Merchant;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.table.StorageKeys;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MerchantIndexTest {
    private final Arena memory = Arena.ofAuto();
    private final Hasher hasher = new Hasher(0x5DEECE66D1234567L);
    private final Segment segment = new Segment(memory, hasher);
    private final MerchantIndex index = new MerchantIndex(segment.pages(), memory, hasher);

    @Test
    void eachMerchantHasItsOwnEventsInEverySegmentThatThePagesHold() {
        Random random = new Random(1);
        for (int filling = 0; filling < 3; filling++) {
            Map<String, List<Long>> timesFrom100 = new HashMap<>();
            Map<String, Long> sequences = new HashMap<>();
            for (long timeMs = 1; timeMs <= 20_000; timeMs++) {
                String merchant = "m" + random.nextInt(1 << random.nextInt(14));
                sell(merchant, sequences.merge(merchant, 1L, Long::sum), timeMs);
                if (timeMs >= 100) {
                    timesFrom100
                            .computeIfAbsent(merchant, _ -> new ArrayList<>())
                            .add(timeMs);
                }
            }
            assertThat(index.catchUp(Integer.MAX_VALUE)).isTrue();

            List<Merchant> merchants = new ArrayList<>();
            IntStream.range(0, Placement.SLOTS).forEach(slot -> index.addMerchants(slot, 100, merchants));
            Map<String, List<Long>> found = new HashMap<>();
            for (Merchant merchant : merchants) {
                List<Long> times = new ArrayList<>();
                merchant.visit(0, 100, event -> times.add(event.postedMs()));
                assertThat(found.put(merchant.id().text(), times)).isNull();
            }
            assertThat(found).isEqualTo(timesFrom100);
            segment.clear();
            index.clear();
        }
    }

    @Test
    void aSegmentInWhichEverySaleIsAnotherMerchantsTakesNoHeap() {
        for (int n = 1; n <= 100_000; n++) {
            sell(String.format(Locale.ROOT, "%0128d", n), 1, n);
        }
        long before = liveHeapBytes();

        assertThat(index.catchUp(Integer.MAX_VALUE)).isTrue();

        assertThat(liveHeapBytes() - before).isLessThan(4 << 20);
    }

    private void sell(String merchant, long sequence, long timeMs) {
        Entry sale = Entry.newBuilder()
                .setTimeMs(timeMs)
                .setCounterparty(Names.shopper("s"))
                .setSerial(Names.serial(Names.text("k" + timeMs)))
                .build();
        segment.addEntry(StorageKeys.owner(Names.merchant(merchant)), sequence, Item.NO_KEY, FlatEntry.of(sale));
    }

    private static long liveHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
