package dev.tallowpay.store.trust;

import dev.tallowpay.control.wire.Confirmation;
import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.raft.EntryId;
import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Raft;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A leader's check of its log against the group's mark: its position and {@link Watermark}, as last reported to the control
 * group, and to the archive. Each term asks anew, under a random number, so that no earlier answer can pass. Use on the loop.
 */
public final class MarkCheck {
    private final Raft raft;
    private final Watermark watermark;
    private final Supplier<Position> logBase;
    private final ArchivedMarks archive;
    private final RandomGenerator random;

    private long askedInTerm;
    private long question;
    private @Nullable Confirmation confirmation;
    private boolean archiveAwaited;

    MarkCheck(
            Raft raft, Watermark watermark, Supplier<Position> logBase, ArchivedMarks archive, RandomGenerator random) {
        this.logBase = logBase;
        this.random = random;
        this.archive = archive;
        this.raft = raft;
        this.watermark = watermark;
    }

    /** For a leader without doubt to report. */
    LogPosition mark(Position applied) {
        return toWire(Openings.identify(raft.lineage(), applied)).toBuilder()
                .setLastWrite(toWire(watermark.latest()))
                .build();
    }

    public static LogPosition toWire(EntryId entry) {
        return LogPosition.newBuilder()
                .setIndex(entry.index())
                .setTerm(entry.term())
                .setOpeningCrc32C(entry.opening())
                .setChecksum(entry.checksum())
                .build();
    }

    /** Whether a leader without doubt should {@link #archiveMark}. */
    boolean archiveIsDue() {
        return archive.isDue();
    }

    void archiveMark() {
        archive.save(raft.term(), toWire(watermark.latest()), mark -> watermark.hear(entry(mark)));
    }

    /** The number that a confirmation for this term must have. It is never 0. */
    long question() {
        if (askedInTerm != raft.term()) {
            askedInTerm = raft.term();
            question = random.nextLong() | 1;
            confirmation = null;
            archiveAwaited = true;
            long asked = question;
            archive.fetch(askedInTerm, mark -> hearArchive(asked, mark));
        }
        return question;
    }

    /** Only for a leader in doubt, which has applied its term's opening and no write since. */
    void hear(Confirmation latest) {
        if (latest.getDoubt() == question()) {
            confirmation = latest;
        }
    }

    /** For any replica, at any time. */
    void lookUp(LogPosition mark) {
        watermark.hear(entry(mark.getLastWrite()));
    }

    /** A write that is heard of after the doubt has ended still counts, as a late caller's does. */
    private void hearArchive(long asked, LogPosition lastWrite) {
        watermark.hear(entry(lastWrite));
        if (asked == question) {
            archiveAwaited = false;
        }
    }

    /** Whether the archive alone could show a rollback, and has not been read. */
    boolean needsArchive() {
        return confirmation != null
                && askedInTerm == raft.term()
                && mayHaveGoneBack(confirmation)
                && archive.isUnread(askedInTerm);
    }

    /**
     * A group that has data may have no mark, as after a restore. Any other without one has yet to begin, but a history that was
     * given up may have used its number.
     */
    private boolean mayHaveGoneBack(Confirmation word) {
        boolean hasBegun = word.getMark().getIndex() > 0 || (word.getLatestTerm() == 0 && hasData());
        return hasBegun ? word.getMarkFromDisk() : ForgottenTerms.acceptedBetween(0, word.getLatestTerm());
    }

    private boolean hasData() {
        return watermark.ofLog().index() > 0 || logBase.get().index() > 0;
    }

    boolean archiveIsOutOfReach() {
        return archive.isOutOfReach();
    }

    void askArchiveAgain() {
        if (archive.isDue()) {
            archive.fetchAgain(askedInTerm, mark -> watermark.hear(entry(mark)));
        }
    }

    /** Whether the log has the mark itself. If not, the disks have gone back, and writes after the mark may be lost. */
    boolean holds(LogPosition mark) {
        return mark.getIndex() > 0 && reaches(entry(mark));
    }

    private boolean reaches(EntryId entry) {
        return entry.term() < raft.term() && !Openings.excludes(raft.lineage(), entry);
    }

    /** The latest confirmation of this term, if the log holds its last write and the archive's. */
    Optional<Confirmation> passed() {
        return Optional.ofNullable(confirmation)
                .filter(_ -> askedInTerm == raft.term() && !archiveAwaited && !needsArchive())
                .filter(_ -> reaches(watermark.latest()) && !watermark.showsLoss());
    }

    /** The groups that had yet to begin when this term was last confirmed. */
    List<Integer> unusedGroups() {
        return confirmation != null && askedInTerm == raft.term() ? confirmation.getUnusedGroupsList() : List.of();
    }

    public static EntryId entry(LogPosition mark) {
        return new EntryId(mark.getIndex(), mark.getTerm(), mark.getOpeningCrc32C(), mark.getChecksum());
    }
}
