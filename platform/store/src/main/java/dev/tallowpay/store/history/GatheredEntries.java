package dev.tallowpay.store.history;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.history.segment.OwnerPart;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What the blocks that a search has read so far have of a range. */
final class GatheredEntries {
    private final EntryRange range;
    private final @Nullable OwnerPart[] parts;
    private int bytes;

    GatheredEntries(EntryRange range) {
        this.range = range;
        parts = new OwnerPart[range.count()];
    }

    void add(OwnerPart part) {
        long end = Math.min(range.last() + 1, part.endSequence());
        for (long sequence = Math.max(range.first(), part.firstSequence()); sequence < end; sequence++) {
            if (!has(sequence)) {
                parts[placeOf(sequence)] = part;
                bytes += part.bytesOf(sequence);
            }
        }
    }

    boolean has(long sequence) {
        return parts[placeOf(sequence)] != null;
    }

    boolean isFull() {
        return bytes >= EntryRange.READ_BYTES;
    }

    /** A serialized {@link OwnerHistory} with only the entries, in the order of reading. */
    byte[] write() throws IOException {
        FieldWriter entries = new FieldWriter();
        for (int i = 0; i < range.count(); i++) {
            long sequence = range.sequenceAt(i);
            OwnerPart part = parts[placeOf(sequence)];
            if (part != null) {
                part.write(sequence, entries.begin(OwnerHistory.ENTRIES_FIELD_NUMBER))
                        .end();
            } else if (i > 0 && isFull()) {
                break;
            } else {
                throw new IOException("sealed history lacks entry " + sequence + " of an owner");
            }
        }
        return entries.finish();
    }

    private int placeOf(long sequence) {
        return (int) (sequence - range.first());
    }
}
