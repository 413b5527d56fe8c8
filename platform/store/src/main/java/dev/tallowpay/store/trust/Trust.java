package dev.tallowpay.store.trust;

import dev.tallowpay.control.wire.Confirmation;
import dev.tallowpay.control.wire.LeaderReport;
import dev.tallowpay.raft.EntryId;
import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.raft.wire.Start;
import dev.tallowpay.store.settlement.Agreement;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/** One replica's doubt and knowledge of a loss. Nothing here is replicated. Use on the loop. */
public final class Trust {
    /** What the rest of the replica knows. */
    public interface Host {
        /** Only the state has the entries through this one. */
        Position logBase();

        Position logEnd();

        /** Whether this replica leads, and has applied all that earlier leaders wrote. */
        boolean isOpen();

        /** As the state last had it. */
        Agreement agreement();

        /** How many store groups the view has. */
        int shards();

        long wallMillis();
    }

    /** The witness without whose word a leader takes no new key. */
    public enum Awaited {
        CONTROL_GROUP,
        ARCHIVE,
        OTHER_GROUPS
    }

    private final Raft raft;
    private final Watermark watermark;
    private Runnable beforeAcceptance = () -> {};
    private final Host host;
    private final Restarts restarts;
    private final ForgottenTerms forgottenTerms;
    private final MarkCheck markCheck;

    /** A leader that had the whole history once keeps it for its term. */
    private long trustedTerm;

    /** The starts that were known when this replica began to lead. The checks of its term may be older than any other. */
    private Set<Start> startsBeforeLead = Set.of();

    private long ledTerm;

    /**
     * Make it before the Raft core has had any event.
     *
     * @param random must differ from one start to the next
     */
    public Trust(int self, Raft raft, Watermark watermark, ArchivedMarks archive, Host host, RandomGenerator random) {
        this.raft = raft;
        this.watermark = watermark;
        this.host = host;
        markCheck = new MarkCheck(raft, watermark, host::logBase, archive, random);
        restarts = new Restarts(self, random.nextLong() | 1);
        forgottenTerms = new ForgottenTerms(raft, self, watermark);
        raft.keepOpeningAfter(watermark::termBeforeEvidence);
        raft.recallCommitted(watermark.ofLog());
        recallWatermark();
    }

    /** Call before the Raft core gets the message. */
    public void hear(int from, Message message) {
        message.getWritesList().forEach(write -> watermark.hear(EntryId.of(write)));
        forgottenTerms.hear(from, message);
        restarts.hear(from, message, raft.term(), raft.state() != Raft.State.REJOINING);
        if (message.hasAppendReply() && message.getTerm() == raft.term() && leads() && !inDoubt()) {
            restarts.forget();
        }
        recallWatermark();
    }

    private void recallWatermark() {
        if (!raft.admitted()) {
            raft.recallCommitted(watermark.position());
        }
    }

    /** Call before each round, so that no request gets past news of the watermark. */
    public void checkLead() {
        forgottenTerms.deposeIfBehind(host.logEnd());
    }

    /** Adds what this replica knows to a message of the Raft core. */
    public Message annotate(Message plain) {
        Message message = restarts.annotate(plain, leads() ? inDoubt() : restarts.mayHaveLostWrites());
        boolean ofAStart = message.hasInquiry() || message.hasReport();
        Optional<EntryId> missing = watermark.missing();
        if (!ofAStart && missing.isEmpty()) {
            return message;
        }
        Message.Builder annotated = message.toBuilder();
        missing.ifPresent(write -> annotated.addWrites(write.toWire()));
        if (ofAStart) {
            annotated.setLeads(leads()).addWrites(watermark.latest().toWire());
        }
        return annotated.build();
    }

    public void tick() {
        if (host.isOpen() && markCheck.archiveIsDue() && isTrusted()) {
            markCheck.archiveMark();
        } else if (awaitsArchive() || lacksArchive()) {
            markCheck.askArchiveAgain();
        }
    }

    public void confirm(Confirmation confirmation) {
        markCheck.lookUp(confirmation.getMark());
        if (host.isOpen() && inDoubt()) {
            markCheck.hear(confirmation);
            forgottenTerms.pass(confirmation.getMark().getTerm());
        }
    }

    /**
     * Takes an operator's word that the group is to go on with what it has.
     *
     * @param noneKnown the operator only vouches for the disks, and has not been told of a loss
     * @return whether the acceptance is to be logged now. If not, the operator must ask again
     */
    public boolean accept(boolean noneKnown) {
        if (!host.isOpen()
                || lostAndUncompared()
                || (lostHistory() && (noneKnown || forgottenTerms.leap(host.wallMillis())))) {
            return false;
        }
        // Before the entry leaves, so that no replica holds it and still doubts. A loss stays until it is applied.
        trust(restarts.uncleared());
        // Or a power cut would bring the old watermark back, and the loss with it.
        watermark.syncNextWrite();
        beforeAcceptance.run();
        return true;
    }

    /** For a change that may not enter the log while a loss could hide behind it. It replaces any earlier one. */
    public void beforeAccepting(Runnable change) {
        beforeAcceptance = change;
    }

    /** Whether a new key may go to the log. The state refuses it by itself if another group has shown a loss. */
    public boolean passesNewKeys() {
        return !inDoubt() && !lacksWatermark();
    }

    /** Whether this leader's history is known to be whole. */
    public boolean isTrusted() {
        return !inDoubt() && !lostHistory() && host.logEnd().covers(watermark.position());
    }

    public boolean inDoubt() {
        if (trustedTerm == raft.term() || !leads()) {
            return false;
        }
        if (ledTerm != raft.term()) {
            ledTerm = raft.term();
            startsBeforeLead = restarts.uncleared();
        }
        if (!restarts.mayHaveLostWrites()) {
            trust(Set.of());
        } else if (markCheck.passed().filter(this::comparedAsAsked).isPresent()) {
            trust(startsBeforeLead);
        }
        return trustedTerm != raft.term();
    }

    public boolean lostHistory() {
        return lacksWatermark() || host.agreement().lostHistory();
    }

    public boolean lacksWatermark() {
        Position mark = watermark.position();
        return host.isOpen()
                && (watermark.showsLoss()
                        || (mark.term() < raft.term() && Openings.wentOnWithout(raft.lineage(), mark)));
    }

    /** Whether this replica has yet to rejoin, with a log that ends before a write. */
    public boolean belowWatermark() {
        return raft.state() == Raft.State.REJOINING && !host.logEnd().covers(watermark.position());
    }

    /** Whether, with this replica as leader, the group could wait in vain for an archive that another may reach. */
    public boolean lacksArchive() {
        return markCheck.archiveIsOutOfReach() && (leads() ? awaitsArchive() : restarts.mayHaveLostWrites());
    }

    public Optional<Awaited> awaited() {
        if (!lostAndUncompared() && (lacksWatermark() || !inDoubt())) {
            return Optional.empty();
        }
        if (lostHistory() || markCheck.passed().isPresent()) {
            return Optional.of(Awaited.OTHER_GROUPS);
        }
        return Optional.of(markCheck.needsArchive() ? Awaited.ARCHIVE : Awaited.CONTROL_GROUP);
    }

    void addTo(LeaderReport.Builder report, Position applied) {
        if (inDoubt()) {
            report.setDoubt(markCheck.question());
        } else if (isTrusted()) {
            report.setMark(markCheck.mark(applied));
        }
    }

    private boolean awaitsArchive() {
        return markCheck.needsArchive() && inDoubt();
    }

    /** Old data may take slots for its own that another group holds by now, and only that group can say so. */
    private boolean lostAndUncompared() {
        return host.isOpen() && lostHistory() && host.shards() > 1 && !compared();
    }

    private void trust(Set<Start> cleared) {
        trustedTerm = raft.term();
        restarts.clear(cleared, host.logEnd());
    }

    private boolean leads() {
        return raft.state() == Raft.State.LEADER;
    }

    /** Without a mark, or on disks from before it, any group that has begun may be the only one to know of a loss. */
    private boolean comparedAsAsked(Confirmation confirmation) {
        return markCheck.holds(confirmation.getMark())
                ? host.agreement().comparedWith(raft.term(), confirmation.getLiveGroupsList())
                : host.shards() == 1 || compared();
    }

    private boolean compared() {
        return host.agreement().compared(raft.term(), host.shards(), markCheck.unusedGroups());
    }
}
