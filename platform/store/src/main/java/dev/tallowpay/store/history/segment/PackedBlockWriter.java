package dev.tallowpay.store.history.segment;

import static dev.tallowpay.rpc.wire.Puts.INT;

import dev.tallowpay.rpc.wire.Span;
import java.io.IOException;

/** Writes {@linkplain PackedBlock packed blocks}. One is full by what it holds when it is unpacked, which so stays bounded. */
final class PackedBlockWriter implements BlockWriter {
    private final long baseMs;
    private final BlockBuffer block = new BlockBuffer(2 * BLOCK_BYTES);
    private final WordTable words = new WordTable();
    private final EntryPacker entries;
    private int unpackedBytes;
    private int part;

    PackedBlockWriter(long baseMs) {
        this.baseMs = baseMs;
        entries = new EntryPacker(baseMs, words, block);
    }

    @Override
    public void beginPart(Span id, int role, long firstSequence) {
        if (unpackedBytes == 0) {
            block.size = BlockFrame.BODY_AT;
            block.put(PackedBlock.MARK);
            block.varint(baseMs);
        }
        unpackedBytes += 1 + id.length();
        block.makeRoom(id.length());
        words.pack(id.array(), id.offset(), id.length(), role, block);
        block.varint(firstSequence);
        part = block.begin();
    }

    @Override
    public void add(EntryNames entry) throws IOException {
        unpackedBytes += 1 + entry.fields.end - entry.fields.afterTime;
        entries.pack(entry);
    }

    @Override
    public void addKey(Span settled) {
        unpackedBytes += 1 + settled.length();
        block.makeRoom(settled.length());
        block.put(Heads.SETTLED_KEY);
        block.copyCounted(settled.array(), settled.offset(), settled.offset() + settled.length());
    }

    @Override
    public void endPart() {
        block.end(part);
    }

    @Override
    public boolean isFull() {
        return unpackedBytes >= BLOCK_BYTES;
    }

    @Override
    public BlockBuffer finish() {
        int wordsAt = block.size;
        words.finish(block);
        INT.set(block.bytes, block.size, wordsAt);
        block.size += Integer.BYTES;
        unpackedBytes = 0;
        return block;
    }
}
