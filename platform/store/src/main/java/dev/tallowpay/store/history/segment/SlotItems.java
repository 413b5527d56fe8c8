package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.Span;
import java.io.IOException;

/** What a segment has of one slot: its owners' entries and settled keys. */
public interface SlotItems {
    interface Taker {
        /** The items that follow are this owner's. The span stays good until the slot's last item has been given. */
        void owner(Span subject) throws IOException;

        /** The sequence of a settled key is 0. The message stays good as long. */
        void take(long sequence, byte[] bytes, int from, int until) throws IOException;
    }

    int size();

    /** By subject. Each owner's entries come before its keys, and both keep their order. */
    void giveInOrder(Taker taker) throws IOException;
}
