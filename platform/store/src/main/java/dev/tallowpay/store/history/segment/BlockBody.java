package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.Span;

/** Steps through the parts of a block, in one format. */
interface BlockBody {
    /** When its segment began. */
    long baseMs();

    /** False after the last. */
    boolean nextPart();

    /** The number of its owner's field in a party. */
    int role();

    /** Of its owner, until the next part. */
    Span id();

    OwnerPart part();
}
