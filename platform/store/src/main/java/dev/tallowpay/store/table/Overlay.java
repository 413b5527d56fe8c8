package dev.tallowpay.store.table;

import dev.tallowpay.store.table.WriteBuffer.Write;
import java.util.function.Consumer;

/**
 * Rows that are changed in place outside the {@link Table}, and are written only by a flush. Its scans see them. Its
 * look-ups do not, so their keeper must be asked first.
 */
public interface Overlay {
    /** Rows that are newer than any write of the same key since the flush before. */
    interface Layer {
        Layer EMPTY = (_, _) -> {};

        /** In no order. */
        void visit(int bucket, Consumer<Write> visitor);
    }

    /** Those that the table lacks, apart from what the flush under way makes of them. */
    Layer changed();

    /** Returns what the flush is to write. Until {@link #endFlush} that stays as it is, and any thread may visit it. */
    Layer beginFlush();

    void endFlush();
}
