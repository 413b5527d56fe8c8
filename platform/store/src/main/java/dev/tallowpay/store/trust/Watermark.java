package dev.tallowpay.store.trust;

import dev.tallowpay.raft.EntryId;
import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.log.Disk;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.store.folder.PositionFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongFunction;

/**
 * The last entry with a caller's write that any replica of the group is known to have applied. It is kept away from the
 * data, so it stays when that goes back, and every later leader's log must have it.
 *
 * <p>A group that has gone back can overtake what it lost. So each write that is heard of is looked up in the committed
 * history, however old it is. One that is missing there is kept, until that data is back or the loss is accepted. Use on the
 * loop, unless a method says otherwise.
 */
public final class Watermark {
    private static final int MOST_SOUGHT = 32;

    private final SavedPosition ofGroup;
    private final SavedPosition ofLog;
    private final Disk disk;
    private final LongFunction<OptionalInt> checksums;

    /** Heard of, and not found in the committed history so far. */
    private final List<EntryId> sought = new ArrayList<>();

    private volatile Lineage lineage = Lineage.getDefaultInstance();
    private long commitIndex;
    private volatile boolean syncDue;

    /** @param checksums of the entries that this replica has applied, by index */
    public Watermark(PositionFile apart, PositionFile besideTheLog, Disk disk, LongFunction<OptionalInt> checksums) {
        this.checksums = checksums;
        this.disk = disk;
        ofGroup = new SavedPosition(apart);
        ofLog = new SavedPosition(besideTheLog);
        ofGroup.missing().ifPresent(sought::add);
        hear(ofGroup.latest());
    }

    public EntryId latest() {
        return ofGroup.latest();
    }

    public Position position() {
        return latest().position();
    }

    /** The last write that was applied from this very log. It goes wherever the log goes, and so vouches for one that is put back. */
    public Position ofLog() {
        return ofLog.latest().position();
    }

    /** A write that this replica's history has gone on without. After a start, that of the history before it. */
    public Optional<EntryId> missing() {
        search();
        return ofGroup.missing();
    }

    /** The lineage must keep the first opening after this term, since that shows the loss. */
    long termBeforeEvidence() {
        return ofGroup.missing()
                .map(write -> Openings.openedOtherwise(lineage, write) ? write.term() - 1 : write.term())
                .orElse(latest().term());
    }

    public void hear(EntryId appliedElsewhere) {
        ofGroup.raise(appliedElsewhere);
        // Releases that named no opening also accepted some losses without leaving their terms behind.
        if (appliedElsewhere.opening() != 0 && !sought.contains(appliedElsewhere)) {
            sought.add(appliedElsewhere);
            search();
            if (sought.size() > MOST_SOUGHT) {
                thinOut();
            }
        }
    }

    /** Leaves the missing write, and each leader's latest. Only a replica that is behind, or knows of a loss, gathers so many. */
    private void thinOut() {
        List<EntryId> all = List.copyOf(sought);
        sought.removeIf(write -> !wasMissing(write) && all.stream().anyMatch(other -> other.follows(write)));
    }

    /** Call before the entries that made this lineage go to the state machine. */
    public void follow(Lineage committed, long throughIndex) {
        lineage = committed;
        commitIndex = throughIndex;
        search();
    }

    private void search() {
        if (sought.isEmpty()) {
            return;
        }
        sought.removeIf(write -> ForgottenTerms.acceptedBetween(write.term(), latest().term()) || holds(write));
        ofGroup.setMissing(sought.stream()
                .filter(this::excludes)
                .findFirst()
                .or(() -> ofGroup.missing().filter(sought::contains)));
    }

    private boolean wasMissing(EntryId write) {
        return ofGroup.missing().equals(Optional.of(write));
    }

    private boolean holds(EntryId write) {
        return Openings.holds(lineage, commitIndex, write)
                && (write.checksum() == 0 || checksums.apply(write.index()).equals(OptionalInt.of(write.checksum())));
    }

    /** Only the lineage can speak of an index that the log has yet to reach. */
    private boolean excludes(EntryId write) {
        return Openings.excludes(lineage, write)
                || (write.checksum() != 0
                        && checksums.apply(write.index()).orElse(write.checksum()) != write.checksum());
    }

    /** Whether the history that was last {@linkplain #follow followed} is known to lack a write. */
    public boolean showsLoss() {
        search();
        return !sought.isEmpty() && sought.stream().anyMatch(this::excludes);
    }

    /** On the apply thread. */
    public void raise(Position applied) {
        EntryId write = Openings.identify(lineage, applied)
                .withChecksum(checksums.apply(applied.index()).orElse(0));
        ofGroup.raise(write);
        ofLog.raise(write);
        if (syncDue) {
            syncDue = false;
            ofGroup.sync(disk);
        }
    }

    /** On any thread. */
    void syncNextWrite() {
        syncDue = true;
    }

    /** On the apply thread, before the answers leave. */
    public void save() {
        ofGroup.save();
        ofLog.save();
    }

    /** On the apply thread. */
    public void close() {
        ofGroup.close();
        ofLog.close();
    }
}
