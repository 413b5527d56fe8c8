package dev.tallowpay.store.history;

import static dev.tallowpay.store.history.RandomPast.fetching;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.history.index.IndexHashes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Merchants in one slot whose hashes are equal, so that the indexes lead each to the blocks of all. */
class CollidingOwnersTest {
    /** A word of a name that equals the seed erases all before it. This one is "zzzzzzzz". */
    private static final long SEED = 0x7a7a7a7a7a7a7a7aL;

    private static final int SEGMENTS = 3;
    private static final int SALES = 300;
    private static final List<Party> OWNERS = IntStream.iterate(1_000_000, i -> i + 1)
            .mapToObj(i -> Names.merchant(i + "zzzzzzzz"))
            .filter(party -> Names.slotOf(party) == 0)
            .limit(3)
            .toList();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachFindsOnlyItsOwnKeysOrdersAndEntries(boolean archived, @TempDir Path folder) throws IOException {
        assertThat(OWNERS.stream().map(owner -> IndexHashes.owner(SEED, owner)).distinct())
                .hasSize(1);
        FakeArchive archive = new FakeArchive();
        try (FileHistory history = FileHistory.open(folder, "", 256 << 10, archive, () -> SEED, Duration.ZERO)) {
            IntStream.range(0, SEGMENTS)
                    .forEach(segment -> history.seal(
                            segment,
                            0,
                            () -> OWNERS.stream()
                                    .map(owner -> part(owner, segment))
                                    .toList()));
            history.settle();
            if (archived) {
                for (LocalSegment segment : history.localSegments()) {
                    FakeArchive.archiveAndDrop(archive.upload(segment), history);
                }
            }
            FileHistoryTest.save(history);

            for (Party owner : OWNERS) {
                assertThat(RandomPast.entries(history, owner, new EntryRange(1, SEGMENTS * SALES, false)))
                        .isEqualTo(IntStream.range(0, SEGMENTS * SALES)
                                .mapToObj(number -> sale(owner, number))
                                .toList());
                OWNERS.forEach(asker -> assertFoundOnlyByItsOwner(history, owner, asker));
            }
        }
    }

    private static void assertFoundOnlyByItsOwner(History history, Party owner, Party asker) {
        OrderId order = OrderId.newBuilder()
                .setShopper("s")
                .setSerial(Names.serial(key(owner, 1)))
                .build();
        assertThat(List.of(
                        fetching(() -> history.key(asker, key(owner, 1))).equals(Recalled.getDefaultInstance()),
                        fetching(() -> history.orders(asker, List.of(order))).contains(SealedOrder.UNKNOWN)))
                .containsOnly(!asker.equals(owner));
    }

    private static OwnerHistory part(Party owner, int segment) {
        OwnerHistory.Builder part =
                OwnerHistory.newBuilder().setOwner(owner).setFirstSequence((long) segment * SALES + 1);
        IntStream.range(0, SALES).forEach(number -> part.addEntries(sale(owner, segment * SALES + number)));
        part.addKeysBuilder()
                .setKey(Key.newBuilder().setText(key(owner, segment)))
                .setDeclined(Decline.getDefaultInstance());
        return part.build();
    }

    private static Entry sale(Party owner, int number) {
        return Entry.newBuilder()
                .setKind(Entry.Kind.ORDER)
                .setCounterparty(Names.shopper("s"))
                .setSerial(Names.serial(key(owner, number)))
                .setChange(1)
                .build();
    }

    private static Text key(Party owner, int number) {
        return Names.text(owner.getMerchant() + " " + number);
    }
}
