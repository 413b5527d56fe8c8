package dev.tallowpay.store.history;

import static dev.tallowpay.store.history.RandomPast.fetching;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A page of long entries has only a few, and a read takes little more than those. */
class LongEntriesTest {
    private static final Party MERCHANT = Names.merchant("m");
    private static final int ENTRIES = 500;
    private static final int ENTRY_BYTES = 13_000;

    @ParameterizedTest
    @CsvSource({
        "false, false, 8", "false, true, 8", "true, false, 8", "true, true, 8",
        "false, false, 9", "false, true, 9", "true, false, 9", "true, true, 9"
    })
    void aReadIsBoundedInBytes(boolean archived, boolean newestFirst, int format, @TempDir Path dir)
            throws IOException {
        List<Entry> all =
                IntStream.range(0, ENTRIES).mapToObj(LongEntriesTest::entry).toList();
        FakeArchive archive = new FakeArchive();
        AtomicLong downloaded = new AtomicLong();
        SectionSource counted = (object, offset, bytes, check) -> {
            downloaded.addAndGet(bytes);
            return archive.read(object, offset, bytes, check);
        };
        try (FileHistory history = FileHistory.open(dir, "", 256 << 10, counted, () -> 1, Duration.ZERO)) {
            history.enterFormat(format);
            history.seal(
                    0,
                    5,
                    () -> List.of(OwnerHistory.newBuilder()
                            .setOwner(MERCHANT)
                            .setFirstSequence(1)
                            .addAllEntries(all)
                            .build()));
            history.settle();
            if (archived) {
                FakeArchive.archiveAndDrop(
                        archive.upload(history.localSegments().getFirst()), history);
                history.settle();
            }
            EntryRange range = new EntryRange(1, ENTRIES, newestFirst);

            List<Entry> first = fetching(() -> history.entries(MERCHANT, range));

            assertThat(first.size() * ENTRY_BYTES).isBetween(EntryRange.READ_BYTES, 2 * EntryRange.READ_BYTES);
            assertThat(downloaded.get()).isLessThan(2L * EntryRange.READ_BYTES);
            assertThat(RandomPast.entries(history, MERCHANT, range)).isEqualTo(newestFirst ? all.reversed() : all);
        }
    }

    private static Entry entry(int number) {
        return Entry.newBuilder()
                .setKind(Entry.Kind.PAYOUT)
                .setTimeMs(7)
                .setCounterparty(Names.operator("o"))
                .setChange(-1 - number)
                .setReference("x".repeat(ENTRY_BYTES))
                .build();
    }
}
