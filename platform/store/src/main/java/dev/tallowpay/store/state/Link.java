package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Mark;
import dev.tallowpay.store.api.Recollection;
import dev.tallowpay.store.state.records.LinkRecord;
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
final class Link {
    private final Table table;
    private final byte[] key;
    private final Lineage sent;
    private final Lineage received;
    /** Where the other's sends stopped following on. Its latest send alone would hide a rollback that it has outgrown. */
    private final List<Mark> forks;

    private Mark acknowledged;
    private long epochTerm;
    private long comparedTerm;

    /** Only a receipt tells where slots have gone. This is not stored, and decides nothing that is. */
    private long receiptTerm;

    private @Nullable Recollection unmet;
    private boolean otherLostHistory;
    private LinkRecord saved;

    Link(Table table, int other, LinkRecord stored) {
        this.table = table;
        this.key = StorageKeys.link(other);
        Recollection recollection = Records.parse(Recollection.parser(), stored.getRecollection());
        List<Mark> marks = recollection.getReceivedList();
        sent = new Lineage(table, StorageKeys.sentEpochs(other), Records.parse(Mark.parser(), stored.getLastSent()));
        received = new Lineage(table, StorageKeys.receivedEpochs(other), marks.getLast());
        forks = new ArrayList<>(marks.subList(0, marks.size() - 1));
        acknowledged = recollection.getAcknowledged();
        epochTerm = stored.getEpochTerm();
        comparedTerm = stored.getComparedTerm();
        unmet = stored.hasUnmet() ? Records.parse(Recollection.parser(), stored.getUnmet()) : null;
        otherLostHistory = stored.getOtherLostHistory();
        saved = stored;
    }

    /** For streams that are new, or were written before there were epochs. */
    static LinkRecord firstRecord(Feed outgoing, long deliveredThrough) {
        return LinkRecord.newBuilder()
                .setLastSent(
                        Mark.newBuilder().setSequence(outgoing.length()).build().toByteString())
                .setRecollection(Recollection.newBuilder()
                        .setAcknowledged(Mark.newBuilder().setSequence(outgoing.trimmedThrough()))
                        .addReceived(Mark.newBuilder().setSequence(deliveredThrough))
                        .build()
                        .toByteString())
                .build();
    }

    Lineage sent() {
        return sent;
    }

    Lineage received() {
        return received;
    }

    /** Notes a new send, and returns its epoch. Commands from before there were epochs propose 0. */
    long send(long sequence, long proposedEpoch, long term) {
        boolean begins = term != epochTerm && proposedEpoch != 0;
        epochTerm = begins ? term : epochTerm;
        sent.add(begins ? proposedEpoch : sent.epoch(), sequence);
        return sent.epoch();
    }

    /** Notes a send that is new here. The one before it, in its sender's history, had {@code epochBefore}. */
    void receive(long epoch, long sequence, long epochBefore) {
        if (epochBefore != received.epoch() || sequence != received.sequence() + 1) {
            forks.add(received.last());
        }
        received.add(epoch, sequence);
    }

    void heardOfSlots(long term) {
        receiptTerm = term;
    }

    void acknowledge(Mark mark) {
        if (mark.getSequence() > acknowledged.getSequence()) {
            acknowledged = mark;
        }
    }

    Recollection recollection() {
        return Recollection.newBuilder()
                .setAcknowledged(acknowledged)
                .addAllReceived(forks)
                .addReceived(received.last())
                .setLostHistory(lostHistory())
                .build();
    }

    void compare(Recollection others, long term) {
        comparedTerm = term;
        otherLostHistory = others.getLostHistory();
        if (!holds(others)) {
            unmet = others;
        }
    }

    /** Whether this shard has all that the other recollects. */
    boolean holds(Recollection others) {
        return received.has(others.getAcknowledged())
                && others.getReceivedList().stream().allMatch(sent::has);
    }

    long comparedTerm() {
        return Math.min(comparedTerm, receiptTerm);
    }

    boolean hadReceiptIn(long term) {
        return receiptTerm == term;
    }

    boolean lostHistory() {
        return unmet != null;
    }

    boolean otherLostHistory() {
        return otherLostHistory;
    }

    /** A disagreement is compared again and again, so that it ends once its cause has. */
    boolean needsComparing(long term) {
        return comparedTerm() != term || lostHistory() || otherLostHistory;
    }

    void acceptLoss() {
        if (unmet != null) {
            received.writeOff(unmet.getAcknowledged());
            unmet.getReceivedList().forEach(sent::writeOff);
            unmet = null;
            epochTerm = 0;
            comparedTerm = 0;
        }
    }

    void save() {
        LinkRecord.Builder record = LinkRecord.newBuilder()
                .setRecollection(recollection().toByteString())
                .setLastSent(sent.last().toByteString())
                .setEpochTerm(epochTerm)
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
