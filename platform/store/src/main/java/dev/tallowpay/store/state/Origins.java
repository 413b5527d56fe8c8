package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.state.records.OriginsRecord;
import dev.tallowpay.store.state.records.ShardRecord;

/**
 * Where each slot's accounts begin. Nothing is ever taken out of the journal, so a copy that was broken off is discarded by
 * declaring the slot's facts so far void.
 */
final class Origins {
    private final Table table;
    private final long[] firstPositions = new long[Placement.SLOTS];
    private final OriginsRecord.Builder record;

    Origins(Table table, ShardRecord shard) {
        this.table = table;
        record = Records.parse(OriginsRecord.parser(), table, StorageKeys.ORIGINS).toBuilder();
        record.setAccountsInHeads(record.getAccountsInHeads() || shard.getAccountsInHeads());
        record.getFirstPositionsMap().forEach((slot, position) -> firstPositions[slot] = position);
    }

    /** Whether the fact at this position says anything about the owner that has this key. */
    boolean counts(byte[] storageKey, long position) {
        return position >= firstPositions[StorageKeys.slot(storageKey)];
    }

    /** Whether a head may hold the start of its owner's account, as format 1 left it. */
    boolean accountsInHeads() {
        return record.getAccountsInHeads();
    }

    void expectAccountsInHeads() {
        store(record.setAccountsInHeads(true));
    }

    void voidBefore(Slots slots, long position) {
        slots.stream().forEach(slot -> {
            firstPositions[slot] = position;
            record.putFirstPositions(slot, position);
        });
        store(record);
    }

    private void store(OriginsRecord.Builder changed) {
        table.put(StorageKeys.ORIGINS, changed.build().toByteArray());
    }
}
