package dev.tallowpay.store.history.segment;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedOutputStream;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Block;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.requests.Parties;
import java.io.IOException;
import java.util.Arrays;

/**
 * Cuts what a segment has of one slot into blocks, as every replica must. It works on serialized messages, since parsing
 * them would take longer than applying them did.
 */
public final class Sections {
    private static final int BLOCK_BYTES = 16 << 10;

    private final long baseMs;
    private final Buffer block = new Buffer();
    private final Buffer part = new Buffer();
    private final EntryNames names = new EntryNames();
    private Span subjectOfPart = Span.EMPTY;
    private int nextBlock;

    public Sections(long baseMs) {
        this.baseMs = baseMs;
    }

    public void write(int slot, int firstBlock, SlotItems items, BlockVisitor visitor) throws IOException {
        nextBlock = firstBlock;
        block.size = BlockFrame.BODY_AT;
        items.giveInOrder((subject, sequence, message) -> add(slot, subject, sequence, message, visitor));
        if (items.size() > 0) {
            visitor.block(closeBlock(slot));
        }
    }

    private void add(int slot, Span subject, long sequence, Span message, BlockVisitor visitor) throws IOException {
        if (part.size > 0 && !subject.hasBytesOf(subjectOfPart)) {
            closePart();
        }
        if (block.size - BlockFrame.BODY_AT + part.size >= BLOCK_BYTES) {
            visitor.block(closeBlock(slot));
        }
        if (part.size == 0) {
            beginPart(subject, sequence, visitor);
        }
        if (sequence != 0) {
            addEntry(message.array(), message.offset(), message.offset() + message.length());
            visitor.entry(sequence, names);
        } else {
            visitor.key(SettledKey.parser().parseFrom(message.array(), message.offset(), message.length()));
            part.field(OwnerHistory.KEYS_FIELD_NUMBER, message.array(), message.offset(), message.length());
        }
    }

    private void beginPart(Span subject, long firstSequence, BlockVisitor visitor) throws IOException {
        subjectOfPart = subject;
        int role = Parties.roleOf(subject);
        Span id = Parties.idOf(subject, role);
        part.makeRoom(id.length());
        part.head(
                OwnerHistory.OWNER_FIELD_NUMBER,
                WIRETYPE_LENGTH_DELIMITED,
                Buffer.headBytes(id.length()) + id.length());
        part.head(role, WIRETYPE_LENGTH_DELIMITED, id.length());
        part.copy(id.array(), id.offset(), id.offset() + id.length());
        part.number(OwnerHistory.FIRST_SEQUENCE_FIELD_NUMBER, firstSequence);
        visitor.owner(subject, role);
    }

    /** Its time is counted from the block's, and a serial that follows from its key is left out. */
    private void addEntry(byte[] bytes, int from, int end) throws IOException {
        names.read(bytes, from, end, 0);
        int rest = names.afterTime();
        int serialFrom = end;
        int serialUntil = end;
        Span serial = names.storedSerial();
        if (serial.length() > 0 && names.hasSerialOfItsKey()) {
            serialFrom = serial.offset() - Buffer.headBytes(serial.length());
            serialUntil = serial.offset() + serial.length();
        }
        int kind = names.kind().getNumber();
        long time = CodedOutputStream.encodeZigZag64(names.timeMs() - baseMs);
        int length = Buffer.numberBytes(kind) + Buffer.numberBytes(time) + (serialFrom - rest) + (end - serialUntil);
        part.makeRoom(length);
        part.head(OwnerHistory.ENTRIES_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED, length);
        part.number(Entry.KIND_FIELD_NUMBER, kind);
        part.number(Entry.TIME_MS_FIELD_NUMBER, time);
        part.copy(bytes, rest, serialFrom);
        if (serialUntil < end) {
            part.copy(bytes, serialUntil, end);
        }
    }

    private void closePart() {
        if (part.size > 0) {
            if (block.size == BlockFrame.BODY_AT) {
                block.number(Block.BASE_MS_FIELD_NUMBER, baseMs);
            }
            block.field(Block.OWNERS_FIELD_NUMBER, part.bytes, 0, part.size);
            part.size = 0;
        }
    }

    private Span closeBlock(int slot) {
        closePart();
        Span frame = BlockFrame.around(block.bytes, block.size, slot, nextBlock++);
        block.size = BlockFrame.BODY_AT;
        return frame;
    }

    /** A message that is being written. Its fields' numbers are below 16. */
    private static final class Buffer {
        /** For the heads of three fields, or for one and a frame's checksum. */
        private static final int SPARE_BYTES = 3 * 11;

        byte[] bytes = new byte[2 * BLOCK_BYTES];
        int size;

        /** Only {@link #field} makes room itself. */
        void makeRoom(int more) {
            if (size + more + SPARE_BYTES > bytes.length) {
                bytes = Arrays.copyOf(bytes, 2 * (size + more));
            }
        }

        void field(int field, byte[] contents, int from, int length) {
            makeRoom(length);
            head(field, WIRETYPE_LENGTH_DELIMITED, length);
            copy(contents, from, from + length);
        }

        void copy(byte[] source, int from, int until) {
            System.arraycopy(source, from, bytes, size, until - from);
            size += until - from;
        }

        /** Leaves out a zero. */
        void number(int field, long value) {
            if (value != 0) {
                head(field, WIRETYPE_VARINT, value);
            }
        }

        static int numberBytes(long value) {
            return value == 0 ? 0 : headBytes(value);
        }

        static int headBytes(long varint) {
            return 1 + CodedOutputStream.computeUInt64SizeNoTag(varint);
        }

        void head(int field, int type, long varint) {
            byte[] out = bytes;
            int at = size;
            out[at++] = (byte) ((field << 3) | type);
            long rest = varint;
            for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
                out[at++] = (byte) (rest | 0x80);
            }
            out[at] = (byte) rest;
            size = at + 1;
        }
    }
}
