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

    /** @param format that was in force when the log ended the segment */
    public Sections(long baseMs, int format) {
        blocks = format >= KnownCommands.PACKED_BLOCKS_FORMAT
                ? new PackedBlockWriter(baseMs)
                : new PlainBlockWriter(baseMs);
    }

    public void write(int slot, int firstBlock, SlotItems items, BlockVisitor visitor) throws IOException {
        if (items.size() > 0) {
            Section section = new Section(slot, firstBlock, visitor);
            items.giveInOrder(section);
            section.closeBlock();
        }
    }

    private final class Section implements SlotItems.Taker {
        private final int slot;
        private final BlockVisitor visitor;
        private int nextBlock;
        private Span subject = Span.EMPTY;
        private boolean isInPart;

        Section(int slot, int firstBlock, BlockVisitor visitor) {
            this.slot = slot;
            this.visitor = visitor;
            nextBlock = firstBlock;
        }

        @Override
        public void owner(Span next) {
            closePart();
            subject = next;
        }

        @Override
        public void take(long sequence, byte[] bytes, int from, int until) throws IOException {
            if (blocks.isFull()) {
                closeBlock();
            }
            if (!isInPart) {
                beginPart(sequence);
            }
            if (sequence != 0) {
                blocks.add(names.read(bytes, from, until, 0));
                visitor.entry(sequence, names);
            } else {
                visitor.key(SettledKey.parser().parseFrom(bytes, from, until - from));
                blocks.addKey(new Span(bytes, from, until - from));
            }
        }

        private void beginPart(long firstSequence) throws IOException {
            isInPart = true;
            int role = Parties.roleOf(subject);
            blocks.beginPart(Parties.idOf(subject, role), role, firstSequence);
            visitor.owner(subject, role);
        }

        private void closePart() {
            if (isInPart) {
                blocks.endPart();
                isInPart = false;
            }
        }

        void closeBlock() throws IOException {
            closePart();
            BlockBuffer block = blocks.finish();
            visitor.block(BlockFrame.around(block.bytes, block.size, slot, nextBlock++));
        }
    }
}
