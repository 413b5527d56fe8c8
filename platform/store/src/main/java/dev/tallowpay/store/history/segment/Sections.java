package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.requests.Parties;
import java.io.IOException;

/**
 * Cuts what a segment has of one slot into blocks, as every replica must. It works on serialized messages, since parsing
 * them would take longer than applying them did.
 */
public final class Sections {
    private final BlockWriter blocks;
    private final EntryNames names = new EntryNames();
    private Span subjectOfPart = Span.EMPTY;
    private boolean isInPart;
    private int nextBlock;

    /** @param format that was in force when the log ended the segment */
    public Sections(long baseMs, int format) {
        blocks = format >= KnownCommands.NEWEST_FORMAT ? new PackedBlockWriter(baseMs) : new PlainBlockWriter(baseMs);
    }

    public void write(int slot, int firstBlock, SlotItems items, BlockVisitor visitor) throws IOException {
        nextBlock = firstBlock;
        items.giveInOrder((subject, sequence, message) -> add(slot, subject, sequence, message, visitor));
        if (items.size() > 0) {
            visitor.block(closeBlock(slot));
        }
    }

    private void add(int slot, Span subject, long sequence, Span message, BlockVisitor visitor) throws IOException {
        if (!subject.hasBytesOf(subjectOfPart)) {
            closePart();
        }
        if (blocks.isFull()) {
            visitor.block(closeBlock(slot));
        }
        if (!isInPart) {
            isInPart = true;
            subjectOfPart = subject;
            int role = Parties.roleOf(subject);
            blocks.beginPart(Parties.idOf(subject, role), role, sequence);
            visitor.owner(subject, role);
        }
        if (sequence != 0) {
            blocks.add(names.read(message.array(), message.offset(), message.offset() + message.length(), 0));
            visitor.entry(sequence, names);
        } else {
            visitor.key(SettledKey.parser().parseFrom(message.array(), message.offset(), message.length()));
            blocks.addKey(message);
        }
    }

    private void closePart() {
        if (isInPart) {
            blocks.endPart();
            isInPart = false;
        }
    }

    private Span closeBlock(int slot) {
        closePart();
        BlockBuffer block = blocks.finish();
        return BlockFrame.around(block.bytes, block.size, slot, nextBlock++);
    }
}
