package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Ancestry;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.raft.wire.Lineage;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** The storage, and how much of it is durable and committed. Every change to the storage goes through here. */
final class RaftLog {
    /** What may wait in memory for a stalled disk. */
    private static final long MAX_UNSYNCED_BYTES = 8 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 64;

    private final Storage storage;
    private final Marks marks;
    private final Memberships memberships;
    private final LongSupplier nanos;
    private final long[] recentSyncNanos = new long[3];

    private Position committedBefore = Position.ORIGIN;
    private long commit;
    private long durable;
    private Ballot durableBallot;
    private boolean dirty;
    private long unsyncedBytes;

    private boolean syncing;
    private long syncStartedAt;
    private long syncs;
    /** The index that the sync in flight makes durable; lowered if entries are replaced meanwhile. */
    private long syncReaches;

    /** Whatever the storage holds when it is opened is durable. */
    RaftLog(Storage storage, List<Integer> founders, LongSupplier nanos) {
        this.storage = storage;
        this.nanos = nanos;
        marks = new Marks(storage);
        memberships = new Memberships(storage, Membership.foundedBy(founders));
        durable = storage.last().index();
        durableBallot = storage.ballot();
    }

    static int sizeOf(Entry entry) {
        return entry.getPayload().size() + ENTRY_OVERHEAD_BYTES;
    }

    Ballot ballot() {
        return storage.ballot();
    }

    long term() {
        return storage.ballot().term();
    }

    /** Takes the term and the vote. */
    void save(Ballot ballot) {
        store(ballot.withRebuilding(ballot().rebuilding()));
    }

    void setRebuilding(boolean rebuilding) {
        store(ballot().withRebuilding(rebuilding));
    }

    /** Whether a restart would find what {@link #setRebuilding} last said. */
    boolean rebuildingDurable() {
        return durableBallot.rebuilding() == ballot().rebuilding();
    }

    private void store(Ballot ballot) {
        if (!ballot.equals(storage.ballot())) {
            storage.save(ballot);
            dirty = true;
        }
    }

    boolean ballotDurable() {
        return durableBallot.equals(storage.ballot());
    }

    long durableTerm() {
        return durableBallot.term();
    }

    Position base() {
        return storage.base();
    }

    Position last() {
        return storage.last();
    }

    Position at(long index) {
        return new Position(index, storage.termAt(index));
    }

    boolean contains(Position position) {
        return storage.contains(position);
    }

    /** The last index that could match a log which has {@code theirs}; below the base if none here can. */
    long lastPossibleMatch(Position theirs) {
        long index = Math.min(theirs.index(), last().index());
        while (index >= base().index() && storage.termAt(index) > theirs.term()) {
            index--;
        }
        return index;
    }

    List<Entry> read(long from, long to, int maxBytes) {
        return storage.read(from, to, maxBytes);
    }

    /** Whether the log has never held anything but the entries that open terms. */
    boolean blank() {
        return base().index() == 0
                && LongStream.rangeClosed(1, last().index())
                        .allMatch(index -> storage.termAt(index) != storage.termAt(index - 1));
    }

    Lineage lineage() {
        return marks.lineage();
    }

    /** The one in force, which may not be committed. */
    Membership membership() {
        return memberships.latest();
    }

    Membership committedMembership() {
        return memberships.committed();
    }

    Ancestry ancestry() {
        boolean knowsMore = committedBefore.index() > commit && contains(committedBefore);
        return marks.ancestry(knowsMore ? committedBefore : at(commit), !blank());
    }

    void recallCommitted(Position entry) {
        if (entry.index() > committedBefore.index() && contains(entry)) {
            committedBefore = entry;
        }
    }

    void keepOpeningAfter(LongSupplier term) {
        marks.keepOpeningAfter(term);
    }

    boolean hasRoom() {
        return unsyncedBytes < MAX_UNSYNCED_BYTES;
    }

    void append(Entry entry) {
        boolean opensTerm = entry.getTerm() != last().term();
        storage.append(entry);
        if (opensTerm) {
            marks.opened(last().index(), entry);
        }
        memberships.appended(entry);
        unsyncedBytes += sizeOf(entry);
        dirty = true;
    }

    /** Puts another log's entry in its place, if all before it agree. Returns false if there is no room. */
    boolean take(long index, Entry entry) {
        if (index <= base().index() || contains(new Position(index, entry.getTerm()))) {
            return true;
        }
        if (!hasRoom()) {
            return false;
        }
        if (index <= last().index()) {
            truncateAfter(index - 1);
        }
        append(entry);
        return true;
    }

    private void truncateAfter(long index) {
        if (index < commit) {
            throw new IllegalStateException("the leader contradicts committed entry " + (index + 1)
                    + "; more than one disk of this group must have been lost");
        }
        endAt(at(index), index);
    }

    /** Takes note that the state machine durably holds everything up to the position. */
    void adopt(Position applied, Lineage lineage) {
        marks.learn(lineage);
        if (memberships.learn(Membership.of(lineage.getMembers()))) {
            marks.keep(memberships.committed());
        }
        if (applied.index() < commit) {
            return;
        }
        if (!storage.contains(applied)) {
            endAt(applied, 0);
        }
        commitTo(applied.index());
    }

    private void endAt(Position position, long stillDurable) {
        storage.endAt(position);
        marks.forgetAfter(stillDurable);
        memberships.forgetAfter(stillDurable);
        durable = Math.min(durable, stillDurable);
        syncReaches = Math.min(syncReaches, stillDurable);
        dirty = true;
    }

    long durable() {
        return durable;
    }

    /** Whether the durable part of the log is at least as up to date as the position. */
    boolean durablyCovers(Position position) {
        return (durable < base().index() ? Position.ORIGIN : at(durable)).covers(position);
    }

    long commit() {
        return commit;
    }

    void commitTo(long index) {
        commit = Math.max(commit, index);
        marks.committed(commit);
        if (memberships.commitTo(commit)) {
            marks.keep(memberships.committed());
        }
    }

    void touch() {
        dirty = true;
    }

    /** Starts a sync if one is needed and none is in flight, so changes made meanwhile share the next. */
    void sync() {
        if (syncing || !dirty) {
            return;
        }
        syncing = true;
        dirty = false;
        syncStartedAt = nanos.getAsLong();
        syncReaches = last().index();
        Ballot ballot = ballot();
        long bytes = unsyncedBytes;
        storage.sync(() -> {
            syncing = false;
            durable = syncReaches;
            durableBallot = ballot;
            unsyncedBytes -= bytes;
            recentSyncNanos[(int) (syncs++ % recentSyncNanos.length)] = nanos.getAsLong() - syncStartedAt;
        });
    }

    /** The best of the last few syncs, so that one slow sync is forgiven; or the age of one that hangs. */
    long syncDelayNanos() {
        long usual = Long.MAX_VALUE;
        for (long took : recentSyncNanos) {
            usual = Math.min(usual, took);
        }
        return syncing ? Math.max(usual, nanos.getAsLong() - syncStartedAt) : usual;
    }
}
