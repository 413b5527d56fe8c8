package dev.tallowpay.store.recent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.history.Owners;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.table.StorageKeys;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentTest {
    private static final int SLOT = 7;
    private static final int ENTRIES = 40;

    /** With a seed of 0, all owners have one hash, and so have all keys. */
    @ParameterizedTest
    @ValueSource(longs = {0, 0x5DEECE66D1234567L})
    void noAnswerDependsOnAHash(long seed) {
        Segment segment = new Segment(Arena.ofAuto(), new Hasher(seed));
        List<Party> shoppers = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> Names.shopper("s" + i))
                .filter(shopper -> Names.slotOf(shopper) == SLOT)
                .limit(4)
                .toList();
        for (int n = 1; n <= ENTRIES; n++) {
            for (Party shopper : shoppers) {
                segment.addEntry(StorageKeys.owner(shopper), n, serial(n), FlatEntry.of(sale(shopper, n)));
            }
        }
        List<OwnerHistory> histories = new ArrayList<>();
        for (Party shopper : shoppers) {
            byte[] owner = StorageKeys.owner(shopper);
            OwnerHistory.Builder history =
                    OwnerHistory.newBuilder().setOwner(shopper).setFirstSequence(1);
            for (int n = 1; n <= ENTRIES; n++) {
                List<Item> found = new ArrayList<>(List.of(
                        requireNonNull(segment.withKey(owner, serial(n))),
                        requireNonNull(segment.withSequence(owner, n))));
                segment.withSerial(owner, Span.of(serial(n)), Span.EMPTY, 0, found::add);
                assertThat(found).hasSizeGreaterThan(2).map(Item::entry).containsOnly(sale(shopper, n));
                history.addEntries(sale(shopper, n));
            }
            assertThat(segment.withKey(owner, serial(ENTRIES + 1))).isNull();
            assertThat(segment.withSequence(owner, ENTRIES + 1)).isNull();
            histories.add(history.build());
        }
        assertThat(Owners.of(segment.ownersOf(SLOT))).containsExactlyInAnyOrderElementsOf(histories);
    }

    private static byte[] serial(int number) {
        return Names.serial(Names.text("k" + number)).toByteArray();
    }

    private static Entry sale(Party shopper, int number) {
        return Entry.newBuilder()
                .setCounterparty(Names.merchant("m"))
                .setReference(shopper.getShopper())
                .setSerial(ByteString.copyFrom(serial(number)))
                .setKey(Build.key("k" + number))
                .build();
    }
}
