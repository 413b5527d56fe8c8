package dev.tallowpay.store.backup;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.requests.FlatNotice;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.RequestChecks;
import dev.tallowpay.store.requests.Sends;
import dev.tallowpay.store.settlement.Links;
import dev.tallowpay.store.table.StorageKeys;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Slots that a group has lost with its history.
 *
 * @param known gives them to that group
 * @param resumedAfter for each group that it settles with, the last of its sends that the loser had or wrote off when it accepted the loss. It takes
 *     the later ones again, so a copy that has one of those would be credited twice
 */
public record LostSlots(int group, Slots slots, Placement known, Map<Integer, Long> resumedAfter) {
    /** Of the sends that a state from its lost history has received. */
    boolean takesAgainSomeOf(Links links) {
        return resumedAfter.keySet().stream()
                .anyMatch(source ->
                        takesAgain(source, links.with(source).received().sequence()));
    }

    /** The slots for which an entry of its lost log has such sends. */
    Slots sentAgainTo(Batch entry) {
        IntStream.Builder owners = IntStream.builder();
        for (ByteString command : entry.getCommandsList()) {
            try {
                RequestChecks.parse(command.toByteArray())
                        .getCommand()
                        .getDeliver()
                        .getParcelsList()
                        .forEach(parcel -> addOwners(parcel, owners));
            } catch (InvalidRequest e) {
                // Applying turns it down for the same reason.
            }
        }
        return Slots.of(owners.build());
    }

    private void addOwners(Parcel parcel, IntStream.Builder owners) {
        long sequence = parcel.getFirstSequence();
        for (FlatNotice send : Sends.of(parcel).notices()) {
            if (takesAgain(parcel.getSource(), sequence++) && !send.isProbe()) {
                owners.add(StorageKeys.slot(send.owner()));
            }
        }
    }

    private boolean takesAgain(int source, long sequence) {
        return sequence > resumedAfter.getOrDefault(source, Long.MAX_VALUE);
    }
}
