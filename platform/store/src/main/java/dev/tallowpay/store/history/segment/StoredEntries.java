package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.Span;
import org.jspecify.annotations.Nullable;

/** One owner's entries in a block, by their places. */
interface StoredEntries {
    int size();

    /** False for one that a copy has left out. */
    default boolean has(int place) {
        return true;
    }

    /** As a plain block has it. */
    Span plain(int place);

    /** Empty if it has none, or that of its key. */
    Span statedSerial(int place);

    /** A serialized {@code Text} that is good until the next call; null without a key. */
    @Nullable
    Span keyText(int place);
}
