package dev.tallowpay.store.history.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.store.history.files.BadFileException;
import dev.tallowpay.store.history.records.RunRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run whose filter is too large for a start to wait for. */
class LateFilterTest {
    private static final int SLOT = 7;
    private static final long[] SEALED = new Random(1).longs(600_000).toArray();
    private static final long[] NEW = new Random(2).longs(10_000).toArray();

    @TempDir
    Path folder;

    private RunRecord stored;

    @BeforeEach
    void write() throws IOException {
        NewItems items = new NewItems();
        for (long key : SEALED) {
            items.add(IndexKind.KEYS, SLOT, key, 3, 0);
        }
        try (IndexKeeper keeper = new IndexKeeper(folder, 2 << 20);
                RunOutput run = keeper.beginRun()) {
            items.writeTo(run);
            keeper.add(run);
            stored = keeper.current().toRecords().getFirst();
        }
    }

    /** The smaller memory has the filter halved before it is loaded. */
    @ParameterizedTest
    @ValueSource(ints = {2 << 20, 1 << 20})
    void everyKeyPassesUntilASearchHasLoadedIt(int memoryBytes) throws IOException {
        try (IndexKeeper keeper = new IndexKeeper(folder, memoryBytes)) {
            keeper.open(stored);
            Indexes indexes = keeper.current();
            assertThat(indexes.isLoaded()).isFalse();
            assertThat(passed(indexes, NEW)).isEqualTo(NEW.length);

            assertThat(indexes.find(IndexKind.KEYS, SLOT, SEALED[9], 0).next()).isTrue();

            assertThat(indexes.isLoaded()).isTrue();
            assertThat(passed(indexes, SEALED)).isEqualTo(SEALED.length);
            assertThat(passed(indexes, NEW)).isLessThan(NEW.length / 20);
            assertThat(indexes.runs().getFirst().file().filter())
                    .matches(filter -> filter.memory().byteSize() <= memoryBytes);
        }
    }

    @Test
    void aBadOneNeverSaysThatAKeyIsNew() throws IOException {
        Path file = folder.resolve(stored.getName());
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 100] ^= 1;
        Files.write(file, bytes);
        try (IndexKeeper keeper = new IndexKeeper(folder, 2 << 20)) {
            keeper.open(stored);
            Indexes indexes = keeper.current();

            assertThatThrownBy(() -> indexes.load(() -> false)).isInstanceOf(BadFileException.class);
            assertThatThrownBy(() -> indexes.find(IndexKind.KEYS, SLOT, NEW[0], 0))
                    .isInstanceOf(BadFileException.class);
            assertThat(passed(indexes, NEW)).isEqualTo(NEW.length);
        }
    }

    private static int passed(Indexes indexes, long[] hashes) {
        BitSet passed = new BitSet();
        indexes.markPossibleKeys(hashes, passed);
        return passed.cardinality();
    }
}
