package dev.tallowpay.store.recent;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.history.segment.SlotItems;
import dev.tallowpay.store.requests.FlatEntry;
import dev.tallowpay.store.table.StorageKeys;
import java.lang.foreign.Arena;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/** Fills open segments with both sides of two-line checkouts, as one group does that has all slots. */
public final class Sales {
    public static final long BASE_MS = 1_800_000_000_000L;

    private static final int MERCHANTS = 20_000;
    private static final OrderLine LINE = OrderLine.newBuilder()
            .setSku("sku-1234")
            .setQuantity(1)
            .setPrice(999)
            .build();

    private final SplittableRandom random = new SplittableRandom(1);
    private final Segment[] segments = {
        new Segment(Arena.ofAuto(), new Hasher(0x5DEECE66D1234567L)),
        new Segment(Arena.ofAuto(), new Hasher(0x5DEECE66D1234567L))
    };
    private final int[] sequences;
    private int filled;

    public Sales(int shoppers) {
        sequences = new int[MERCHANTS + shoppers];
    }

    /** Merchants are chosen by Zipf's law. The result is good until the next call but one. */
    public IntFunction<SlotItems> next(int count) {
        Segment segment = segments[filled++ % segments.length];
        segment.clear();
        for (int i = 0; i < count; i++) {
            int payer = random.nextInt(MERCHANTS, sequences.length);
            int payee = (int) Math.pow(MERCHANTS, random.nextDouble()) - 1;
            Party shopper = Names.shopper("s" + payer);
            Party merchant = Names.merchant("m" + payee);
            Key.Builder key = Key.newBuilder()
                    .setText(Text.newBuilder().setUuid(bytes(16)))
                    .setFingerprint(bytes(16))
                    .setRequestId(Text.newBuilder().setBase64Url(bytes(12)));
            ByteString serial = Names.serial(key.getText());
            Entry.Builder entry = Entry.newBuilder()
                    .setTimeMs(BASE_MS + i / 200)
                    .setSerial(serial)
                    .addLines(LINE)
                    .addLines(LINE);
            Entry credit = entry.setCounterparty(shopper).setChange(1998).build();
            Entry debit =
                    entry.setCounterparty(merchant).setChange(-1998).setKey(key).build();
            segment.addEntry(StorageKeys.owner(shopper), ++sequences[payer], serial.toByteArray(), FlatEntry.of(debit));
            segment.addEntry(StorageKeys.owner(merchant), ++sequences[payee], Item.NO_KEY, FlatEntry.of(credit));
        }
        return segment::ownersOf;
    }

    private ByteString bytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }
}
