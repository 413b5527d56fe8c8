package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.Receipts;
import dev.tallowpay.store.api.Send;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The receiving half of settlement. A send is made only if it is the very next of its stream, so
 * parcels may be repeated, overlap or come out of order.
 */
final class Inbox {
    private final ShardId shard;
    private final RequestChecks checks;
    private final Mutations mutations;
    private final long[] deliveredThrough;

    Inbox(ShardId shard, RequestChecks checks, Mutations mutations, List<Long> stored) {
        this.shard = shard;
        this.checks = checks;
        this.mutations = mutations;
        this.deliveredThrough = new long[shard.shards()];
        for (int source = 0; source < stored.size(); source++) {
            deliveredThrough[source] = stored.get(source);
        }
    }

    /** By source shard. */
    List<Long> deliveredThrough() {
        return Arrays.stream(deliveredThrough).boxed().toList();
    }

    Receipts deliver(Deliver deliver) {
        List<List<Send>> opened =
                deliver.getParcelsList().stream().map(this::open).toList();
        Receipts.Builder receipts = Receipts.newBuilder();
        for (int i = 0; i < opened.size(); i++) {
            Parcel parcel = deliver.getParcels(i);
            int source = parcel.getSource();
            long sequence = parcel.getFirstSequence();
            for (Send send : opened.get(i)) {
                if (sequence == deliveredThrough[source] + 1) {
                    mutations.make(send);
                    deliveredThrough[source] = sequence;
                }
                sequence++;
            }
            receipts.addReceipts(Receipt.newBuilder()
                    .setSource(source)
                    .setDestination(shard.number())
                    .setThroughSequence(deliveredThrough[source]));
        }
        return receipts.build();
    }

    private List<Send> open(Parcel parcel) {
        InvalidRequest.unless(
                parcel.getDestination() == shard.number()
                        && Integer.compareUnsigned(parcel.getSource(), shard.shards()) < 0,
                "a parcel is not for this shard");
        List<Send> sends = new ArrayList<>(parcel.getSendsCount());
        for (ByteString bytes : parcel.getSendsList()) {
            try {
                sends.add(Send.parseFrom(bytes));
            } catch (InvalidProtocolBufferException e) {
                throw new InvalidRequest("a send is malformed");
            }
            checks.checkDelivered(sends.getLast());
        }
        return sends;
    }
}
