package dev.tallowpay.store.model;

import static dev.tallowpay.store.api.Names.shopper;
import static dev.tallowpay.store.api.Names.spell;
import static dev.tallowpay.store.api.Names.subject;
import static dev.tallowpay.store.api.Names.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.history.index.BlockIndexer;
import dev.tallowpay.store.history.index.NewItems;
import dev.tallowpay.store.history.segment.BlockFrame;
import dev.tallowpay.store.history.segment.OwnerPart;
import dev.tallowpay.store.history.segment.Sections;
import dev.tallowpay.store.history.segment.SlotHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** What history takes on disk. The sizes that it prints are those of journal/format-4.md. */
class SectionsTest {
    private static final long BASE_MS = 1_800_000_000_000L;

    /** One slot of the 410 in a group, for the 36 s in which the group fills a segment of 64 MiB at the peak. */
    private static final int CHECKOUTS = 700;

    private static final int SEGMENT_MS = 36_000;

    private final Random random = new Random(1);

    @Test
    void aSectionDependsOnlyOnItsContentsAndGivesThemBack() throws IOException {
        List<OwnerHistory> owners = histories(1, SectionsTest::shortNames, "");
        List<BlockFrame> section = write(owners);

        Map<String, Entry> read = new HashMap<>();
        for (BlockFrame frame : section) {
            for (OwnerHistory owner : owners) {
                OwnerPart part = frame.partOf(owner.getOwner());
                for (long sequence = part.firstSequence(); sequence < part.endSequence(); sequence++) {
                    read.put(subject(owner.getOwner()) + "/" + sequence, part.entry(sequence));
                }
            }
        }
        assertThat(write(owners.reversed())).usingRecursiveComparison().isEqualTo(section);
        assertThat(read).isEqualTo(byAddress(owners)).hasSize(2 * CHECKOUTS);
    }

    @Test
    void aChangedByteIsNoticed() throws IOException {
        byte[] bytes =
                write(histories(1, SectionsTest::shortNames, "")).getFirst().bytes();

        for (int i = 0; i < bytes.length; i++) {
            bytes[i] ^= 1;
            assertThat(BlockFrame.at(bytes, 0)).isNull();
            bytes[i] ^= 1;
        }
        assertThat(BlockFrame.at(bytes, 0)).isNotNull();
    }

    /** {@code FileHistoryTest} holds the indexes to the 30 bytes that are left. */
    @Test
    void aPlainCheckoutTakesAtMost230BytesWithoutItsIndexes() throws IOException {
        double plain = historyBytes(12, SectionsTest::shortNames, "");
        System.out.printf(
                Locale.ROOT,
                "Bytes for a checkout: %.1f, with every merchant once %.1f, with a reference of 20 bytes %.1f, with UUIDs"
                        + " for names %.1f%n",
                plain,
                historyBytes(CHECKOUTS * 100, SectionsTest::shortNames, ""),
                historyBytes(12, SectionsTest::shortNames, "r".repeat(20)),
                historyBytes(12, (_, number) -> new UUID(number, number).toString(), ""));

        assertThat(plain).isLessThanOrEqualTo(230);
    }

    @Test
    void everyTextIsSpelledAsItCame() {
        String uuid = "0f8fad5b-d9cb-469f-a165-70867728950e";
        for (String spelling :
                List.of("", " k ", uuid, uuid.toUpperCase(Locale.ROOT), "2y6rIn07bGSCTAMW", "2y6rIn07bGSCTAMWx")) {
            assertThat(spell(text(spelling))).isEqualTo(spelling);
        }
        assertThat(text(uuid).getSerializedSize()).isEqualTo(18);
    }

    private static String shortNames(String prefix, Integer number) {
        return prefix + number;
    }

    private double historyBytes(int merchants, BiFunction<String, Integer, String> names, String reference)
            throws IOException {
        return write(histories(merchants, names, reference)).stream()
                        .mapToDouble(frame -> frame.bytes().length)
                        .sum()
                / CHECKOUTS;
    }

    private static List<BlockFrame> write(List<OwnerHistory> owners) throws IOException {
        List<BlockFrame> frames = new ArrayList<>();
        BlockIndexer indexer = new BlockIndexer(new NewItems(), 7, 1, 100, 0, frame -> {
            frames.add(new BlockFrame(frame.toByteArray()));
            return 0;
        });
        new Sections(BASE_MS, 8).write(7, 100, SlotHistory.of(owners), indexer);
        return frames;
    }

    /** Both sides of two-line checkouts, as the model makes them, with the keys and request ids of our client. */
    private List<OwnerHistory> histories(int merchants, BiFunction<String, Integer, String> names, String reference) {
        ModelGroup group = new ModelGroup(0, 100_000_000, _ -> 0);
        for (int i = 0; i < CHECKOUTS; i++) {
            Checkout.Builder checkout = Checkout.newBuilder()
                    .setMerchant(names.apply("m", 10_000 + random.nextInt(merchants)))
                    .setReference(reference);
            for (int line = 0; line < 2; line++) {
                checkout.addLines(Requests.line(
                        names.apply("sku-", random.nextInt(10_000)),
                        1 + random.nextInt(3),
                        random.nextInt(100, 10_000)));
            }
            Write.Builder write = Write.newBuilder()
                    .setOwner(shopper(names.apply("s", random.nextInt(200_000_000))))
                    .setCheckout(checkout)
                    .setKey(Key.newBuilder()
                            .setText(Text.newBuilder().setUuid(bytes(16)))
                            .setFingerprint(bytes(16))
                            .setRequestId(Text.newBuilder().setBase64Url(bytes(12))));
            group.answer(Requests.command(write).build(), BASE_MS + (long) i * SEGMENT_MS / CHECKOUTS, 0);
        }
        return group.owners().stream()
                .map(owner -> OwnerHistory.newBuilder()
                        .setOwner(owner.party)
                        .setFirstSequence(owner.party.hasShopper() ? 20 : 80_000)
                        .addAllEntries(owner.entries)
                        .build())
                .toList();
    }

    private ByteString bytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    private static Map<String, Entry> byAddress(List<OwnerHistory> owners) {
        Map<String, Entry> entries = new HashMap<>();
        for (OwnerHistory history : owners) {
            for (int i = 0; i < history.getEntriesCount(); i++) {
                entries.put(
                        subject(history.getOwner()) + "/" + (history.getFirstSequence() + i), history.getEntries(i));
            }
        }
        return entries;
    }
}
