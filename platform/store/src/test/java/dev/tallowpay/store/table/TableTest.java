package dev.tallowpay.store.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.FeedRecord;
import dev.tallowpay.store.state.Replica;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One merchant's many products, in the buffers and in the files. */
class TableTest {
    private static final byte[] PRODUCTS = StorageKeys.row(StorageKeys.owner("merchant:m"), RowKind.PRODUCT);

    private Database database;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        database = Database.open(folder, Replica.ROOMY);
    }

    @AfterEach
    void close() {
        database.close();
    }

    /** Here every range that a scan finds empty is remembered. */
    @ParameterizedTest
    @ValueSource(ints = {50, 3_000, 40_000})
    void scansAndSearchesSeeWhatASortedMapWould(int products) throws IOException {
        Table table = new Table(database, Arena.ofAuto(), 0);
        NavigableMap<String, String> model = new TreeMap<>();
        Random random = new Random(products);
        WriteBuffer flushing = null;
        for (int round = 0; round < 150; round++) {
            int removedOf8 = random.nextInt(9);
            for (int left = 1 << random.nextInt(16); left > 0; left--) {
                String sku = Integer.toString(random.nextInt(products));
                if (random.nextInt(8) < removedOf8) {
                    model.remove(sku);
                    table.delete(keyOf(sku));
                } else {
                    model.put(sku, round + " " + left);
                    table.put(keyOf(sku), (round + " " + left).getBytes(UTF_8));
                }
            }
            for (int left = 1 << random.nextInt(12); left > 0; left--) {
                String sku = Integer.toString(random.nextInt(products));
                byte[] value = table.get(keyOf(sku));
                assertThat(value == null ? null : new String(value, UTF_8)).isEqualTo(model.get(sku));
            }
            for (int left = random.nextInt(3); left > 0; left--) {
                String from = Integer.toString(random.nextInt(products));
                int most = 1 << random.nextInt(12);
                assertThat(page(table, from, most))
                        .isEqualTo(model.tailMap(from).values().stream()
                                .limit(most)
                                .toList());
            }
            if (flushing != null) {
                database.add(flushing);
                table.endFlush();
            }
            flushing = random.nextInt(6) == 0 ? table.beginFlush() : null;
        }
    }

    /** Work is counted in allocated bytes, since a scan copies each key that it passes. */
    @Test
    void aPageBehindARemovedCatalogPassesItOnceAndThenNoMore() {
        Table table = new Table(database, Arena.ofAuto());
        int removed = 100_000;
        for (int n = 0; n < removed; n++) {
            table.delete(keyOf(Integer.toString(n)));
        }
        table.put(keyOf("last"), "kept".getBytes(UTF_8));
        Runnable read = () -> assertThat(page(table, "", 100)).containsExactly("kept");

        assertThat(bytesAllocatedBy(read)).isLessThan(3_000L * removed);
        assertThat(bytesAllocatedBy(read)).isLessThan(removed);
    }

    @Test
    void aFetchOfAFeedEndsWhereItsPagesOfLongEntriesDo() throws IOException {
        Table table = new Table(database, Arena.ofAuto());
        Feed feed = new Feed(table, StorageKeys.outbox(1), 4_096, FeedRecord.getDefaultInstance());
        for (int n = 0; n < 1_000; n++) {
            feed.append(Span.of(new byte[14_000]));
        }
        database.add(table.beginFlush());
        table.endFlush();
        int first = feed.read(100, StoreLimits.PAGE_ITEMS).size();
        int both = first + feed.read(100 + first, StoreLimits.PAGE_ITEMS).size();

        List<ByteString> fetched = new ArrayList<>();
        feed.fetch(100, 2, fetched::addAll);

        assertThat(fetched.size()).isBetween(both, both + 1);
    }

    private static long bytesAllocatedBy(Runnable work) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        work.run();
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private static List<String> page(Table table, String from, int most) {
        List<String> values = new ArrayList<>();
        table.scan(PRODUCTS, keyOf(from), (_, value) -> values.add(new String(value, UTF_8)) && values.size() < most);
        return values;
    }

    private static byte[] keyOf(String sku) {
        return Span.join(Span.of(PRODUCTS), Span.of(sku)).array();
    }
}
