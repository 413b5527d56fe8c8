package dev.tallowpay.gateway.http2;

import static io.netty.handler.codec.http2.Http2Error.COMPRESSION_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;

import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.AsciiString;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one connection's header blocks (RFC 7541). Every block must be decoded or skipped, in order, because any of
 * them may change the table. A field that comes from the table is not copied, so a small block cannot swell in memory.
 */
public final class HeaderDecoder {
    /** Takes some of a block's values, in places of its own choosing. */
    public interface Peek {
        int UNWANTED = -1;

        int placeOf(AsciiString name);

        void put(int place, AsciiString value);
    }

    /** What a {@link #peek} found. */
    public enum Peeked {
        /** The block need not be skipped. */
        LEAVES_TABLE,
        CHANGES_TABLE,
        /** The rest depends on a change that the block makes to the table. */
        IN_PART
    }

    private static final int INDEXED = 0x80;
    private static final int ADD_TO_TABLE = 0x40;
    private static final int RESIZE_TABLE = 0x20;
    private static final int HUFFMAN = 0x80;

    /** Three bytes of seven bits hold any length or index that a block can use. */
    private static final int MAX_INTEGER_SHIFT = 14;

    private static final byte[] NONE = {};

    private final HeaderTable table = new HeaderTable();
    private byte[] block = NONE;
    private int at;

    /** Hands on each name and value. They may be views of {@code fields}, which must not be changed afterwards. */
    public void decode(byte[] fields, BiConsumer<AsciiString, AsciiString> into) throws Http2Exception {
        read(fields, into);
    }

    /** Does no more than keep the table in step. */
    public void skip(byte[] fields) throws Http2Exception {
        read(fields, null);
    }

    /** Looks at a block without taking it, so it may be decoded or skipped afterwards. */
    public Peeked peek(byte[] fields, Peek into) throws Http2Exception {
        block = fields;
        at = 0;
        Peeked peeked = peekAtFields(into);
        block = NONE;
        return peeked;
    }

    private Peeked peekAtFields(Peek into) throws Http2Exception {
        int added = 0;
        while (at < block.length) {
            int kind = block[at];
            if ((kind & (INDEXED | ADD_TO_TABLE | RESIZE_TABLE)) == RESIZE_TABLE) {
                return Peeked.IN_PART;
            }
            boolean indexed = (kind & INDEXED) != 0;
            boolean adds = (kind & (INDEXED | ADD_TO_TABLE)) == ADD_TO_TABLE;
            int index = integer(indexed ? INDEXED - 1 : adds ? ADD_TO_TABLE - 1 : 0x0f);
            if (HeaderTable.isAmongNewest(index, added)) {
                return Peeked.IN_PART;
            }
            HeaderTable.Field known = index == 0 && !indexed ? null : table.getAfter(added, index);
            int place = into.placeOf(known == null ? text(true) : known.name());
            AsciiString value = indexed && known != null ? known.value() : text(place != Peek.UNWANTED);
            if (place != Peek.UNWANTED) {
                into.put(place, value);
            }
            added += adds ? 1 : 0;
        }
        return added == 0 ? Peeked.LEAVES_TABLE : Peeked.CHANGES_TABLE;
    }

    private void read(byte[] fields, @Nullable BiConsumer<AsciiString, AsciiString> into) throws Http2Exception {
        block = fields;
        at = 0;
        while (at < block.length && (block[at] & (INDEXED | ADD_TO_TABLE | RESIZE_TABLE)) == RESIZE_TABLE) {
            table.resize(integer(RESIZE_TABLE - 1));
        }
        while (at < block.length) {
            int kind = block[at];
            if ((kind & INDEXED) != 0) {
                HeaderTable.Field field = table.get(integer(INDEXED - 1));
                if (into != null) {
                    into.accept(field.name(), field.value());
                }
            } else if ((kind & (ADD_TO_TABLE | RESIZE_TABLE)) == RESIZE_TABLE) {
                throw connectionError(COMPRESSION_ERROR, "the table may be resized only at the start of a block");
            } else {
                literal((kind & ADD_TO_TABLE) != 0, into);
            }
        }
        block = NONE;
    }

    private void literal(boolean add, @Nullable BiConsumer<AsciiString, AsciiString> into) throws Http2Exception {
        boolean wanted = add || into != null;
        int nameIndex = integer(add ? ADD_TO_TABLE - 1 : 0x0f);
        AsciiString name = nameIndex == 0 ? text(wanted) : table.get(nameIndex).name();
        AsciiString value = text(wanted);
        if (add) {
            table.add(name, value);
        }
        if (into != null) {
            into.accept(name, value);
        }
    }

    private AsciiString text(boolean wanted) throws Http2Exception {
        int lengthAt = at;
        int length = integer(HUFFMAN - 1);
        int start = at;
        at += length;
        if (at > block.length) {
            throw cutShort();
        }
        if (!wanted) {
            return AsciiString.EMPTY_STRING;
        }
        return (block[lengthAt] & HUFFMAN) != 0
                ? Huffman.decode(block, start, at)
                : new AsciiString(block, start, length, false);
    }

    private int integer(int prefixMask) throws Http2Exception {
        int value = next() & prefixMask;
        if (value < prefixMask) {
            return value;
        }
        for (int shift = 0; shift <= MAX_INTEGER_SHIFT; shift += 7) {
            int part = next();
            value += (part & 0x7f) << shift;
            if (part >= 0) {
                return value;
            }
        }
        throw connectionError(COMPRESSION_ERROR, "a number in a header block is too large");
    }

    private byte next() throws Http2Exception {
        if (at == block.length) {
            throw cutShort();
        }
        return block[at++];
    }

    private static Http2Exception cutShort() {
        return connectionError(COMPRESSION_ERROR, "a header block ends in the middle of a field");
    }
}
