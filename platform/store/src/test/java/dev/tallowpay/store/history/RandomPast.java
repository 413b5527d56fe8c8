package dev.tallowpay.store.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.cold.NotInMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes up segments, and checks a history against lists of the same. */
final class RandomPast {
    private static final long BASE_MS = 1_800_000_000_000L;

    private final Random random;
    private final MemoryHistory lists = new MemoryHistory();
    private final List<Party> owners = new ArrayList<>();
    private final Map<Party, Integer> lengths = new HashMap<>();
    private final Map<Party, List<Text>> keys = new HashMap<>();
    private final List<ByteString> serials = new ArrayList<>();
    private long segments;

    RandomPast(long seed) {
        random = new Random(seed);
        for (int i = 0; i < 4; i++) {
            owners.addAll(List.of(Names.shopper("s" + i), Names.merchant("m" + i)));
        }
        int crowded = Names.slotOf(owners.getFirst());
        IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> Names.shopper("\u00e9" + i))
                .filter(party -> Names.slotOf(party) == crowded)
                .limit(3)
                .forEach(owners::add);
    }

    Slots slots() {
        return Slots.of(owners.stream().mapToInt(Names::slotOf));
    }

    /** The same segment in each. */
    void seal(Slots slots, History... histories) {
        List<OwnerHistory> parts = ownersIn(slots)
                .filter(_ -> random.nextInt(4) > 0)
                .map(this::part)
                .toList();
        lists.seal(segments, BASE_MS, () -> parts);
        for (History history : histories) {
            history.seal(segments, BASE_MS, () -> parts);
        }
        segments++;
    }

    void check(History history, Slots slots) {
        for (Party owner : ownersIn(slots).toList()) {
            int length = lengths.getOrDefault(owner, 0);
            List<Entry> all = entries(lists, owner, new EntryRange(1, length, false));
            assertSame(history, asked -> entries(asked, owner, new EntryRange(1, length, false)));
            List<OrderId> orders = all.stream()
                    .map(entry -> SealedOrder.orderOf(owner, entry))
                    .filter(Objects::nonNull)
                    .filter(_ -> random.nextInt(length) < 10)
                    .toList();
            assertSame(history, asked -> asked.orders(owner, orders));
            assertSame(history, asked -> asked.key(owner, Names.text("never used")));
            for (int sequence = Math.max(1, length - 8); sequence <= length; sequence++) {
                long cursor = sequence;
                for (Entry entry : List.of(all.get(sequence - 1), all.getFirst())) {
                    assertSame(history, asked -> asked.hasEntry(owner, cursor, EventDigests.of(entry)));
                }
            }
            for (int i = 0; i < 5 && length > 0; i++) {
                int first = random.nextInt(length);
                int count = random.nextInt(Math.min(length - first, 300) + 1);
                for (boolean newestFirst : List.of(false, true)) {
                    assertSame(history, asked -> entries(asked, owner, new EntryRange(first + 1L, count, newestFirst)));
                }
                CreditQuery credit = CreditQuery.newBuilder()
                        .setPayer(all.get(first).getCounterparty())
                        .setSerial(all.get(first).getSerial())
                        .build();
                assertSame(history, asked -> asked.hasCredit(owner, credit));
                Text key = any(keys.getOrDefault(owner, List.of(Names.text("none"))));
                assertSame(history, asked -> asked.key(owner, key));
            }
        }
    }

    /** All of them, in as many reads as it takes. */
    static List<Entry> entries(History history, Party owner, EntryRange range) {
        List<Entry> all = new ArrayList<>();
        while (all.size() < range.count()) {
            all.addAll(fetching(() -> history.entries(owner, range.after(all.size()))));
        }
        return all;
    }

    /** Runs the fetches until there is an answer. */
    static <T> T fetching(Supplier<T> question) {
        for (int round = 0; round < 10; round++) {
            try {
                return question.get();
            } catch (NotInMemory e) {
                e.fetches().forEach(fetch -> fetch.read().run());
            }
        }
        throw new AssertionError("the fetches bring no answer");
    }

    private void assertSame(History history, Function<History, Object> question) {
        assertThat(fetching(() -> question.apply(history))).isEqualTo(question.apply(lists));
    }

    private Stream<Party> ownersIn(Slots slots) {
        return owners.stream().filter(owner -> slots.contains(Names.slotOf(owner)));
    }

    private OwnerHistory part(Party owner) {
        OwnerHistory.Builder part = OwnerHistory.newBuilder().setOwner(owner);
        for (int left = random.nextInt(8) == 0 ? 400 : random.nextInt(5); left > 0; left--) {
            part.setFirstSequence(lengths.getOrDefault(owner, 0) + 1L).addEntries(entry(owner));
        }
        for (int left = random.nextInt(3); left > 0; left--) {
            part.addKeysBuilder().setKey(key(owner)).setDeclined(Decline.getDefaultInstance());
        }
        lengths.merge(owner, part.getEntriesCount(), Integer::sum);
        return part.build();
    }

    private Entry entry(Party owner) {
        Entry.Builder entry = Entry.newBuilder()
                .setKindValue(random.nextBoolean() ? 0 : random.nextInt(8))
                .setTimeMs(BASE_MS + random.nextInt(-2, 3))
                .setCounterparty(owner.hasShopper() ? Names.merchant("m0") : Names.shopper("s" + random.nextInt(2)))
                .setChange(random.nextInt(-1000, 1000))
                .setReference("r".repeat(random.nextInt(60)));
        if (serials.isEmpty() || random.nextBoolean()) {
            entry.setKey(key(owner));
            serials.add(Names.serial(entry.getKey().getText()));
        }
        boolean ownSerial = entry.hasKey() && (entry.getKind() == Entry.Kind.ORDER || random.nextBoolean());
        entry.setSerial(ownSerial ? serials.getLast() : any(serials));
        if (Set.of(Entry.Kind.REFUND, Entry.Kind.CAPTURE, Entry.Kind.VOID, Entry.Kind.EXPIRY)
                .contains(entry.getKind())) {
            entry.getStatusBuilder().setVersion(random.nextLong(1, Long.MAX_VALUE));
        }
        return entry.build();
    }

    private Key key(Party owner) {
        Text text = Names.text(new UUID(random.nextLong(), random.nextLong()).toString());
        keys.computeIfAbsent(owner, _ -> new ArrayList<>()).add(text);
        return Key.newBuilder().setText(text).build();
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
