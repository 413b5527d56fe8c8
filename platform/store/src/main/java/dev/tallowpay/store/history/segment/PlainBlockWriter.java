package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Block;
import dev.tallowpay.store.api.v4.OwnerHistory;
import java.io.IOException;

/** Writes each block as a {@link Block}, as formats 4 to 8 do. */
final class PlainBlockWriter implements BlockWriter {
    private final long baseMs;
    private final BlockBuffer block = new BlockBuffer(2 * BLOCK_BYTES);
    private final BlockBuffer part = new BlockBuffer(2 * BLOCK_BYTES);
    private boolean isOpen;

    PlainBlockWriter(long baseMs) {
        this.baseMs = baseMs;
    }

    @Override
    public void beginPart(Span id, int role, long firstSequence) {
        part.makeRoom(id.length());
        int owner = part.begin(OwnerHistory.OWNER_FIELD_NUMBER);
        part.field(role, id.array(), id.offset(), id.offset() + id.length());
        part.end(owner);
        part.number(OwnerHistory.FIRST_SEQUENCE_FIELD_NUMBER, firstSequence);
    }

    @Override
    public void add(EntryNames entry) throws IOException {
        int begun = part.begin(OwnerHistory.ENTRIES_FIELD_NUMBER);
        entry.writePlain(baseMs, part);
        part.end(begun);
    }

    @Override
    public void addKey(Span settled) {
        part.field(
                OwnerHistory.KEYS_FIELD_NUMBER, settled.array(), settled.offset(), settled.offset() + settled.length());
    }

    @Override
    public void endPart() {
        if (!isOpen) {
            isOpen = true;
            block.size = BlockFrame.BODY_AT;
            block.number(Block.BASE_MS_FIELD_NUMBER, baseMs);
        }
        block.field(Block.OWNERS_FIELD_NUMBER, part.bytes, 0, part.size);
        part.size = 0;
    }

    @Override
    public boolean isFull() {
        return (isOpen ? block.size - BlockFrame.BODY_AT : 0) + part.size >= BLOCK_BYTES;
    }

    @Override
    public BlockBuffer finish() {
        isOpen = false;
        return block;
    }
}
