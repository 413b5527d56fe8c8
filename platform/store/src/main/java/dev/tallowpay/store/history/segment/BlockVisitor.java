package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.SettledKey;
import java.io.IOException;

/** Is told what each block holds, and then of the block. */
public interface BlockVisitor {
    /** The entries and keys that follow are this owner's. Its role is the number of a party's field. */
    void owner(Span subject, int role) throws IOException;

    /** The entry is good until the next. */
    void entry(long sequence, EntryNames entry) throws IOException;

    void key(SettledKey settled);

    /** The {@linkplain BlockFrame frame} is good only during the call. */
    void block(Span frame) throws IOException;
}
