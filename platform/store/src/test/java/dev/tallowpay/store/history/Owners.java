package dev.tallowpay.store.history;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.history.segment.SlotItems;
import dev.tallowpay.store.state.Build;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** A slot's items as messages. */
public final class Owners {
    private Owners() {}

    public static List<OwnerHistory> of(SlotItems slot) {
        List<OwnerHistory.Builder> owners = new ArrayList<>();
        try {
            slot.giveInOrder(new SlotItems.Taker() {
                @Override
                public void owner(Span subject) {
                    owners.add(OwnerHistory.newBuilder().setOwner(Build.party(subject.text())));
                }

                @Override
                public void take(long sequence, byte[] bytes, int from, int until) throws IOException {
                    OwnerHistory.Builder owner = owners.getLast();
                    if (sequence == 0) {
                        owner.addKeysBuilder().mergeFrom(bytes, from, until - from);
                    } else {
                        owner.setFirstSequence(sequence - owner.getEntriesCount());
                        owner.addEntriesBuilder().mergeFrom(bytes, from, until - from);
                    }
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return owners.stream().map(OwnerHistory.Builder::build).toList();
    }
}
