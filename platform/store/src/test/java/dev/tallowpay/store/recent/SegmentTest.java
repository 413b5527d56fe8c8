package dev.tallowpay.store.recent;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.history.Owners;
import dev.tallowpay.store.history.segment.SlotHistory;
import dev.tallowpay.store.history.segment.SlotItems;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.table.StorageKeys;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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

    /** Replicas of 0.6.0 sort all at once, and must seal the same bytes. A seal that fails asks again. */
    @Test
    void aSlotOfManyStretchesComesInTheSameOrderAsIfSortedAtOnce() throws IOException {
        Random random = new Random(1);
        List<Party> shoppers = Stream.generate(() -> Names.shopper("x".repeat(random.nextInt(1, 100))
                        + random.ints(random.nextInt(12), 0, 4)
                                .mapToObj(i -> "\0\0a\u00e9".substring(i, i + 1))
                                .collect(Collectors.joining())))
                .filter(shopper -> Names.slotOf(shopper) == SLOT)
                .distinct()
                .limit(30)
                .toList();
        Segment segment = new Segment(Arena.ofAuto(), new Hasher(0x5DEECE66D1234567L));
        Map<Party, OwnerHistory.Builder> owners = new HashMap<>();
        for (int n = 0; n < 90_000; n++) {
            Party shopper = shoppers.get(random.nextBoolean() ? 0 : random.nextInt(shoppers.size()));
            OwnerHistory.Builder own = owners.computeIfAbsent(
                    shopper, _ -> OwnerHistory.newBuilder().setOwner(shopper).setFirstSequence(1));
            if (random.nextBoolean()) {
                own.addEntries(sale(shopper, n));
                segment.addEntry(
                        StorageKeys.owner(shopper), own.getEntriesCount(), serial(n), FlatEntry.of(sale(shopper, n)));
            } else {
                SettledKey key =
                        SettledKey.newBuilder().setKey(Build.key("k" + n)).build();
                own.addKeys(key);
                segment.addKey(StorageKeys.owner(shopper), serial(n), Span.of(key.toByteArray()));
            }
        }
        List<String> atOnce = spelled(SlotHistory.of(
                owners.values().stream().map(OwnerHistory.Builder::build).toList()));

        assertThat(segment.ownersOf(SLOT)).isInstanceOf(MergedStretches.class);
        assertThat(spelled(segment.ownersOf(SLOT))).isEqualTo(atOnce);
    }

    private static List<String> spelled(SlotItems items) throws IOException {
        List<String> all = new ArrayList<>();
        items.giveInOrder(new SlotItems.Taker() {
            @Override
            public void owner(Span subject) {
                all.add(subject.text());
            }

            @Override
            public void take(long sequence, byte[] bytes, int from, int until) {
                all.add(sequence + " " + Arrays.hashCode(Arrays.copyOfRange(bytes, from, until)));
            }
        });
        return all;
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
