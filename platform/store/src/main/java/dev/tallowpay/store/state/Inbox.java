package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.Mark;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.Receipts;
import dev.tallowpay.store.api.Send;
import java.util.ArrayList;
import java.util.List;

/**
 * The receiving half of settlement. A parcel begins with the first send that its source has no receipt for, and a send
 * is made only if it is new here. So parcels may be repeated, overlap or come out of order. A send whose owner is not
 * open here is passed on through the outbox, in the same step, so it is always on exactly one way.
 */
final class Inbox {
    private final Holdings shard;
    private final RequestChecks checks;
    private final Mutations mutations;
    private final Links links;
    private final Outbox outbox;

    Inbox(Holdings shard, RequestChecks checks, Mutations mutations, Links links, Outbox outbox) {
        this.outbox = outbox;
        this.shard = shard;
        this.checks = checks;
        this.mutations = mutations;
        this.links = links;
    }

    Receipts deliver(Deliver deliver, long nowMillis) {
        List<List<Arrival>> opened =
                deliver.getParcelsList().stream().map(this::open).toList();
        Receipts.Builder receipts = Receipts.newBuilder();
        for (int i = 0; i < opened.size(); i++) {
            receipts.addReceipts(take(deliver.getParcels(i), opened.get(i), deliver.getEpoch(), nowMillis));
        }
        return receipts.build();
    }

    private Receipt.Builder take(Parcel parcel, List<Arrival> sends, long onwardEpoch, long nowMillis) {
        shard.hearOf(parcel.getSource());
        Link link = links.with(parcel.getSource());
        Lineage received = link.received();
        // A gap that a recollection vouches for is this shard's loss. It is reported, and later sends still settle.
        boolean vouched = parcel.hasRecollection();
        if (vouched) {
            links.compare(parcel.getSource(), parcel.getRecollection());
        }
        long epoch = parcel.getRecollection().getAcknowledged().getEpoch();
        mutations.prefetch(sends);
        long sequence = parcel.getFirstSequence() - 1;
        boolean misdirected = false;
        for (int i = 0; i < sends.size(); i++) {
            Arrival send = sends.get(i);
            sequence++;
            if (vouched ? !received.has(send.epoch(), sequence) : sequence == received.sequence() + 1) {
                int next = shard.shardOf(send.ownerKey());
                if (next == shard.number()) {
                    mutations.make(send);
                } else {
                    Send onward = Records.parse(Send.parser(), parcel.getSends(i));
                    outbox.add(next, onward.toBuilder().setEpoch(onwardEpoch).build(), nowMillis);
                    misdirected = true;
                }
                link.receive(send.epoch(), sequence, epoch);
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

    private List<Arrival> open(Parcel parcel) {
        InvalidRequest.unless(
                parcel.getDestination() == shard.number()
                        && Integer.compareUnsigned(parcel.getSource(), Placement.SLOTS) < 0,
                "a parcel is not for this shard");
        List<Arrival> sends = new ArrayList<>(parcel.getSendsCount());
        for (ByteString bytes : parcel.getSendsList()) {
            sends.add(Arrival.parse(bytes.toByteArray()));
            checks.checkDelivered(sends.getLast());
        }
        return sends;
    }
}
