package dev.tallowpay.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunTest {
    @TempDir
    Path folder;

    /** Some hashes fill several blocks, and every other one is absent. */
    @Test
    void findsEveryEntryHoweverFewHashesItKeepsInMemory() throws IOException {
        Random random = new Random(1);
        int[] counts = IntStream.range(0, 3_000)
                .map(hash -> hash % 2 == 0 ? 0 : 1 + random.nextInt(random.nextInt(50) == 0 ? 600 : 4))
                .toArray();
        Path file = folder.resolve("run");
        RunWriter.write(file, sink -> {
                    for (int hash = 0; hash < counts.length; hash++) {
                        for (int position = 0; position < counts[hash]; position++) {
                            sink.add(hash, position);
                        }
                    }
                })
                .close();

        ByteBuffer block = ByteBuffer.allocate(IndexBlock.BYTES);
        for (int mostHashes : new int[] {1, 2, 7, 40, 1_000}) {
            try (Run run = Run.open(file, mostHashes)) {
                for (int hash = 0; hash <= counts.length; hash++) {
                    List<Integer> found = new ArrayList<>();
                    run.find(hash, block, position -> {
                        found.add((int) position);
                        return null;
                    });
                    assertThat(found)
                            .isEqualTo(IntStream.range(0, hash < counts.length ? counts[hash] : 0)
                                    .boxed()
                                    .toList());
                }
            }
        }
    }

    @Test
    void aLargeRunTakesNoHeapForEachBlock() throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        int blocks = 20_000;
        Path file = folder.resolve("run");
        RunWriter.write(file, sink -> {
                    for (long hash = 0; hash < (long) blocks * IndexBlock.ENTRIES; hash++) {
                        sink.add(hash, hash);
                    }
                })
                .close();

        long before = threads.getCurrentThreadAllocatedBytes();
        try (Run run = Run.open(file, 100)) {
            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan((long) blocks * Long.BYTES);
            assertThat(run.<Long>find(1_234_567, ByteBuffer.allocate(IndexBlock.BYTES), position -> position))
                    .isEqualTo(1_234_567);
        }
    }
}
