package dev.tallowpay.store.history.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.recent.Market;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PackedBlockTest {
    private static final int PLAIN = 8;
    private static final int PACKED = KnownCommands.PACKED_BLOCKS_FORMAT;

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void itGivesBackEveryEntryAndKey(int seed) throws IOException {
        random.setSeed(seed);
        List<OwnerHistory> owners = oddOwners();
        List<BlockFrame> frames = write(PACKED, SlotHistory.of(owners), new Notes());

        for (OwnerHistory owner : owners) {
            List<Entry> read = new ArrayList<>();
            List<SettledKey> keys = new ArrayList<>();
            for (BlockFrame frame : frames) {
                OwnerPart part = frame.partOf(owner.getOwner());
                for (long sequence = part.firstSequence(); sequence < part.endSequence(); sequence++) {
                    Entry entry = part.entry(sequence);
                    assertThat(sequence).isEqualTo(owner.getFirstSequence() + read.size());
                    assertFinds(part, sequence, entry);
                    read.add(entry);
                }
                for (SettledKey settled : owner.getKeysList()) {
                    Text text = settled.getKey().getText();
                    Stream.ofNullable(part.onlyKey(text).recall(text)).forEach(key -> keys.add(key.getSettled()));
                }
            }
            assertThat(read).isEqualTo(owner.getEntriesList());
            assertThat(keys).isEqualTo(owner.getKeysList());
        }
    }

    private static void assertFinds(OwnerPart part, long sequence, Entry entry) throws IOException {
        if (!entry.getSerial().isEmpty()) {
            assertThat(part.withSerials(Set.of(entry.getSerial()))).containsEntry(sequence, entry);
        }
        if (entry.hasKey()) {
            Text key = entry.getKey().getText();
            assertThat(part.recall(key))
                    .isEqualTo(part.onlyKey(key).recall(key))
                    .returns(entry.toBuilder().clearLines().build(), found -> found.getEntry());
        }
    }

    @Test
    void aGroupThatReceivesItIsToldWhatTheSealWas() throws IOException {
        Notes atTheSeal = new Notes();
        Notes afterAMove = new Notes();
        for (BlockFrame frame : write(PACKED, SlotHistory.of(oddOwners()), atTheSeal)) {
            frame.visit(afterAMove);
        }

        assertThat(afterAMove.lines).isEqualTo(atTheSeal.lines).hasSizeGreaterThan(500);
    }

    @Test
    void itIsParsedAsAPlainOneWouldBe() throws IOException {
        List<OwnerHistory> owners = oddOwners();

        assertThat(parsed(PACKED, owners)).isEqualTo(parsed(PLAIN, owners)).hasSize(owners.size());
    }

    /** Every later release must write these, or replicas would differ and the archive's names not fit. */
    @Test
    void itsBytesNeverChange() throws IOException {
        MessageDigest sum = Names.newSha256();
        write(PACKED, SlotHistory.of(oddOwners()), new Notes()).forEach(frame -> sum.update(frame.bytes()));

        assertThat(HexFormat.of().formatHex(sum.digest(), 0, 8)).isEqualTo("b3f07569c05736ed");
    }

    @ParameterizedTest
    @CsvSource({"NUMBERED, 2, 95", "UUIDS, 2, 215", "LETTERS, 2, 250", "NUMBERED, 100, 950"})
    void aCheckoutTakesFewBytes(Market.Ids ids, int lines, int most) throws IOException {
        Market market = new Market(10, ids, lines);
        IntFunction<SlotItems> segment = market.next();
        long bytes = 0;
        for (int slot = 0; slot < Placement.SLOTS; slot++) {
            for (BlockFrame frame : write(PACKED, segment.apply(slot), new Frames())) {
                bytes += frame.bytes().length;
            }
        }

        assertThat(bytes / market.checkouts()).isLessThanOrEqualTo(most);
    }

    private static Map<Party, OwnerHistory> parsed(int format, List<OwnerHistory> owners) throws IOException {
        Map<Party, OwnerHistory> whole = new LinkedHashMap<>();
        for (BlockFrame frame : write(format, SlotHistory.of(owners), new Frames())) {
            assertThat(frame.parse().getBaseMs()).isEqualTo(frame.baseMs()).isEqualTo(Market.BASE_MS);
            for (OwnerHistory part : frame.parse().getOwnersList()) {
                whole.merge(
                        part.getOwner(),
                        part,
                        (first, more) -> first.toBuilder()
                                .addAllEntries(more.getEntriesList())
                                .addAllKeys(more.getKeysList())
                                .build());
            }
        }
        return whole;
    }

    private static List<BlockFrame> write(int format, SlotItems items, Frames visitor) throws IOException {
        new Sections(Market.BASE_MS, format).write(7, 100, items, visitor);
        return visitor.frames;
    }

    private static class Frames implements BlockVisitor {
        final List<BlockFrame> frames = new ArrayList<>();

        @Override
        public void owner(Span subject, int role) {}

        @Override
        public void entry(long sequence, EntryNames entry) throws IOException {}

        @Override
        public void key(SettledKey settled) {}

        @Override
        public void block(Span frame) {
            frames.add(new BlockFrame(frame.toByteArray()));
        }
    }

    private static final class Notes extends Frames {
        final List<Object> lines = new ArrayList<>();

        @Override
        public void owner(Span subject, int role) {
            lines.add(List.of(subject.text(), role));
        }

        @Override
        public void entry(long sequence, EntryNames entry) throws IOException {
            lines.add(List.of(
                    sequence,
                    entry.kind(),
                    entry.hasSerialOfItsKey(),
                    entry.digest(new EventDigests()),
                    ByteString.copyFrom(entry.counterparty().toByteArray())));
        }

        @Override
        public void key(SettledKey settled) {
            lines.add(settled);
        }
    }

    private List<OwnerHistory> oddOwners() {
        List<OwnerHistory> owners = new ArrayList<>();
        for (Party party : Stream.generate(this::party).distinct().limit(150).toList()) {
            OwnerHistory.Builder owner = OwnerHistory.newBuilder().setOwner(party);
            for (int left = once(30) ? 150 : random.nextInt(4); left > 0; left--) {
                owner.setFirstSequence(1 + (number() >>> 2)).addEntries(once(2) ? checkout() : anyEntry());
            }
            if (owner.getEntriesCount() == 0 || once(5)) {
                owner.addKeysBuilder().setKey(key()).setDeclined(Decline.getDefaultInstance());
            }
            owners.add(owner.build());
        }
        return owners;
    }

    private Entry checkout() {
        Entry.Builder order = Entry.newBuilder()
                .setTimeMs(Market.BASE_MS + random.nextInt(1000))
                .setCounterparty(Names.merchant(name()))
                .setReference(once(2) ? name() : "");
        for (int left = 1 + random.nextInt(4); left > 0; left--) {
            int quantity = 1 + random.nextInt(once(5) ? 1000 : 2);
            int price = random.nextInt(20_000);
            order.addLinesBuilder().setSku(name()).setQuantity(quantity).setPrice(price);
            order.setChange(order.getChange() - (long) quantity * price);
        }
        Key key = key().build();
        return order.setKey(key).setSerial(Names.serial(key.getText())).build();
    }

    private Entry anyEntry() {
        Entry.Builder entry = Entry.newBuilder()
                .setKindValue(once(2) ? 0 : random.nextInt(10))
                .setTimeMs(once(20) ? number() : Market.BASE_MS + random.nextInt(-200, 200))
                .setChange(once(3) ? 0 : number())
                .setHeldChange(once(5) ? number() : 0)
                .setSerial(bytes(once(10) ? random.nextInt(20) : Names.SERIAL_BYTES))
                .setReference(once(50) ? "r7".repeat(random.nextInt(35_000)) : once(4) ? name() : "")
                .setHoldS(once(8) ? 900 : 0)
                .setReservation(once(8) ? number() : 0)
                .setTransitMs(once(2) ? number() : 0)
                .setFeeChange(once(8) ? number() : 0);
        if (!once(10)) {
            entry.setCounterparty(once(30) ? Party.getDefaultInstance() : party());
        }
        for (int left = once(40) ? 700 : random.nextInt(5); left > 0; left--) {
            entry.addLinesBuilder()
                    .setSku(once(10) ? "" : name())
                    .setQuantity(once(5) ? (int) number() : random.nextInt(3))
                    .setPrice(once(10) ? 0 : number());
        }
        if (once(8)) {
            entry.getStatusBuilder().setVersion(number()).setKey(key());
        }
        if (once(8)) {
            entry.getTermsBuilder().setOperator(name()).setTotal(number());
        }
        if (once(2)) {
            entry.setKey(key());
            if (entry.getKind() == Entry.Kind.ORDER || entry.getSerial().isEmpty() || once(2)) {
                entry.setSerial(Names.serial(entry.getKey().getText()));
            }
        }
        return entry.build();
    }

    private Key.Builder key() {
        Key.Builder key = Key.newBuilder()
                .setText(once(3) ? Names.text(name() + random.nextLong()) : randomText())
                .setFingerprint(bytes(once(5) ? random.nextInt(3) * 10 : 16));
        return once(10)
                ? key
                : key.setRequestId(once(20) ? Text.getDefaultInstance() : once(2) ? Names.text(name()) : randomText());
    }

    private Text randomText() {
        return once(2)
                ? Text.newBuilder().setUuid(bytes(16)).build()
                : Text.newBuilder()
                        .setBase64Url(bytes(12 + 3 * random.nextInt(3)))
                        .build();
    }

    private Party party() {
        return switch (random.nextInt(6)) {
            case 0 -> Names.operator(name());
            case 1 -> Party.newBuilder().setOther(name()).build();
            case 2, 3 -> Names.merchant(name());
            default -> Names.shopper(name());
        };
    }

    /** Some have the characters next to the digits, and bytes that would be digits without their highest bit. */
    private String name() {
        StringBuilder name = new StringBuilder();
        return switch (random.nextInt(6)) {
            case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 1 -> {
                random.ints(1 + random.nextInt(once(10) ? 90 : 4), 0, 12)
                        .forEach(i -> name.append("/09:`afgF\0\u00b0\u1c30".charAt(i)));
                yield name.toString();
            }
            case 3 -> "a-long-prefix-" + (char) random.nextInt('0', 'z') + random.nextInt(10) + "-and-suffix";
            case 2 -> "user_" + Long.toHexString(number());
            default -> "s" + random.nextInt(once(2) ? 20 : 100_000_000);
        };
    }

    private long number() {
        return random.nextLong() >> random.nextInt(Long.SIZE);
    }

    private boolean once(int in) {
        return random.nextInt(in) == 0;
    }

    private ByteString bytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }
}
