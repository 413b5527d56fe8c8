package dev.tallowpay.store.settlement;

import dev.tallowpay.store.api.Mark;
import dev.tallowpay.store.api.Recollection;
import dev.tallowpay.store.api.v4.LinkRecord;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The history that this shard has in common with one other, and whether both still hold all of it. Each tells the other
 * what it recollects with every parcel and receipt. A shard that lacks some of that was rolled back, or begun afresh.
 *
 * <p>Nothing waits for a comparison. What is sent before the first one is in an epoch of its own, and so settles
 * whatever the comparison finds.
 */
public final class Link {
    private final Table table;
    private final byte[] key;
    private final StreamEpochs sent;
    private final StreamEpochs received;
    /** Where the other's sends stopped following on. Its latest send alone would hide a rollback that it has outgrown. */
    private final List<Mark> forks;

    private Mark acknowledged;
    private int receivedChecksum;

    private long epochTerm;
    private long comparedTerm;

    /** Only a receipt tells where slots have gone. This is not stored, and decides nothing that is. */
    private long receiptTerm;

    private @Nullable Recollection unmet;
    private boolean otherLostHistory;
    private long resumedAfter;
    private long passedOnThrough;
    private long passedOnFromMs;
    private LinkRecord saved;

    public Link(Table table, int other, LinkRecord stored) {
        this.table = table;
        this.key = StorageKeys.link(other);
        Recollection recollection = Records.parse(Recollection.parser(), stored.getRecollection());
        List<Mark> marks = recollection.getReceivedCount() == 0
                ? List.of(Mark.getDefaultInstance())
                : recollection.getReceivedList();
        sent = new StreamEpochs(
                table, StorageKeys.sentEpochs(other), Records.parse(Mark.parser(), stored.getLastSent()));
        received = new StreamEpochs(table, StorageKeys.receivedEpochs(other), marks.getLast());
        forks = new ArrayList<>(marks.subList(0, marks.size() - 1));
        acknowledged = recollection.getAcknowledged();
        receivedChecksum = stored.getReceivedCrc32C();
        epochTerm = stored.getEpochTerm();
        comparedTerm = stored.getComparedTerm();
        unmet = stored.hasUnmet() ? Records.parse(Recollection.parser(), stored.getUnmet()) : null;
        otherLostHistory = stored.getOtherLostHistory();
        passedOnThrough = stored.getPassedOnThrough();
        passedOnFromMs = stored.getPassedOnFromMs();
        resumedAfter = stored.getResumedAfter();
        saved = stored;
    }

    public StreamEpochs sent() {
        return sent;
    }

    public StreamEpochs received() {
        return received;
    }

    /** Notes a new send, and returns its epoch. A proposal of 0 begins none. */
    public long send(long sequence, long proposedEpoch, long term) {
        boolean begins = term != epochTerm && proposedEpoch != 0;
        epochTerm = begins ? term : epochTerm;
        sent.add(begins ? proposedEpoch : sent.epoch(), sequence);
        return sent.epoch();
    }

    /** Notes a send that is new here. The one before it, in its sender's history, had {@code epochBefore}. */
    public void receive(long epoch, long sequence, long epochBefore, int checksum) {
        if (epochBefore != received.epoch() || sequence != received.sequence() + 1) {
            forks.add(received.last());
        }
        received.add(epoch, sequence);
        receivedChecksum = checksum;
    }

    /**
     * Notes a send that is known here by its name. A source that goes back with its memory stays in its epoch, and gives such names to
     * other sends. This shard then recollects the first by its checksum, as a send that the source lacks.
     */
    public void receiveAgain(long epoch, long sequence, int checksum) {
        if (epoch == received.epoch()
                && sequence == received.sequence()
                && receivedChecksum != 0
                && receivedChecksum != checksum) {
            forks.add(Mark.newBuilder()
                    .setEpoch(receivedChecksum)
                    .setSequence(sequence)
                    .build());
            receivedChecksum = checksum;
        }
    }

    /** The last send has an entry of this time, which may be earlier than those before it. */
    void notePassedOn(long timeMs) {
        passedOnFromMs = Math.min(earliestPassedOnMs(), timeMs);
        passedOnThrough = sent.sequence();
    }

    /** No such entry that is not acknowledged is earlier. */
    long earliestPassedOnMs() {
        return passedOnThrough > acknowledged.getSequence() ? passedOnFromMs : Long.MAX_VALUE;
    }

    public void heardOfSlots(long term) {
        receiptTerm = term;
    }

    public void acknowledge(Mark mark) {
        if (mark.getSequence() > acknowledged.getSequence()) {
            acknowledged = mark;
        }
    }

    public Recollection recollection() {
        return Recollection.newBuilder()
                .setAcknowledged(acknowledged)
                .addAllReceived(forks)
                .addReceived(received.last())
                .setLostHistory(lostHistory())
                .build();
    }

    public void compare(Recollection others, long term) {
        comparedTerm = term;
        otherLostHistory = others.getLostHistory();
        if (!holds(others)) {
            unmet = others;
        }
    }

    /** Whether this shard has all that the other recollects. */
    public boolean holds(Recollection others) {
        return received.has(others.getAcknowledged())
                && others.getReceivedList().stream().allMatch(sent::has);
    }

    public long comparedTerm() {
        return Math.min(comparedTerm, receiptTerm);
    }

    public boolean hadReceiptIn(long term) {
        return receiptTerm == term;
    }

    public boolean lostHistory() {
        return unmet != null;
    }

    public boolean otherLostHistory() {
        return otherLostHistory;
    }

    /** A disagreement is compared again and again, so that it ends once its cause has. */
    public boolean needsComparing(long term) {
        return comparedTerm() != term || lostHistory() || otherLostHistory;
    }

    /** The other's later sends are taken as new, even if the history that was last given up had them. */
    long resumedAfter() {
        return resumedAfter;
    }

    public void acceptLoss() {
        resumedAfter = Math.max(
                received.sequence(), unmet == null ? 0 : unmet.getAcknowledged().getSequence());
        if (unmet != null) {
            received.writeOff(unmet.getAcknowledged());
            unmet.getReceivedList().forEach(sent::writeOff);
            unmet = null;
            receivedChecksum = 0;
            epochTerm = 0;
            comparedTerm = 0;
        }
    }

    public void save() {
        LinkRecord.Builder record = LinkRecord.newBuilder()
                .setRecollection(recollection().toByteString())
                .setLastSent(sent.last().toByteString())
                .setReceivedCrc32C(receivedChecksum)
                .setResumedAfter(resumedAfter)
                .setEpochTerm(epochTerm)
                .setPassedOnThrough(passedOnThrough)
                .setPassedOnFromMs(passedOnFromMs)
                .setComparedTerm(comparedTerm)
                .setOtherLostHistory(otherLostHistory);
        if (unmet != null) {
            record.setUnmet(unmet.toByteString());
        }
        if (!record.build().equals(saved)) {
            saved = record.build();
            table.put(key, saved.toByteArray());
        }
    }
}
