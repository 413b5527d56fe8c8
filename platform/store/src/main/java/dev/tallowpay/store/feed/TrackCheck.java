package dev.tallowpay.store.feed;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.FeedTrack;
import dev.tallowpay.store.api.v4.FeedWitness;
import dev.tallowpay.store.api.v4.GroupRecordOrBuilder;
import dev.tallowpay.store.api.v4.LogStamp;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.commands.Parts;
import dev.tallowpay.store.requests.Parties;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.function.LongFunction;

/** Whether this group still has the history that a reader has read. A loss takes the end of a log, so the latest event stands for all. */
record TrackCheck(Parts parts, GroupRecordOrBuilder group, LongFunction<OptionalInt> checksumOfEntry) {
    LogStamp stamp() {
        long index = group.getAppliedIndex();
        return LogStamp.newBuilder()
                .setIndex(index)
                .setChecksum(checksumOfEntry.apply(index).orElse(0))
                .build();
    }

    /** A track that has no stamp has read nothing here. */
    boolean isInTheLog(LogStamp stamp) {
        return stamp.getIndex() == 0
                || (stamp.getIndex() > 0
                        && checksumOfEntry.apply(stamp.getIndex()).equals(OptionalInt.of(stamp.getChecksum())));
    }

    /** For any thread. */
    FeedWitness placed(FeedWitness witness) {
        return witness.toBuilder()
                .setArrivedBefore(parts.holdings.arrivedBefore(Names.slotOf(Names.merchant(witness.getMerchant()))))
                .build();
    }

    /** If a loss has undone a slot's move, this group's events say nothing of the time at which that slot goes on. */
    boolean holdsAll(BitSet slots) {
        Placement placement = parts.holdings.placement();
        return slots.stream().allMatch(slot -> placement.shardOfSlot(slot) == parts.holdings.number());
    }

    /** A witness that has left, or has been brought here again, says nothing of what was lost here. */
    boolean hasAllThatWasDelivered(FeedTrack track) {
        if (isInTheLog(track.getDelivered())) {
            return true;
        }
        FeedWitness witness = track.getWitness();
        Party merchant = Names.merchant(witness.getMerchant());
        byte[] owner = Parties.keyOf(merchant);
        if (!parts.holdings.mayHold(owner) || !placed(witness).equals(witness)) {
            return false;
        }
        parts.past.requireSearchable(owner);
        return witness.getSequence() > 0
                && witness.getSequence() <= parts.accounts.get(owner, 0).sequence()
                && parts.past.hasEntry(merchant, witness.getSequence(), witness.getDigest());
    }
}
