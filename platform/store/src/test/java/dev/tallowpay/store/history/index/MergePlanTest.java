package dev.tallowpay.store.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Slots;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergePlanTest {
    private static final long MEMORY_BYTES = 64 << 20;

    @TempDir
    Path folder;

    /** Two seals a second, as at capacity, in simulated time. */
    @Test
    void underLoadMergesAreSmallAndEvenAndWriteAnItemOnceMore() throws IOException {
        Slots slots = Slots.of(IntStream.range(0, 1_365));
        try (KeptKeys kept = new KeptKeys(folder, MEMORY_BYTES)) {
            kept.keeper.beginPacking();
            long sealedBytes = 1_365 * 150 * Long.BYTES;
            long mergedBytes = 0;
            long owedBytes = 0;
            for (int seal = 0; seal < 100; seal++) {
                kept.seal(slots, 150);
                Chore merge = kept.keeper.beginMerge(false, false);
                // All slots fall due together only the first time.
                assertThat(kept.keeper.mergedBytesPerSecond()).isLessThan((seal < 50 ? 5 : 2) * 2L * sealedBytes);
                owedBytes = Math.max(0, owedBytes - kept.keeper.mergedBytesPerSecond() / 2);
                if (merge != null && owedBytes > 0) {
                    merge.end();
                } else {
                    long bytes = kept.complete(merge);
                    assertThat(bytes).isLessThanOrEqualTo(9 << 20);
                    owedBytes += bytes;
                    mergedBytes += bytes;
                }
            }

            assertThat(mergedBytes).isBetween(60 * sealedBytes, 100 * sealedBytes);
            Indexes indexes = kept.keeper.current();
            assertThat(slots.stream().map(indexes::runsWith).max().orElseThrow())
                    .isLessThan(45);
            assertThat(indexes.fileBytes()).isLessThan(130 * sealedBytes);
        }
    }

    /** One slot has far more keys than a merge should take, and the format rises on the way. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noKeyIsLostOrDoubledWhileSlotsLeaveAndReturnDuringMerges(boolean atLeisure) throws IOException {
        Slots all = Slots.of(IntStream.range(0, 4_096).filter(slot -> slot % 97 == 0 || slot / 8 == 300));
        try (KeptKeys kept = new KeptKeys(folder, MEMORY_BYTES)) {
            for (int step = 0; step < 70; step++) {
                if (step == 20) {
                    kept.keeper.beginPacking();
                }
                Chore merge = kept.keeper.beginMerge(atLeisure, step % 5 == 0);
                Chore renewal = kept.keeper.beginRenewal(atLeisure, true);
                kept.seal(all, 300);
                kept.seal(all.lowest(1), 50_000);
                kept.drop(Slots.of(all.stream().filter(slot -> slot > 0 && kept.random.nextInt(100) == 0)));
                kept.complete(merge);
                kept.complete(renewal);
                if (step % 30 == 29) {
                    kept.restart(MEMORY_BYTES);
                }
            }
            kept.check(all);
            kept.renewFilters();
            while (kept.complete(kept.keeper.beginMerge(true, true)) > 0) {}

            kept.check(all);
            assertThat(kept.keeper.current().runsWith(97)).isLessThan(16);
        }
    }

    @Test
    void aLongBacklogIsWorkedOffInWideRanges() throws IOException {
        Slots slots = Slots.of(IntStream.range(0, 500));
        try (KeptKeys kept = new KeptKeys(folder, MEMORY_BYTES)) {
            for (int seal = 0; seal < 100; seal++) {
                kept.seal(slots, 2);
            }
            kept.complete(kept.keeper.beginMerge(false, false));
            kept.complete(kept.keeper.beginMerge(false, false));

            assertThat(kept.keeper.current().toManifest().getRunsCount()).isEqualTo(2);
            kept.check(slots);
        }
    }

    @Test
    void aLargeRunOfAnEarlierFormatIsWrittenAgainInPieces() throws IOException {
        Slots slots = Slots.of(IntStream.range(0, 100));
        try (KeptKeys kept = new KeptKeys(folder, MEMORY_BYTES)) {
            kept.seal(slots, 12_000);
            long before = kept.keeper.current().fileBytes();
            assertThat(kept.keeper.beginMerge(true, true)).isNull();

            kept.keeper.beginPacking();
            while (kept.complete(kept.keeper.beginMerge(false, false)) > 0) {}

            assertThat(kept.keeper.current().toManifest().getRunsCount()).isGreaterThan(1);
            assertThat(kept.keeper.current().fileBytes()).isLessThan(before * 3 / 4);
            kept.check(slots);
        }
    }
}
