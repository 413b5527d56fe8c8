package dev.tallowpay.store.history;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.history.segment.SlotHistory;
import dev.tallowpay.store.history.segment.SlotItems;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Segments of two-line checkouts in the slots of one group in ten, with both of their sides. */
final class Checkouts {
    private static final int SLOTS = 410;

    private final SplittableRandom random = new SplittableRandom(1);
    private final int[] shoppers;
    private final int[] merchants;
    private final int[] lengths;

    Checkouts(int shoppers, int merchants) {
        this.shoppers = numbers(shoppers, Checkouts::shopper);
        this.merchants = numbers(merchants, Checkouts::merchant);
        lengths = new int[shoppers + merchants];
    }

    Party anyShopper() {
        return shopper(shoppers[random.nextInt(shoppers.length)]);
    }

    /** By slot. A few merchants get most of them. */
    IntFunction<SlotItems> next(int count) {
        Map<Integer, OwnerHistory.Builder> parts = new HashMap<>();
        for (int i = 0; i < count; i++) {
            int payer = random.nextInt(shoppers.length);
            int payee = (int) Math.pow(merchants.length, random.nextDouble()) - 1;
            Party shopper = shopper(shoppers[payer]);
            Party merchant = merchant(merchants[payee]);
            Key.Builder key = Key.newBuilder()
                    .setText(Text.newBuilder().setUuid(bytes(16)))
                    .setFingerprint(bytes(16))
                    .setRequestId(Text.newBuilder().setBase64Url(bytes(12)));
            OrderLine line = OrderLine.newBuilder()
                    .setSku("sku-1234")
                    .setQuantity(1)
                    .setPrice(999)
                    .build();
            Entry.Builder entry = Entry.newBuilder()
                    .setTimeMs(i / 30)
                    .setChange(1998)
                    .setSerial(Names.serial(key.getText()))
                    .addLines(line)
                    .addLines(line);
            add(parts, shoppers.length + payee, merchant, entry.setCounterparty(shopper));
            add(parts, payer, shopper, entry.setCounterparty(merchant).setKey(key));
        }
        Map<Integer, List<OwnerHistory>> bySlot = new HashMap<>();
        parts.values()
                .forEach(part -> bySlot.computeIfAbsent(Names.slotOf(part.getOwner()), _ -> new ArrayList<>())
                        .add(part.build()));
        return IntStream.range(0, Placement.SLOTS)
                .mapToObj(slot -> SlotHistory.of(bySlot.getOrDefault(slot, List.of())))
                .toList()::get;
    }

    ByteString bytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    private void add(Map<Integer, OwnerHistory.Builder> parts, int number, Party owner, Entry.Builder entry) {
        int sequence = ++lengths[number];
        parts.computeIfAbsent(
                        number, _ -> OwnerHistory.newBuilder().setOwner(owner).setFirstSequence(sequence))
                .addEntries(entry);
    }

    private static int[] numbers(int count, IntFunction<Party> party) {
        return IntStream.iterate(0, i -> i + 1)
                .filter(i -> Names.slotOf(party.apply(i)) < SLOTS)
                .limit(count)
                .toArray();
    }

    private static Party shopper(int number) {
        return Names.shopper("s" + number);
    }

    private static Party merchant(int number) {
        return Names.merchant("m" + number);
    }
}
