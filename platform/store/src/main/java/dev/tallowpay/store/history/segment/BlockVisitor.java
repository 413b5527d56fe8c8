package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.SettledKey;
import java.io.IOException;

/** Is told what each block holds, and then of the block. */
public interface BlockVisitor {
    /** The entries and keys that follow are this owner's. The serialized party is good until the next one. */
    void owner(Span subject, Span party) throws IOException;

    void entry(long sequence, EntryNames entry) throws IOException;

    void key(SettledKey settled);

    void block(BlockFrame frame) throws IOException;
}
