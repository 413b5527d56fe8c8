package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Shelves;
import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.format.UnknownFormatException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts what shipments bring into the table, the journal and the shelf, and takes out what a copy left that was broken off. */
final class Unloading {
    private static final int DISCARDED_AT_ONCE = 10_000;

    private final Storage storage;
    private final Accounts accounts;
    private final PaidKeys paid;
    private final OnceKeys onceKeys;
    private final Owners owners;

    /** Its slot has nothing to discard before this key. A replica that has forgotten it finds the same keys, more slowly. */
    private byte @Nullable [] lastDiscarded;

    Unloading(Storage storage, Accounts accounts, PaidKeys paid, OnceKeys onceKeys, Owners owners) {
        this.onceKeys = onceKeys;
        this.storage = storage;
        this.accounts = accounts;
        this.paid = paid;
        this.owners = owners;
    }

    void expectAccountsInHeads() {
        storage.origins().expectAccountsInHeads();
    }

    /** Does all of it, or nothing if any part is of another slot. */
    void unload(Shipment shipment, Slots awaited, long nowMillis) {
        List<Fact> facts =
                shipment.getFactsList().stream().map(Unloading::parse).toList();
        List<byte[]> subjects =
                facts.stream().map(fact -> StorageKeys.owner(fact.subject())).toList();
        List<byte[]> keys = shipment.getEntriesList().stream()
                .map(entry -> entry.getKey().toByteArray())
                .toList();
        InvalidRequest.unless(
                Stream.concat(keys.stream(), subjects.stream())
                                .allMatch(
                                        key -> StorageKeys.isOfAnOwner(key) && awaited.contains(StorageKeys.slot(key)))
                        && shipment.getPricesList().stream()
                                .allMatch(row -> awaited.contains(Shelves.slotOfRow(row.getName()))),
                "a shipment holds data of other slots");
        lastDiscarded = null;
        for (int i = 0; i < keys.size(); i++) {
            Shipment.Entry entry = shipment.getEntries(i);
            if (entry.hasValue() && StorageKeys.isOnceKey(keys.get(i))) {
                onceKeys.adopt(keys.get(i), entry.getValue(), nowMillis);
            } else {
                write(keys.get(i), entry.hasValue() ? entry.getValue() : null);
            }
        }
        accounts.prefetch(subjects);
        for (int i = 0; i < facts.size(); i++) {
            long position = accounts.adopt(accounts.find(subjects.get(i)), facts.get(i));
            if (facts.get(i) instanceof Payment payment && payment.debit() != null) {
                paid.add(
                        StorageKeys.onceKey(
                                subjects.get(i), payment.debit().once().key()),
                        position);
            }
        }
        shipment.getPricesList()
                .forEach(row -> owners.forWriting(Shelves.OWNER).head().put(row));
    }

    /** Returns the slots that it did not get to. Prices can stay: none is ever removed, so the next copy replaces them all. */
    Slots discard(Slots slots) {
        if (slots.isEmpty()) {
            return slots;
        }
        storage.origins().voidBefore(slots, storage.archive().journal().length());
        accounts.forgetCached();
        List<byte[]> keys = new ArrayList<>();
        int[] left = slots.stream().dropWhile(slot -> collect(slot, keys)).toArray();
        keys.forEach(key -> write(key, null));
        lastDiscarded = keys.isEmpty() ? null : keys.getLast();
        return Slots.of(IntStream.of(left));
    }

    /** Returns whether it found all the slot's keys. */
    private boolean collect(int slot, List<byte[]> keys) {
        for (byte[] bucket : StorageKeys.bucketsOf(slot)) {
            storage.table()
                    .scan(
                            bucket,
                            lastDiscarded != null && StorageKeys.slot(lastDiscarded) == slot ? lastDiscarded : bucket,
                            (key, _) ->
                                    StorageKeys.isOfAShelf(key) || (keys.size() < DISCARDED_AT_ONCE && keys.add(key)));
        }
        return keys.size() < DISCARDED_AT_ONCE;
    }

    private void write(byte[] key, @Nullable ByteString value) {
        if (StorageKeys.isHead(key)) {
            storage.heads().replace(key, value == null ? null : value.toByteArray());
        } else if (value == null) {
            storage.table().delete(key);
        } else {
            storage.table().put(key, value.toByteArray());
        }
    }

    static Fact parse(ByteString packed) {
        try {
            Fact fact = Fact.unpack(new Unpacker(packed.toByteArray()), 0);
            InvalidRequest.unless(fact.sides().size() == 1, "a fact is about two accounts");
            return fact;
        } catch (IndexOutOfBoundsException | IllegalArgumentException | UnknownFormatException e) {
            throw Fields.malformed();
        }
    }
}
