package dev.tallowpay.store.moves;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.HoldingsRecord;
import dev.tallowpay.store.api.v4.Whereabouts;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.requests.Fields;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.NotHere;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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
 *
 * <p>The data of a slot that has left is <em>kept</em> for a while, in case its new holder loses it. Then it is
 * <em>spent</em> until it has been discarded, like that of a copy which was broken off.
 */
public final class Holdings {
    /** So many slots are copied and frozen at a time: under 1% of the callers wait, and an election repeats no more. */
    public static final int SLICE = 32;

    /** Of the log's time, from the last handover. */
    public static final long KEPT_MILLIS = Duration.ofHours(1).toMillis();

    private final Table table;
    private final int number;
    private final Placement founding;

    private final Step step;
    private final Set<Integer> detached;
    private final Set<Integer> stranding;
    private final long[] arrivedBefore = new long[Placement.SLOTS];
    private final long[] leftMs = new long[Placement.SLOTS];
    private long allArrivedBefore;

    private volatile Placement placement;
    private int shards;
    private int target;
    private Slots leaving;
    private Slots frozen;
    private Slots unpublished;
    private Slots kept;
    private Placement keptAsOf;
    private long keptUntilMillis;
    private volatile Slots spent;
    private volatile ByteString discardedUntil;
    private long attempt;
    private long lastMove;
    private long handedOver;
    private boolean closed;
    private long changes;
    private @Nullable Whereabouts described;

    public Holdings(ShardId id, Table table, Step step) {
        this.table = table;
        this.step = step;
        this.number = id.number();
        this.founding = id.founding();
        HoldingsRecord record = Records.parse(HoldingsRecord.parser(), table, StorageKeys.HOLDINGS);
        placement = founding.merge(Placement.parse(record.getPlacement()));
        shards = Math.max(record.getGroups(), Math.max(founding.shards(), number + 1));
        target = record.getTarget();
        leaving = Slots.parse(record.getLeaving());
        frozen = Slots.parse(record.getFrozen());
        unpublished = Slots.parse(record.getUnpublished());
        kept = Slots.parse(record.getKept());
        keptAsOf = Placement.parse(record.getKeptAsOf());
        keptUntilMillis = record.getKeptUntilLogTimeMs();
        spent = Slots.parse(record.getSpent());
        discardedUntil = record.getDiscardedUntil();
        attempt = record.getAttempt();
        lastMove = record.getLastMove();
        handedOver = record.getHandedOver();
        closed = record.getClosed();
        detached = new TreeSet<>(record.getDetachedList());
        stranding = new TreeSet<>(record.getStrandingList());

        Arrays.setAll(leftMs, slot -> slot < record.getLeftMsCount() ? record.getLeftMs(slot) : 0);
        for (int slot = 0; slot < record.getArrivedBeforeCount(); slot++) {
            arrivedBefore[slot] = record.getArrivedBefore(slot);
            allArrivedBefore = Math.max(allArrivedBefore, arrivedBefore[slot]);
        }
    }

    /** A table that a command brings. */
    public static Placement placementIn(ByteString bytes) {
        try {
            return Placement.parse(bytes);
        } catch (IllegalArgumentException e) {
            throw Fields.malformed();
        }
    }

    public int number() {
        return number;
    }

    /** One more than the highest number that this one has heard of. Some may have been removed. */
    public int shards() {
        return shards;
    }

    /** Any thread may ask. */
    public Placement placement() {
        return placement;
    }

    /** Frozen or not. */
    public Slots held() {
        return placement.slotsOf(number);
    }

    /** The shards that this one settles and compares with. */
    public IntStream others() {
        return IntStream.range(0, shards).filter(other -> other != number && !isDetachedFrom(other));
    }

    public int otherCount() {
        return shards - 1 - detached.size();
    }

    public boolean isDetachedFrom(int other) {
        return detached.contains(other);
    }

    public boolean isClosed() {
        return closed;
    }

    /** How often anything here has changed since the start. */
    public long changes() {
        return changes;
    }

    /** How many slots have ever left. */
    public long handedOver() {
        return handedOver;
    }

    /** How many slots have ever come. */
    public long arrivals() {
        return handedOver + held().size() - founding.slotsOf(number).size();
    }

    /** The time until which the data that was kept of a slot goes; 0 if none was, or if it left before format 8. */
    public long leftMs(int slot) {
        return leftMs[slot];
    }

    long lastMove() {
        return lastMove;
    }

    /** A search of history that ends before this segment may lack what a move has brought. */
    public long arrivedBefore(int slot) {
        return arrivedBefore[slot];
    }

    /** It seldom looks at the slot, which would miss the processor's cache. */
    public boolean hasArrivedBefore(int slot, long segment) {
        return segment >= allArrivedBefore || segment >= arrivedBefore[slot];
    }

    public Slots kept() {
        return kept;
    }

    public Placement keptAsOf() {
        return keptAsOf;
    }

    Slots keptTooLong() {
        return step.logTimeMs() >= keptUntilMillis ? kept : Slots.NONE;
    }

    /** Any thread may ask. */
    Slots spent() {
        return spent;
    }

    /** Empty while every slot is where it began. */
    public ByteString news() {
        return placement.equals(founding) ? ByteString.EMPTY : describe().getPlacement();
    }

    public Whereabouts describe() {
        if (described == null) {
            described = Whereabouts.newBuilder()
                    .setPlacement(placement.toBytes())
                    .setFrozen(frozen.toBytes())
                    .build();
        }
        return described;
    }

    /** Where a send for this owner goes next: to this shard only if the slot is open here. */
    public int shardOf(byte[] storageKey) {
        return shardOfSlot(StorageKeys.slot(storageKey));
    }

    public boolean isOpen(byte[] storageKey) {
        return shardOf(storageKey) == number;
    }

    /** Returns the key. */
    public byte[] requireOpen(byte[] owner) {
        if (!isOpen(owner)) {
            throw new NotHere(describe());
        }
        return owner;
    }

    /** Whether the row's slot has gone from here, and no new copy of it has begun. */
    public boolean hasLeft(byte[] storageKey) {
        return kept.contains(StorageKeys.slot(storageKey)) || spent.contains(StorageKeys.slot(storageKey));
    }

    /** A hint for any thread. */
    public boolean mayHold(byte[] storageKey) {
        return placement.shardOfSlot(StorageKeys.slot(storageKey)) == number;
    }

    public int shardOfSlot(int slot) {
        return frozen.contains(slot) ? target : placement.shardOfSlot(slot);
    }

    public int target() {
        return target;
    }

    /** What the move under way has yet to hand over, frozen or not. */
    public Slots leaving() {
        return leaving;
    }

    public Slots frozen() {
        return frozen;
    }

    public long attempt() {
        return attempt;
    }

    /**
     * Whether a cut may pair this shard with another as it was at some other moment. Every slot that was handed over must
     * be in the cut, and none that has changed here since what the other has of it.
     */
    public boolean fitsWith(int other, Placement its, long itsAttempt) {
        Slots gone = Slots.of(placement.slotsOf(number).stream()
                .filter(slot -> its.shardOfSlot(slot) != number && its.isAheadOf(placement, slot)));
        boolean mayHaveThawed = other == target && itsAttempt > attempt;
        return gone.minus(mayHaveThawed ? Slots.NONE : frozen).isEmpty()
                && its.slotsOf(number).stream().noneMatch(slot -> its.isAheadOf(placement, slot));
    }

    public void hearOf(int shard) {
        if (shard >= shards) {
            shards = shard + 1;
            store();
        }
    }

    /** Takes another shard's word for where slots have gone. Nobody's word brings a slot here. */
    public void learn(Placement other) {
        Placement merged = mergedWith(other);
        if (merged.equals(placement)) {
            return;
        }
        Slots gone = held().minus(merged.slotsOf(number));
        if (!gone.isEmpty()) {
            unpublished = unpublished.plus(gone);
            kept = kept.plus(gone);
            keptAsOf = keptAsOf.merge(placement, gone::contains);
            keptUntilMillis = step.logTimeMs() + KEPT_MILLIS;
            handedOver += gone.size();
            gone.stream().forEach(slot -> leftMs[slot] = keepsTimes() ? step.timeMs() : 0);
        }
        placement = merged;
        shards = Math.max(shards, merged.shards());
        leaving = leaving.minus(gone);
        frozen = frozen.minus(gone);
        store();
    }

    private Placement mergedWith(Placement other) {
        return placement.merge(
                other, slot -> other.shardOfSlot(slot) != number || placement.shardOfSlot(slot) == number);
    }

    /** Sends nothing new to a shard that is about to be closed, and no longer compares with it. */
    public void detach(int other, Placement latest) {
        InvalidRequest.unless(
                other != number
                        && Integer.compareUnsigned(other, Placement.SLOTS) < 0
                        && mergedWith(latest).slotsOf(other).isEmpty()
                        && (leaving.isEmpty() || target != other),
                "a group that has slots, or is getting some, cannot be detached");
        partFrom(other, latest);
    }

    /** The same for a shard that is gone. An old copy may be giving it slots, or lack those that came from it. */
    public void forget(int other, Placement latest) {
        InvalidRequest.unless(
                other != number
                        && Integer.compareUnsigned(other, Placement.SLOTS) < 0
                        && placement.merge(latest).slotsOf(other).isEmpty(),
                "a group that has slots cannot be gone");
        if (target == other) {
            leaving = Slots.NONE;
            frozen = Slots.NONE;
        }
        partFrom(other, latest);
    }

    private void partFrom(int other, Placement latest) {
        learn(latest);
        detached.add(other);
        if (!placement.slotsOf(other).isEmpty()) {
            stranding.add(other);
        }
        shards = Math.max(shards, other + 1);
        store();
    }

    /** Whether this one has gone on sending to a shard that is gone, for lack of its slots. */
    public boolean wasStrandedBy(int other) {
        return stranding.contains(other);
    }

    /** It takes no notice and no slot from now on. */
    public void close() {
        closed = true;
        store();
    }

    /** Whether a slot is back whose offers may have changed elsewhere. If so, all copies of the catalog must begin anew. */
    public boolean takeReturn() {
        if (unpublished.isEmpty() || unpublished.within(held()).isEmpty()) {
            return false;
        }
        unpublished = Slots.NONE;
        store();
        return true;
    }

    void spend(Slots slots) {
        kept = kept.minus(slots);
        slots.stream().forEach(slot -> leftMs[slot] = 0);
        setSpent(spent.plus(slots), ByteString.EMPTY);
    }

    /** The slot of this key has no row before it. Any thread may ask. */
    ByteString discardedUntil() {
        return discardedUntil;
    }

    void noteDiscarded(Slots wholly, ByteString until) {
        setSpent(spent.minus(wholly), until);
    }

    private void setSpent(Slots slots, ByteString until) {
        spent = slots;
        discardedUntil = until;
        store();
    }

    /** @param openSegment all of their history is in the segments before it */
    void open(Slots granted, Placement promised, long openSegment) {
        placement = placement().merge(promised, granted::contains);
        kept = kept.minus(granted);
        granted.stream().forEach(slot -> arrivedBefore[slot] = openSegment);
        allArrivedBefore = Math.max(allArrivedBefore, openSegment);

        store();
    }

    /** The slots that leave next. */
    Slots slice() {
        return leaving.lowest(SLICE);
    }

    /** No move may be under way. */
    void beginMove(long id, int to, Slots slots) {
        lastMove = Math.max(lastMove, id);
        target = to;
        leaving = slots.within(placement.slotsOf(number));
        shards = Math.max(shards, to + 1);
        store();
    }

    /** What the target says of itself at one instant, however long ago. */
    public void hearFromTarget(Placement its, long itsAttempt) {
        learn(its);
        if (itsAttempt > attempt) {
            attempt = itsAttempt;
            frozen = Slots.NONE;
            store();
        }
    }

    public void freezeSlice() {
        if (frozen.isEmpty()) {
            frozen = slice();
            store();
        }
    }

    private boolean keepsTimes() {
        return step.format() >= KnownCommands.LOSS_FORMAT;
    }

    private void store() {
        described = null;
        changes++;
        table.put(
                StorageKeys.HOLDINGS,
                HoldingsRecord.newBuilder()
                        .setPlacement(placement.toBytes())
                        .setGroups(shards)
                        .setTarget(target)
                        .setLeaving(leaving.toBytes())
                        .setFrozen(frozen.toBytes())
                        .setUnpublished(unpublished.toBytes())
                        .setKept(kept.toBytes())
                        .setKeptAsOf(keptAsOf.toBytes())
                        .setKeptUntilLogTimeMs(keptUntilMillis)
                        .setSpent(spent.toBytes())
                        .setDiscardedUntil(discardedUntil)
                        .setLastMove(lastMove)
                        .setHandedOver(handedOver)
                        .addAllDetached(detached)
                        .addAllStranding(stranding)
                        .setClosed(closed)
                        .addAllArrivedBefore(
                                Arrays.stream(arrivedBefore).boxed().toList())
                        .setAttempt(attempt)
                        .addAllLeftMs(
                                keepsTimes() ? Arrays.stream(leftMs).boxed().toList() : List.of())
                        .build()
                        .toByteArray());
    }
}
