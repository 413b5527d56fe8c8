package dev.tallowpay.store.history.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.history.files.BadFileException;
import dev.tallowpay.store.history.records.FilterRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFiltersTest {
    private static final Slots SLOTS = Slots.of(IntStream.range(8, 40));
    private static final long AMPLE = 64 << 20;

    @TempDir
    Path folder;

    @Test
    void theyPassAsFewNewKeysHoweverManyRunsThereAre() throws IOException {
        try (KeptKeys kept = filled(AMPLE, 60)) {
            assertThat(kept.keeper.current().runsWith(8)).isEqualTo(60);
            assertThat(kept.shareOfNewKeysPassed(SLOTS)).isLessThan(0.003);
            kept.check(SLOTS);
        }
    }

    /** The best Bloom filter with 4 bits a key passes 15%. */
    @Test
    void pastTheirMemoryTheyKeepToItAndStillTurnMostKeysAway() throws IOException {
        long memoryBytes = 20 * 32 * 500 / 2;
        try (KeptKeys kept = filled(memoryBytes, 20)) {
            assertThat(kept.keeper.current().filterBytes()).isLessThanOrEqualTo(memoryBytes);
            assertThat(kept.shareOfNewKeysPassed(SLOTS)).isLessThan(0.25);
            kept.check(SLOTS);
        }
    }

    @Test
    void aStartReadsTheSavedOnesAndOnlyTheNewerRuns() throws IOException {
        try (KeptKeys kept = filled(AMPLE, 60)) {
            kept.seal(SLOTS, 500);
            kept.restart(AMPLE);
            assertThat(kept.shareOfNewKeysPassed(SLOTS)).isEqualTo(1);
            Chore load = kept.keeper.beginRenewal(false, false);
            kept.seal(SLOTS, 500);

            assertThat(kept.complete(load)).isLessThan(61L * 32 * 500 * 13 / 2);

            assertThat(kept.shareOfNewKeysPassed(SLOTS)).isLessThan(0.005);
            kept.check(SLOTS);
        }
    }

    @Test
    void aStartWithLessMemoryMakesThemAgain() throws IOException {
        try (KeptKeys kept = filled(AMPLE, 20)) {
            kept.restart(200_000);
            kept.complete(kept.keeper.beginRenewal(false, false));

            assertThat(kept.keeper.current().filterBytes()).isLessThanOrEqualTo(200_000);
            kept.check(SLOTS);
        }
    }

    @Test
    void aBadSavedOneNeverSaysThatAKeyIsNew() throws IOException {
        try (KeptKeys kept = filled(AMPLE, 20)) {
            List<FilterRecord> saved = kept.keeper.current().toManifest().getFiltersList();
            Files.write(
                    folder.resolve(saved.getFirst().getName()),
                    new byte[(int) saved.getFirst().getBytes()]);
            Files.write(folder.resolve(saved.getLast().getName()), new byte[1]);
            kept.restart(AMPLE);
            kept.renewFilters();

            assertThat(kept.shareOfNewKeysPassed(SLOTS)).isLessThan(0.005);
            kept.check(SLOTS);
        }
    }

    @Test
    void aBadRunLeavesOnlyItsOwnFilterPassingEveryKey() throws IOException {
        try (KeptKeys kept = filled(AMPLE, 1)) {
            Path file =
                    folder.resolve(kept.keeper.current().toManifest().getRuns(0).getName());
            byte[] bytes = Files.readAllBytes(file);
            bytes[20] ^= 1;
            Files.write(file, bytes);
            kept.restart(AMPLE);
            Chore load = Objects.requireNonNull(kept.keeper.beginRenewal(false, false));

            assertThatThrownBy(() -> load.work(_ -> {})).isInstanceOf(BadFileException.class);

            load.end();
            assertThat(kept.shareOfNewKeysPassed(SLOTS.lowest(8))).isEqualTo(1);
            assertThat(kept.shareOfNewKeysPassed(SLOTS.minus(SLOTS.lowest(8)))).isLessThan(0.005);
        }
    }

    @Test
    void slotsThatHaveLeftGiveBackTheirMemoryAndFiles() throws IOException {
        try (KeptKeys kept = filled(AMPLE, 20)) {
            kept.drop(SLOTS);
            kept.renewFilters();

            assertThat(kept.keeper.current().filterBytes()).isZero();
            assertThat(kept.keeper.current().fileBytes()).isZero();
        }
    }

    /** Each seal comes in the middle of a renewal, if one is due. */
    private KeptKeys filled(long memoryBytes, int seals) throws IOException {
        KeptKeys kept = new KeptKeys(folder, memoryBytes);
        kept.keeper.beginPacking();
        for (int seal = 0; seal < seals; seal++) {
            Chore renewal = kept.keeper.beginRenewal(false, false);
            kept.seal(SLOTS, 500);
            kept.complete(renewal);
        }
        kept.renewFilters();
        return kept;
    }
}
