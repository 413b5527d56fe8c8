package dev.tallowpay.store.state;

import static dev.tallowpay.store.api.Ops.scan;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.delete;
import static dev.tallowpay.store.state.Build.put;
import static dev.tallowpay.store.state.Build.transaction;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Row;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongScanTest {
    private static final String OWNER = "catalog:0";

    @Test
    void pagesThroughThousandsOfPutsAndDeletionsOnDiskAndInTheBuffer(@TempDir Path folder) throws IOException {
        Random random = new Random(5);
        Map<String, Long> expected = new TreeMap<>();
        try (Replica replica = new Replica(folder, 0, 1)) {
            for (long step = 0; step < 12_000; step++) {
                String row = "r" + random.nextInt(5_000);
                // Some rows end up deleted in a run that is longer than any page.
                if (step > 4_000 && (row.startsWith("r2") || random.nextInt(4) == 0)) {
                    replica.decide(transaction(OWNER, applying(delete(row))));
                    expected.remove(row);
                } else {
                    replica.decide(transaction(OWNER, applying(put(row, ByteString.EMPTY, step, false))));
                    expected.put(row, step);
                }
                if (step == 4_000) {
                    replica.reopen();
                }
            }

            List<Row> rows = new ArrayList<>();
            Found page;
            do {
                page = replica.find(
                        OWNER, scan("", rows.isEmpty() ? "" : rows.getLast().getName(), 700));
                rows.addAll(page.getRowsList());
            } while (page.getMore());

            assertThat(rows.stream().map(row -> Map.entry(row.getName(), row.getNumber())))
                    .containsExactlyElementsOf(expected.entrySet());
        }
    }

    /** Allocation stands for work, since every deleted row that is passed over is copied. */
    @Test
    void rowsThatWereDeletedCostAScanOfAFullCartNothing(@TempDir Path folder) throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        String name = "x".repeat(250);
        try (Replica replica = new Replica(folder, 0, 1)) {
            for (int line = 0; line < 3_000; line++) {
                if (line >= 100) {
                    replica.decide(transaction("shopper:a", applying(delete(name + (line - 100)))));
                }
                replica.decide(transaction("shopper:a", applying(put(name + line, ByteString.EMPTY, 1, false))));
            }
            assertThat(replica.find("shopper:a", scan("", "", 200)).getRowsList())
                    .hasSize(100);

            long before = threads.getCurrentThreadAllocatedBytes();
            replica.find("shopper:a", scan("", "", 200));

            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(1 << 20);
        }
    }
}
