package dev.tallowpay.store.history;

import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.history.segment.SlotHistory;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.table.Records;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A slot's items as messages. */
public final class Owners {
    private Owners() {}

    public static List<OwnerHistory> of(SlotHistory slot) {
        Map<String, OwnerHistory.Builder> owners = new LinkedHashMap<>();
        slot.sort();
        for (int place = 0; place < slot.size(); place++) {
            long sequence = slot.sequence(place);
            OwnerHistory.Builder owner = owners.computeIfAbsent(
                    slot.subject(place).text(),
                    subject -> OwnerHistory.newBuilder()
                            .setOwner(Build.party(subject))
                            .setFirstSequence(sequence));
            if (sequence == 0) {
                owner.addKeys(Records.parse(SettledKey.parser(), slot.message(place)));
            } else {
                owner.addEntries(Records.parse(Entry.parser(), slot.message(place)));
            }
        }
        return owners.values().stream().map(OwnerHistory.Builder::build).toList();
    }
}
