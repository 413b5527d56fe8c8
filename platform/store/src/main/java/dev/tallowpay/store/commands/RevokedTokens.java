package dev.tallowpay.store.commands;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.RevocationLists;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.FenceRecord;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.RevocationList;
import dev.tallowpay.store.api.v4.Revocations;
import dev.tallowpay.store.api.v4.Token;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A list of revocations for each slot that has had one, and the order of their changes, which gateways follow. What a list
 * spills has a row of its own. Every write is checked against the lists, so they are all in memory.
 */
public final class RevokedTokens {
    /** A gateway catches up only with a page that has all that changed in its round trip. */
    private static final int PAGE_BYTES = 2 * StoreLimits.PAGE_BYTES;

    /** Numbers follow the time, so a group that has lost history gives out none again. */
    private static final int NUMBERS_PER_MS = 1024;

    private final Rows rows;
    private final Table table;
    private final GroupRecord.Builder group;

    /** By slot, the number of its list's last change. */
    private final long[] changes = new long[Placement.SLOTS];

    /** By slot, what its row holds. Any thread may read it. */
    private final AtomicReferenceArray<RevocationList> lists = new AtomicReferenceArray<>(Placement.SLOTS);

    /** No list has had a later time since the start. Most tokens are newer, and need no look at their slot. */
    private long latestOfAllS = Long.MIN_VALUE;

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
            changedSlots(0).forEach(slot -> keep(slot, table.get(rowOf(slot))));
        }
    }

    /** It is a fence with no owner. A kind of its own would change the steps in which earlier formats discard a slot. */
    private static byte[] rowOf(int slot) {
        byte[] key = Arrays.copyOf(StorageKeys.bucketOf(slot, RowKind.FENCE), StorageKeys.SUBJECT_AT + 1);
        key[StorageKeys.SUBJECT_AT] = 'r';
        return key;
    }

    /** A {@link FenceRecord} through the entry's time. */
    private static byte[] spilledRowOf(int slot, long hash) {
        return StorageKeys.chunk(rowOf(slot), hash);
    }

    static boolean isRow(byte[] key) {
        return StorageKeys.kind(key) == RowKind.FENCE && Arrays.equals(key, rowOf(StorageKeys.slot(key)));
    }

    void revoke(byte[] owner, long beforeS) {
        add(StorageKeys.slot(owner), RevocationLists.of(subjectOf(owner), beforeS));
    }

    /** No clock ever reaches the latest time, so such a token needs no entry. */
    void endToken(byte[] owner, long issuedS) {
        if (issuedS < RevocationLists.LATEST_ISSUE_S) {
            add(StorageKeys.slot(owner), RevocationLists.ofToken(subjectOf(owner), issuedS));
        }
    }

    private void add(int slot, RevocationList added) {
        RevocationList list;
        if (group.getFormat() >= KnownCommands.WARRANT_FORMAT) {
            list = RevocationLists.merge(
                    listOf(slot), added, RevocationLists.MOST_SUBJECTS, (hash, timeS) -> spill(slot, hash, timeS));
        } else {
            // What found no room held for the whole slot.
            list = RevocationLists.merge(listOf(slot), added, RevocationLists.MOST_SUBJECTS);
            list = list.toBuilder()
                    .setAllBeforeS(Math.max(list.getAllBeforeS(), list.getSpilledBeforeS()))
                    .clearSpilledBeforeS()
                    .build();
        }
        put(rowOf(slot), list.toByteArray());
    }

    private void spill(int slot, long hash, long timeS) {
        FenceRecord.Builder spilled = FenceRecord.newBuilder().setThrough(Math.max(timeS, spilledTimeS(slot, hash)));
        rows.put(spilledRowOf(slot, hash), spilled.build().toByteArray());
    }

    private long spilledTimeS(int slot, long hash) {
        return rows.get(FenceRecord.parser(), spilledRowOf(slot, hash)).getThrough();
    }

    void put(byte[] row, byte[] list) {
        int slot = StorageKeys.slot(row);
        numberAChange();
        changes[slot] = latest();
        table.put(
                StorageKeys.chunk(StorageKeys.REVOCATIONS, slot),
                ByteBuffer.allocate(Long.BYTES).putLong(changes[slot]).array());
        rows.put(row, list);
        keep(slot, list);
    }

    void numberAChange() {
        group.setLastRevocation(Math.max(latest() + 1, group.getTimeMs() * NUMBERS_PER_MS));
    }

    void delete(byte[] row) {
        rows.delete(row);
        keep(StorageKeys.slot(row), null);
    }

    private void keep(int slot, byte @Nullable [] list) {
        RevocationList parsed = list == null ? null : Records.parse(RevocationList.parser(), list);
        lists.set(slot, parsed);
        latestOfAllS = parsed == null ? latestOfAllS : Math.max(latestOfAllS, RevocationLists.latestS(parsed));
    }

    public boolean has(byte[] owner, long beforeS) {
        int slot = StorageKeys.slot(owner);
        return RevocationLists.revokedBeforeS(listOf(slot), hash -> spilledTimeS(slot, hash), subjectOf(owner))
                >= beforeS;
    }

    /** Whether the token is later than all of its slot's revocations. */
    boolean isClearOf(byte[] owner, long issuedS) {
        RevocationList list = issuedS >= latestOfAllS ? null : lists.get(StorageKeys.slot(owner));
        return list == null || issuedS >= RevocationLists.latestS(list);
    }

    public Token.Standing standing(byte[] owner, long issuedS) {
        int slot = StorageKeys.slot(owner);
        return RevocationLists.standing(listOf(slot), hash -> spilledTimeS(slot, hash), subjectOf(owner), issuedS);
    }

    /** For any thread: the row that the owner's revocation may have. Null if its slot has spilled none. */
    byte @Nullable [] spilledRowOf(byte[] owner) {
        int slot = StorageKeys.slot(owner);
        return listOf(slot).getSpilledBeforeS() == 0
                ? null
                : spilledRowOf(slot, RevocationLists.hashOf(subjectOf(owner)));
    }

    public long latest() {
        return group.getLastRevocation();
    }

    /** It has the lists of slots that are coming or going too, since even an old list is true. */
    public Revocations.Builder changedAfter(long number) {
        Revocations.Builder page = Revocations.newBuilder().setLatest(latest());
        if (group.hasRevokedOperators()) {
            page.setOperators(group.getRevokedOperators());
        }
        int bytes = 0;
        for (int slot : changedSlots(number)) {
            if (bytes >= PAGE_BYTES) {
                return page;
            }
            page.putLists(slot, listOf(slot)).setThrough(changes[slot]);
            bytes += listOf(slot).getSerializedSize();
        }
        return page.setThrough(latest());
    }

    private List<Integer> changedSlots(long afterNumber) {
        return IntStream.range(0, changes.length)
                .filter(slot -> changes[slot] > afterNumber)
                .boxed()
                .sorted(Comparator.comparingLong(slot -> changes[slot]))
                .toList();
    }

    private RevocationList listOf(int slot) {
        return Objects.requireNonNullElse(lists.get(slot), RevocationList.getDefaultInstance());
    }

    private static String subjectOf(byte[] owner) {
        return StorageKeys.subject(owner).text();
    }
}
