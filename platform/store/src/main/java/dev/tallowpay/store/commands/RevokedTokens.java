package dev.tallowpay.store.commands;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.RevocationLists;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.RevocationList;
import dev.tallowpay.store.api.v4.Revocations;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A list of revocations for each slot that has had one, and the order of their changes, which gateways follow. */
public final class RevokedTokens {
    /** Full ones fit a page. */
    private static final int LISTS_PER_PAGE = 64;

    /** Numbers follow the time, so a group that has lost history gives out none again. */
    private static final int NUMBERS_PER_MS = 1024;

    private final Rows rows;
    private final Table table;
    private final GroupRecord.Builder group;

    /** By slot, the number of its list's last change. */
    private final long[] changes = new long[Placement.SLOTS];

    RevokedTokens(Rows rows, Table table, GroupRecord.Builder group) {
        this.rows = rows;
        this.table = table;
        this.group = group;
        if (latest() != 0) {
            table.scan(StorageKeys.REVOCATIONS, StorageKeys.REVOCATIONS, (key, number) -> {
                changes[(int) StorageKeys.lastPositionOf(key)] =
                        ByteBuffer.wrap(number).getLong();
                return true;
            });
        }
    }

    /** It is a fence with no owner. A kind of its own would change the steps in which earlier formats discard a slot. */
    static byte[] rowOf(int slot) {
        byte[] key = Arrays.copyOf(StorageKeys.bucketOf(slot, RowKind.FENCE), StorageKeys.SUBJECT_AT + 1);
        key[StorageKeys.SUBJECT_AT] = 'r';
        return key;
    }

    static boolean isRow(byte[] key) {
        return StorageKeys.kind(key) == RowKind.FENCE && Arrays.equals(key, rowOf(StorageKeys.slot(key)));
    }

    void revoke(byte[] owner, long beforeS) {
        int slot = StorageKeys.slot(owner);
        RevocationList added = RevocationLists.of(StorageKeys.subject(owner).text(), beforeS);
        put(rowOf(slot), RevocationLists.merge(listOf(slot), added).toByteArray());
    }

    void put(byte[] row, byte[] list) {
        int slot = StorageKeys.slot(row);
        changes[slot] = Math.max(latest() + 1, group.getTimeMs() * NUMBERS_PER_MS);
        group.setLastRevocation(changes[slot]);
        table.put(
                StorageKeys.chunk(StorageKeys.REVOCATIONS, slot),
                ByteBuffer.allocate(Long.BYTES).putLong(changes[slot]).array());
        rows.put(row, list);
    }

    public boolean has(byte[] owner, long beforeS) {
        RevocationList list = listOf(StorageKeys.slot(owner));
        return RevocationLists.revokedBeforeS(list, StorageKeys.subject(owner).text()) >= beforeS;
    }

    public long latest() {
        return group.getLastRevocation();
    }

    /** It has the lists of slots that are coming or going too, since even an old list is true. */
    public Revocations.Builder changedAfter(long number) {
        List<Integer> slots = IntStream.range(0, changes.length)
                .filter(slot -> changes[slot] > number)
                .boxed()
                .sorted(Comparator.comparingLong(slot -> changes[slot]))
                .limit(LISTS_PER_PAGE)
                .toList();
        Revocations.Builder page = Revocations.newBuilder()
                .setLatest(latest())
                .setThrough(slots.isEmpty() ? latest() : changes[slots.getLast()]);
        try {
            slots.forEach(slot -> page.putLists(slot, listOf(slot)));
        } catch (NotInMemory _) {
            throw new NotInMemory(List.of(
                    new Fetch(Fetch.Kind.RECORD, () -> slots.forEach(slot -> rows.fetch(rowOf(slot))))));
        }
        return page;
    }

    private RevocationList listOf(int slot) {
        return rows.get(RevocationList.parser(), rowOf(slot));
    }
}
