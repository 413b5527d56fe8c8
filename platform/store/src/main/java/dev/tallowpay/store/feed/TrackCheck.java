package dev.tallowpay.store.feed;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Strand;
import dev.tallowpay.store.api.v4.FeedTrack;
import dev.tallowpay.store.api.v4.FeedWitness;
import dev.tallowpay.store.api.v4.GroupRecordOrBuilder;
import dev.tallowpay.store.api.v4.LogStamp;
import dev.tallowpay.store.api.v4.LossRecord;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.commands.Parts;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.table.StorageKeys;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.LongFunction;

/**
 * Whether this group still has the history that a reader has read. A loss takes the end of a log. So any point that it still has,
 * after the last slot came, shows that the track's slots have all their earlier events, and will get no more of those times.
 */
record TrackCheck(Parts parts, GroupRecordOrBuilder group, LongFunction<OptionalInt> checksumOfEntry) {
    /** A track that has no such stamp needs none. */
    boolean isInTheLog(LogStamp stamp) {
        return stamp.getIndex() == 0
                || (stamp.getIndex() > 0
                        && checksumOfEntry.apply(stamp.getIndex()).equals(OptionalInt.of(stamp.getChecksum())));
    }

    /** For a track whose last reading is lost: the time of such a point. Empty if none covers all that was given out. */
    OptionalLong keptUntilMs(FeedTrack track, boolean doubtsWitness) {
        if (!isInTheLog(track.getArrived())) {
            return OptionalLong.empty();
        }
        long arrivedMs = track.getArrived().getTimeMs();
        long deliveredMs =
                isInTheLog(track.getDelivered()) ? track.getDelivered().getTimeMs() : 0;
        long postedMs = track.getWitness().getPostedMs();
        if (!track.hasWitness() || postedMs < arrivedMs || postedMs <= deliveredMs) {
            return OptionalLong.of(Math.max(arrivedMs, deliveredMs));
        }
        return !doubtsWitness && isLastOfAllAndInTheLog(track)
                ? OptionalLong.of(track.getWitness().getPostedMs())
                : OptionalLong.empty();
    }

    /** Whether a slot that is here has had a loss which no stamp of the track could show, and which may have taken the reader's events. */
    boolean hasMissedALoss(Strand strand, long sinceMs) {
        return strand.checkedMs() < parts.losses.latestMs()
                && strand.slots().stream().anyMatch(slot -> {
                    LossRecord loss = parts.losses.of(slot);
                    return parts.holdings.placement().shardOfSlot(slot) == parts.holdings.number()
                            && (isUnchecked(loss, strand, strand.doubtedMs())
                                    || (loss.getReplacedMs() > strand.checkedMs()
                                            && strand.reaches(slot, Math.max(sinceMs, loss.getKeptUntilMs()))));
                });
    }

    private static boolean isUnchecked(LossRecord loss, Strand strand, long untilMs) {
        return loss.getAcceptedMs() > strand.checkedMs() && loss.getAcceptedMs() <= untilMs;
    }

    /** For a track that has passed. */
    FeedTrack.Builder stamped(FeedTrack track) {
        LogStamp now = withChecksum(
                LogStamp.newBuilder().setIndex(group.getAppliedIndex()).setTimeMs(group.getTimeMs()));
        FeedTrack.Builder stamped = track.toBuilder().setSeen(now);
        long arrivals = parts.holdings.arrivals();
        if (arrivals != track.getArrivals()) {
            stamped.setArrivals(arrivals).setArrived(now);
        }
        return isInTheLog(track.getSeen()) || isInTheLog(track.getDelivered()) ? stamped : stamped.setDelivered(now);
    }

    /** The earliest entry that is known to follow all events which were posted in these slots here. */
    LogStamp lastPosting(BitSet slots) {
        return withChecksum(parts.losses.postings.among(slots));
    }

    private LogStamp withChecksum(LogStamp.Builder entry) {
        return entry.setChecksum(checksumOfEntry.apply(entry.getIndex()).orElse(0))
                .build();
    }

    /** Notes a page's latest event in a track that is {@link #stamped}. */
    static void noteGivenOut(FeedWitness event, LogStamp lastPosting, FeedTrack.Builder track) {
        if (event.getPostedMs() >= track.getDelivered().getTimeMs()) {
            track.setDelivered(lastPosting);
        }
        FeedWitness earlier = track.getWitness();
        if (!track.hasWitness() || event.getPostedMs() > earlier.getPostedMs()) {
            track.setWitness(event);
        } else if (event.getPostedMs() == earlier.getPostedMs()) {
            boolean tied =
                    event.getTied() || earlier.getTied() || !event.getMerchant().equals(earlier.getMerchant());
            track.setWitness((event.getSequence() > earlier.getSequence() ? event : earlier)
                    .toBuilder().setTied(tied));
        }
    }

    /** A witness that has left, or may have been brought here again, says nothing of this log. */
    private boolean isLastOfAllAndInTheLog(FeedTrack track) {
        FeedWitness witness = track.getWitness();
        Party merchant = Names.merchant(witness.getMerchant());
        byte[] owner = Parties.keyOf(merchant);
        if (witness.getTied() || !parts.holdings.mayHold(owner) || parts.holdings.arrivals() != track.getArrivals()) {
            return false;
        }
        // What survived the loss is earlier than its acceptance, so the same event would be one that was posted again.
        LossRecord loss = parts.losses.of(StorageKeys.slot(owner));
        if (Strand.parse(track.getStrandsList()).stream()
                .anyMatch(strand -> isUnchecked(loss, strand, witness.getPostedMs()))) {
            return false;
        }
        parts.past.requireSearchable(owner);
        return witness.getSequence() > 0
                && witness.getSequence() <= parts.accounts.get(owner, 0).sequence()
                && parts.past.hasEntry(merchant, witness.getSequence(), witness.getDigest());
    }
}
