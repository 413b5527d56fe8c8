package dev.tallowpay.store.history;

import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.history.segment.SlotItems;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.table.Records;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A slot's items as messages. */
public final class Owners {
    private Owners() {}

    public static List<OwnerHistory> of(SlotItems slot) {
        Map<String, OwnerHistory.Builder> owners = new LinkedHashMap<>();
        try {
            slot.giveInOrder((name, sequence, message) -> {
                OwnerHistory.Builder owner = owners.computeIfAbsent(
                        name.text(),
                        subject -> OwnerHistory.newBuilder()
                                .setOwner(Build.party(subject))
                                .setFirstSequence(sequence));
                if (sequence == 0) {
                    owner.addKeys(Records.parse(SettledKey.parser(), message));
                } else {
                    owner.addEntries(Records.parse(Entry.parser(), message));
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return owners.values().stream().map(OwnerHistory.Builder::build).toList();
    }
}
