package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.Span;
import java.io.IOException;

/** Writes one block after another, in one format. */
interface BlockWriter {
    int BLOCK_BYTES = 16 << 10;

    /** The role is the number of a party's field. */
    void beginPart(Span id, int role, long firstSequence);

    void add(EntryNames entry) throws IOException;

    void addKey(Span settled);

    void endPart();

    boolean isFull();

    /** The block lies in it from {@link BlockFrame#BODY_AT}, until the next part begins. Its last part must have ended. */
    BlockBuffer finish();
}
