package dev.tallowpay.store.history;

import static dev.tallowpay.store.history.RandomPast.fetching;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.index.IndexKind;
import dev.tallowpay.store.history.records.HistoryPiece;
import dev.tallowpay.store.history.records.SlotPiece;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The check of a cursor whose event is only in the archive. */
@ParameterizedClass(name = "format {0}")
@ValueSource(ints = {KnownCommands.RECORD_FORMAT - 1, KnownCommands.RECORD_FORMAT, KnownCommands.NEWEST_FORMAT})
class ArchivedCursorTest {
    private static final Party MERCHANT = Names.merchant("m");
    private static final Entry FIRST = payout(1);
    private static final Entry LAST = payout(2);

    private final FakeArchive archive = new FakeArchive();
    private final FileHistory source;
    private final FileHistory target;

    ArchivedCursorTest(int format, @TempDir Path root) throws IOException {
        source = open(root.resolve("source"));
        target = open(root.resolve("target"));
        source.enterFormat(format);
        source.seal(
                0,
                5,
                () -> List.of(OwnerHistory.newBuilder()
                        .setOwner(MERCHANT)
                        .setFirstSequence(1)
                        .addAllEntries(List.of(FIRST, LAST))
                        .build()));
        source.settle();
        FakeArchive.archiveAndDrop(archive.upload(source.localSegments().getFirst()), source);
        source.settle();
    }

    @AfterEach
    void close() {
        source.close();
        target.close();
    }

    @Test
    void theLastArchivedEventNeedsNoArchiveEvenAfterAMove() throws IOException {
        move(_ -> {});
        archive.objects.clear();

        assertThat(List.of(source, target)).allMatch(history -> has(history, 2, LAST));
    }

    @Test
    void noOtherEventPassesWhileTheArchiveIsDown() {
        archive.objects.clear();

        assertThatThrownBy(() -> has(source, 2, FIRST)).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> has(source, 1, LAST)).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void theArchiveDecidesWhatTheIndexDoesNot() throws IOException {
        move(ArchivedCursorTest::asEarlierReleasesIndexIt);

        for (History history : List.of(source, target)) {
            assertThat(List.of(has(history, 1, FIRST), has(history, 2, LAST))).containsOnly(true);
            assertThat(List.of(has(history, 1, LAST), has(history, 2, FIRST))).containsOnly(false);
        }
    }

    /** A known issue: see journal/bugs/archive-outage-stops-old-cursors.md. */
    @Tag("known-issue")
    @Test
    void expectedToFailAnEventThatAnEarlierReleaseSealedNeedsNoArchive() throws IOException {
        move(ArchivedCursorTest::asEarlierReleasesIndexIt);
        archive.objects.clear();

        assertThatThrownBy(() -> has(target, 2, LAST))
                .as("this known issue seems cured: expect true")
                .isInstanceOf(UncheckedIOException.class);
    }

    private static boolean has(History history, long sequence, Entry entry) {
        return fetching(() -> history.hasEntry(MERCHANT, sequence, EventDigests.of(entry)));
    }

    /** They keep nothing in that index for a payout, and only a block in any value. */
    private static void asEarlierReleasesIndexIt(SlotPiece.Builder slot) {
        List<Long> items = List.copyOf(slot.getItemsList());
        slot.clearItems();
        for (int at = 0; at < items.size(); at += Pieces.ITEM_NUMBERS) {
            if (items.get(at) != IndexKind.CREDITS.ordinal()) {
                int valueAt = at + Pieces.ITEM_NUMBERS - 1;
                slot.addAllItems(items.subList(at, valueAt)).addItems(items.get(valueAt) & Integer.MAX_VALUE);
            }
        }
    }

    private void move(Consumer<SlotPiece.Builder> change) throws IOException {
        Slots slot = Slots.of(IntStream.of(Names.slotOf(MERCHANT)));
        target.drop(slot);
        try (HistoryExport export = source.export(slot)) {
            while (!export.isCaughtUp()) {
                assertThat(export.hasFailed()).isFalse();
                HistoryPiece.Builder piece = HistoryPiece.parseFrom(export.next()).toBuilder();
                if (piece.getSlotsCount() > 0) {
                    piece.getSlotsBuilderList().forEach(change);
                    target.take(piece.build().toByteString());
                }
            }
        }
        FileHistoryTest.save(target);
    }

    private FileHistory open(Path folder) throws IOException {
        return FileHistory.open(Files.createDirectory(folder), "", 256 << 10, archive, () -> 1, Duration.ZERO);
    }

    private static Entry payout(long amount) {
        return Entry.newBuilder()
                .setKind(Entry.Kind.PAYOUT)
                .setTimeMs(7)
                .setCounterparty(Names.shopper("s"))
                .setChange(-amount)
                .build();
    }
}
