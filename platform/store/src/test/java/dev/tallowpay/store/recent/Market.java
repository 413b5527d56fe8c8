package dev.tallowpay.store.recent;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.history.segment.SlotItems;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.table.StorageKeys;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Fills the open segments of one group among several with checkouts, as gateways word them. Merchants sell by Zipf's law. */
public final class Market {
    public static final long BASE_MS = 1_800_000_000_000L;

    private static final int SHOPPERS = 2_000_000;
    private static final int MERCHANTS = 50_000;
    private static final int PRODUCTS = 200;

    /** How shoppers, merchants and products are named. */
    public enum Ids {
        NUMBERED,
        UUIDS,
        LETTERS;

        String of(String prefix, long number) {
            SplittableRandom bits = new SplittableRandom(31 * number + prefix.hashCode());
            byte[] letters = new byte[18];
            bits.nextBytes(letters);
            return switch (this) {
                case NUMBERED -> prefix + number;
                case UUIDS -> new UUID(bits.nextLong(), bits.nextLong()).toString();
                case LETTERS -> prefix + Base64.getUrlEncoder().encodeToString(letters);
            };
        }
    }

    /** An entry where it was posted. */
    public record Posting(Party owner, long sequence, Entry entry) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final Ids ids;
    private final int lines;
    private final int[] shoppers;
    private final int[] merchants;
    private final int[] sequences = new int[SHOPPERS + MERCHANTS];
    private final List<Segment> segments = List.of(
            new Segment(Arena.ofAuto(), new Hasher(random.nextLong())),
            new Segment(Arena.ofAuto(), new Hasher(random.nextLong())));
    private int filled;
    private int checkouts;
    private final List<Posting> samples = new ArrayList<>();

    public Market(int groups, Ids ids, int lines) {
        this.ids = ids;
        this.lines = lines;
        shoppers = ownOf(groups, SHOPPERS, this::shopper);
        merchants = ownOf(groups, MERCHANTS, this::merchant);
    }

    public int checkouts() {
        return checkouts;
    }

    /** Both sides of one checkout in a hundred. */
    public List<Posting> samples() {
        return samples;
    }

    /** A full segment, which is good until the next call but one. */
    public IntFunction<SlotItems> next() {
        Segment segment = segments.get(filled++ % segments.size());
        segment.clear();
        for (int i = 0; segment.messageBytes() < RecentHistory.SEGMENT_BYTES; i++) {
            checkOut(segment, BASE_MS + i / 100);
        }
        segment.pages().settle();
        return segment::ownersOf;
    }

    private void checkOut(Segment segment, long timeMs) {
        int payer = shoppers[random.nextInt(shoppers.length)];
        int payee = merchants[(int) Math.pow(merchants.length, random.nextDouble()) - 1];
        Text key = Text.newBuilder().setUuid(bytes(16)).build();
        Entry.Builder entry = Entry.newBuilder().setTimeMs(timeMs).setSerial(Names.serial(key));
        long total = 0;
        for (int line = 0, first = random.nextInt(20); line < lines; line++) {
            int product = (first + line) % PRODUCTS;
            long price = 100 + (payee * 7_919L + product * 104_729L) % 4_900;
            entry.addLinesBuilder()
                    .setSku(ids.of("sku-", ids == Ids.NUMBERED ? product : (long) payee * PRODUCTS + product))
                    .setQuantity(1 + product % 2)
                    .setPrice(price);
            total += (1 + product % 2) * price;
        }
        Entry credit = entry.clone()
                .setCounterparty(shopper(payer))
                .setChange(total)
                .setTransitMs(random.nextInt(3) == 0 ? 0 : random.nextInt(5, 40))
                .build();
        entry.setCounterparty(merchant(payee)).setChange(-total);
        entry.setKey(Key.newBuilder()
                .setText(key)
                .setFingerprint(bytes(16))
                .setRequestId(Text.newBuilder().setBase64Url(bytes(12))));
        List<Posting> sides = List.of(
                new Posting(shopper(payer), ++sequences[payer], entry.build()),
                new Posting(merchant(payee), ++sequences[SHOPPERS + payee], credit));
        for (Posting side : sides) {
            byte[] keySerial = side.entry.hasKey() ? side.entry.getSerial().toByteArray() : Item.NO_KEY;
            segment.addEntry(StorageKeys.owner(side.owner), side.sequence, keySerial, FlatEntry.of(side.entry));
        }
        if (checkouts++ % 100 == 0) {
            samples.addAll(sides);
        }
    }

    private static int[] ownOf(int groups, int count, IntFunction<Party> party) {
        return IntStream.range(0, count)
                .filter(number -> Names.slotOf(party.apply(number)) < Placement.SLOTS / groups)
                .toArray();
    }

    private Party shopper(int number) {
        return Names.shopper(ids.of("s", number));
    }

    private Party merchant(int number) {
        return Names.merchant(ids.of("m", number));
    }

    private ByteString bytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }
}
