package dev.tallowpay.store.settlement;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.Mark;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.Receipts;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.requests.FlatNotice;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.Sends;
import java.util.List;

/**
 * The receiving half of settlement. A parcel begins with the first send that its source has no receipt for, and a send
 * is made only if it is new here. So parcels may be repeated, overlap or come out of order. A send whose owner is not
 * open here is passed on through the outbox, in the same step, so it is always on exactly one way.
 */
public final class Inbox {
    /** The owners that are open on this shard. */
    public interface Owners {
        /** Brings what these notices will read into the processor's cache. */
        void prefetch(Sends sends);

        void take(FlatNotice notice);
    }

    private final Holdings shard;
    private final Owners owners;
    private final GroupRecord.Builder record;
    private final Links links;
    private final Outbox outbox;

    public Inbox(Holdings shard, GroupRecord.Builder record, Owners owners, Links links, Outbox outbox) {
        this.outbox = outbox;
        this.shard = shard;
        this.record = record;
        this.owners = owners;
        this.links = links;
    }

    public Receipts deliver(Deliver deliver) {
        List<Sends> opened = deliver.getParcelsList().stream().map(this::open).toList();
        Receipts.Builder receipts = Receipts.newBuilder();
        for (int i = 0; i < opened.size(); i++) {
            receipts.addReceipts(take(deliver.getParcels(i), opened.get(i)));
        }
        return receipts.build();
    }

    private Receipt.Builder take(Parcel parcel, Sends opened) {
        List<FlatNotice> sends = opened.notices();
        shard.hearOf(parcel.getSource());
        Link link = links.with(parcel.getSource());
        StreamEpochs received = link.received();
        // A gap that a recollection vouches for is this shard's loss. It is reported, and later sends still settle.
        boolean vouched = parcel.hasRecollection();
        if (vouched) {
            links.compare(parcel.getSource(), parcel.getRecollection());
        }
        long epoch = parcel.getRecollection().getAcknowledged().getEpoch();

        owners.prefetch(opened);
        long sequence = parcel.getFirstSequence() - 1;
        boolean misdirected = false;
        for (int i = 0; i < sends.size(); i++) {
            FlatNotice send = sends.get(i);
            sequence++;
            if (vouched ? !received.has(send.epoch(), sequence) : sequence == received.sequence() + 1) {
                int next = send.isProbe() ? shard.number() : shard.shardOf(send.owner());
                if (next == shard.number()) {
                    owners.take(send);
                } else {
                    outbox.passOn(next, send);
                    record.setPassedOn(record.getPassedOn() + 1);
                    misdirected = true;
                }
                link.receive(send.epoch(), sequence, epoch, opened.checksumOf(i));
            } else {
                link.receiveAgain(send.epoch(), sequence, opened.checksumOf(i));
            }
            epoch = send.epoch();
        }
        // A shard asks after each election, so one that was rolled back to before a move hears of it again.
        ByteString news = misdirected || sends.isEmpty() || parcel.getAsksPlacement() ? shard.news() : ByteString.EMPTY;
        Receipt.Builder receipt = Receipt.newBuilder()
                .setSource(parcel.getSource())
                .setDestination(shard.number())
                .setRecollection(link.recollection().toBuilder().setPlacement(news));
        // This data may yet be replaced by a better copy, so the source must keep what it has.
        if (links.lostHistory()) {
            Mark known = parcel.getRecollection().getAcknowledged();
            return receipt.setEpoch(known.getEpoch()).setThroughSequence(known.getSequence());
        }
        return receipt.setEpoch(vouched ? epoch : received.epoch())
                .setThroughSequence(vouched ? sequence : received.sequence());
    }

    private Sends open(Parcel parcel) {
        InvalidRequest.unless(
                parcel.getDestination() == shard.number()
                        && (!shard.isClosed()
                                || (parcel.getSendsCount() == 0
                                        && parcel.getPacked().isEmpty()))
                        && Integer.compareUnsigned(parcel.getSource(), Placement.SLOTS) < 0,
                "a parcel is not for this shard");
        return Sends.of(parcel);
    }
}
