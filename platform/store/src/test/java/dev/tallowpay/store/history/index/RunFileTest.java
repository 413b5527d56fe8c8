package dev.tallowpay.store.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunFileTest {
    private record Item(int partition, long key, long rank, long value) {}

    private static final Comparator<Item> ORDER = Comparator.comparingInt(Item::partition)
            .thenComparing(Item::key, Long::compareUnsigned)
            .thenComparingLong(Item::rank);

    /** From keys that fill several pages, to partitions of one item. */
    @ParameterizedTest
    @CsvSource({"4, 1, 20", "4, 6, 62", "4, 64, 62", "40, 40, 3", "16000, 64, 62", "8, 9, 9", "4, 12, 0"})
    void aSearchFindsWhatASortedSetDoes(int partitions, int keyBits, int rankBits, @TempDir Path folder)
            throws IOException {
        Random random = new Random(1);
        TreeSet<Item> stored = new TreeSet<>(ORDER);
        List<Item> sought = new ArrayList<>();
        for (int i = 0; i < 10_000; i++) {
            int partition = random.nextInt(partitions);
            long value = IndexKind.of(partition).hasValues() ? random.nextLong() : 0;
            sought.add(new Item(
                    partition, random.nextLong() >>> (Long.SIZE - keyBits), random.nextLong(1L << rankBits), value));
            if (i % 4 != 0) {
                stored.add(sought.getLast());
            }
        }

        check(stored, sought, folder, null);
        check(stored, sought, folder, new RunFilter(0));
    }

    private static void check(NavigableSet<Item> stored, List<Item> sought, Path folder, @Nullable RunFilter filter)
            throws IOException {
        RunFile run = RunFile.open(folder.resolve(write(stored, folder, filter)));
        try {
            List<Item> all = new ArrayList<>();
            for (int partition = 0; partition <= stored.last().partition; partition++) {
                all.addAll(itemsOf(new RangeCursor(run, new GroupReader(3), partition, 0, 0, -1)));
            }
            assertThat(all).isEqualTo(List.copyOf(stored));
            GroupReader reader = new GroupReader(2);
            for (Item first : sought) {
                Item last = new Item(first.partition, first.key, Long.MAX_VALUE, 0);
                assertThat(itemsOf(new RangeCursor(run, reader, first.partition, first.key, first.rank, last.key)))
                        .isEqualTo(List.copyOf(stored.subSet(first, last)));
            }
        } finally {
            run.release();
        }
    }

    private static String write(Collection<Item> sorted, Path folder, @Nullable RunFilter filter) throws IOException {
        List<Item> shuffled = new ArrayList<>(sorted);
        Collections.shuffle(shuffled, new Random(1));
        NewItems items = new NewItems();
        for (Item item : shuffled) {
            items.add(IndexKind.of(item.partition), IndexKind.slotOf(item.partition), item.key, item.rank, item.value);
        }
        try (RunOutput out = new RunOutput(folder, filter, _ -> {})) {
            items.writeTo(out);
            return out.finish();
        }
    }

    private static List<Item> itemsOf(ItemCursor cursor) throws IOException {
        List<Item> items = new ArrayList<>();
        while (cursor.next()) {
            items.add(new Item(cursor.partition, cursor.key, cursor.rank, cursor.value));
        }
        return items;
    }
}
