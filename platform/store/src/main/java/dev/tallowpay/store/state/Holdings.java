package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Holding;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Shelves;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.state.records.HoldingsRecord;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which slots this shard holds, and where it believes the others to be. Only the log changes it, so it is the authority: a
 * slot is <em>open</em> on at most one shard, and an owner is read and written only there.
 *
 * <ol>
 *   <li>A target opens a slot only when it is granted, at the end of a copy that it has taken whole.
 *   <li>A source grants only slots that are frozen, and only in the attempt in which they were frozen.
 *   <li>A frozen slot opens again only once the target has reported a later attempt, and not the slot. It then takes no
 *       grant of the earlier attempt any more.
 * </ol>
 */
final class Holdings {
    /** So many slots are frozen at a time: under 1% of the callers wait, for three commits. */
    static final int SLICE = 32;

    private final Table table;
    private final int number;
    private final Placement founding;

    private Placement placement;
    private int shards;
    private int target;
    private Slots leaving;
    private Slots frozen;
    private Slots passedBy;
    private long attempt;
    private @Nullable Holding described;

    Holdings(ShardId id, Table table) {
        this.table = table;
        this.number = id.number();
        this.founding = id.founding();
        HoldingsRecord record = Records.parse(HoldingsRecord.parser(), table, StorageKeys.HOLDINGS);
        placement = founding.merge(Placement.parse(record.getPlacement()));
        shards = Math.max(record.getShards(), Math.max(founding.shards(), number + 1));
        target = record.getTarget();
        leaving = Slots.parse(record.getLeaving());
        frozen = Slots.parse(record.getFrozen());
        passedBy = Slots.parse(record.getPassedBy());
        attempt = record.getAttempt();
    }

    /** A table that a command brings. */
    static Placement placementIn(ByteString bytes) {
        try {
            return Placement.parse(bytes);
        } catch (IllegalArgumentException e) {
            throw Fields.malformed();
        }
    }

    int number() {
        return number;
    }

    /** That this one has heard of. */
    int shards() {
        return shards;
    }

    Placement placement() {
        return placement;
    }

    Slots foundedWith() {
        return founding.slotsOf(number);
    }

    /** Whether it has gone on from here. An unfinished import may have left data of one that was never here. */
    boolean gaveAway(int slot) {
        return placement.shardOfSlot(slot) > number && !passedBy.contains(slot);
    }

    /** Empty while every slot is where it began. */
    ByteString news() {
        return placement.equals(founding) ? ByteString.EMPTY : describe().getPlacement();
    }

    Holding describe() {
        if (described == null) {
            described = Holding.newBuilder()
                    .setPlacement(placement.toBytes())
                    .setFrozen(frozen.toBytes())
                    .build();
        }
        return described;
    }

    /** Where a send for this owner goes next: to this shard only if the slot is open here. */
    int shardOf(byte[] storageKey) {
        return shardOfSlot(StorageKeys.slot(storageKey));
    }

    int shardOf(String owner) {
        return Shelves.isShelf(owner) ? number : shardOfSlot(Placement.slotOf(owner));
    }

    int shardOfSlot(int slot) {
        return frozen.contains(slot) ? target : placement.shardOfSlot(slot);
    }

    int target() {
        return target;
    }

    /** What the move under way has yet to hand over, frozen or not. */
    Slots leaving() {
        return leaving;
    }

    Slots frozen() {
        return frozen;
    }

    long attempt() {
        return attempt;
    }

    /**
     * Whether a cut may pair this shard with another as it was at some other moment. Every slot that was handed over must
     * be in the cut, and none that has changed here since what the other has of it.
     */
    boolean fitsWith(int other, Placement its, long itsAttempt) {
        Slots gone = Slots.of(placement.slotsOf(number).stream().filter(slot -> its.shardOfSlot(slot) > number));
        boolean mayHaveThawed = other == target && itsAttempt > attempt;
        return gone.minus(mayHaveThawed ? Slots.NONE : frozen).isEmpty()
                && its.slotsOf(number).stream().allMatch(slot -> placement.shardOfSlot(slot) >= number);
    }

    void hearOf(int shard) {
        if (shard >= shards) {
            shards = shard + 1;
            store();
        }
    }

    /** Takes another shard's word for where slots have gone. Nobody's word brings a slot here. */
    void learn(Placement other) {
        Placement merged = placement.merge(other.with(other.slotsOf(number), 0));
        if (!merged.equals(placement)) {
            passedBy = passedBy.plus(Slots.of(IntStream.range(0, Placement.SLOTS)
                    .filter(slot -> placement.shardOfSlot(slot) < number && merged.shardOfSlot(slot) > number)));
            placement = merged;
            shards = Math.max(shards, placement.shards());
            leaving = leaving.within(placement.slotsOf(number));
            frozen = frozen.within(leaving);
            store();
        }
    }

    void open(Slots granted) {
        placement = placement.merge(placement.with(granted, number));
        store();
    }

    /** No move may be under way. */
    void beginMove(int to, Slots slots) {
        target = to;
        leaving = slots.within(placement.slotsOf(number));
        shards = Math.max(shards, to + 1);
        store();
    }

    /** What the target says of itself at one instant, however long ago. */
    void hearFromTarget(Placement its, long itsAttempt) {
        learn(its);
        if (itsAttempt > attempt) {
            attempt = itsAttempt;
            frozen = Slots.NONE;
            store();
        }
    }

    void freezeSlice() {
        if (frozen.isEmpty()) {
            frozen = leaving.lowest(SLICE);
            store();
        }
    }

    private void store() {
        described = null;
        table.put(
                StorageKeys.HOLDINGS,
                HoldingsRecord.newBuilder()
                        .setPlacement(placement.toBytes())
                        .setShards(shards)
                        .setTarget(target)
                        .setLeaving(leaving.toBytes())
                        .setFrozen(frozen.toBytes())
                        .setPassedBy(passedBy.toBytes())
                        .setAttempt(attempt)
                        .build()
                        .toByteArray());
    }
}
