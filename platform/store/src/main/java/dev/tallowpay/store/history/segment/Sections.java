package dev.tallowpay.store.history.segment;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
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

    public Sections(long baseMs) {
        this.baseMs = baseMs;
    }

    public void write(int slot, int firstBlock, SlotHistory history, BlockVisitor visitor) throws IOException {
        int number = firstBlock;
        SlotHistory.Item last = null;
        for (SlotHistory.Item item : history.sorted()) {
            if (last != null && last.compareOwners(item) != 0) {
                closePart();
            }
            last = item;
            if (block.size + part.size >= BLOCK_BYTES) {
                visitor.block(closeBlock(slot, number++));
            }
            if (part.size == 0) {
                beginPart(item, visitor);
            }
            Span message = item.message();
            if (item.sequence() != 0) {
                visitor.entry(item.sequence(), addEntry(message));
            } else {
                visitor.key(SettledKey.parser().parseFrom(message.array(), message.offset(), message.length()));
                part.field(OwnerHistory.KEYS_FIELD_NUMBER, message);
            }
        }
        closePart();
        if (block.size > 0) {
            visitor.block(closeBlock(slot, number));
        }
    }

    private void beginPart(SlotHistory.Item first, BlockVisitor visitor) throws IOException {
        int role = Parties.roleOf(first.subject());
        Span id = Parties.idOf(first.subject(), role);
        part.head(
                OwnerHistory.OWNER_FIELD_NUMBER,
                WireFormat.WIRETYPE_LENGTH_DELIMITED,
                Buffer.headBytes(id.length()) + id.length());
        int partyAt = part.size;
        part.field(role, id);
        visitor.owner(first.subject(), new Span(part.bytes, partyAt, part.size - partyAt));
        part.number(OwnerHistory.FIRST_SEQUENCE_FIELD_NUMBER, first.sequence());
    }

    /** Its time is counted from the block's, and a serial that follows from its key is left out. */
    private EntryNames addEntry(Span entry) throws IOException {
        int end = entry.offset() + entry.length();
        EntryNames names = EntryNames.read(new WireFields(entry.array(), entry.offset(), end), 0);
        WireFields fields = new WireFields(entry.array(), entry.offset(), end);
        int rest = entry.offset();
        while (fields.next() && fields.number <= Entry.TIME_MS_FIELD_NUMBER) {
            rest = fields.until;
        }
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
        part.head(OwnerHistory.ENTRIES_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED, length);
        part.number(Entry.KIND_FIELD_NUMBER, kind);
        part.number(Entry.TIME_MS_FIELD_NUMBER, time);
        part.copy(entry.array(), rest, serialFrom);
        part.copy(entry.array(), serialUntil, end);
        return names;
    }

    private void closePart() {
        if (part.size > 0) {
            block.number(Block.BASE_MS_FIELD_NUMBER, block.size == 0 ? baseMs : 0);
            block.field(Block.OWNERS_FIELD_NUMBER, part.drain());
        }
    }

    private BlockFrame closeBlock(int slot, int number) {
        closePart();
        return BlockFrame.of(slot, number, block.drain());
    }

    /** A message that is being written. Its fields' numbers are below 16. */
    private static final class Buffer {
        private static final int LONGEST_FIELD_HEAD = 11;

        byte[] bytes = new byte[2 * BLOCK_BYTES];
        int size;

        void copy(byte[] source, int from, int until) {
            makeRoom(until - from);
            System.arraycopy(source, from, bytes, size, until - from);
            size += until - from;
        }

        /** Leaves out a zero. */
        void number(int field, long value) {
            if (value != 0) {
                head(field, WireFormat.WIRETYPE_VARINT, value);
            }
        }

        static int numberBytes(long value) {
            return value == 0 ? 0 : headBytes(value);
        }

        static int headBytes(long varint) {
            return 1 + CodedOutputStream.computeUInt64SizeNoTag(varint);
        }

        void field(int field, Span contents) {
            head(field, WireFormat.WIRETYPE_LENGTH_DELIMITED, contents.length());
            copy(contents.array(), contents.offset(), contents.offset() + contents.length());
        }

        /** Empties it. The result is good until the next write. */
        Span drain() {
            Span contents = new Span(bytes, 0, size);
            size = 0;
            return contents;
        }

        void head(int field, int type, long varint) {
            makeRoom(LONGEST_FIELD_HEAD);
            bytes[size++] = (byte) ((field << 3) | type);
            long rest = varint;
            for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
                bytes[size++] = (byte) (rest | 0x80);
            }
            bytes[size++] = (byte) rest;
        }

        private void makeRoom(int more) {
            if (size + more > bytes.length) {
                bytes = Arrays.copyOf(bytes, 2 * (size + more));
            }
        }
    }
}
