package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Block;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.history.files.FinishedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A block as it is stored: its slot, its number and the frame's length, the block, and a CRC-32C of all that. */
public record BlockFrame(byte[] bytes) {
    private static final int NUMBER_AT = Short.BYTES;
    private static final int LENGTH_AT = NUMBER_AT + Integer.BYTES;
    static final int BODY_AT = LENGTH_AT + Integer.BYTES;
    private static final int OVERHEAD = BODY_AT + Integer.BYTES;

    /** Of a block that lies from {@link #BODY_AT} to that end. The array must have room for the checksum. */
    static Span around(byte[] bytes, int end, int slot, int number) {
        int length = end + Integer.BYTES;
        ByteBuffer.wrap(bytes)
                .putShort((short) slot)
                .putInt(number)
                .putInt(length)
                .putInt(end, checksumOf(bytes, 0, length));
        return new Span(bytes, 0, length);
    }

    public static int checksumIn(Span frame) {
        return ByteBuffer.wrap(frame.array()).getInt(frame.offset() + frame.length() - Integer.BYTES);
    }

    /** Null unless a whole frame begins there. */
    public static @Nullable BlockFrame at(byte[] bytes, int offset) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        int left = bytes.length - offset;
        int length = offset < 0 || left < OVERHEAD ? 0 : buffer.getInt(offset + LENGTH_AT);
        boolean whole = length >= OVERHEAD
                && length <= left
                && buffer.getInt(offset + length - Integer.BYTES) == checksumOf(bytes, offset, length);
        if (!whole) {
            return null;
        }
        return new BlockFrame(length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length));
    }

    /** The same of a file. */
    static @Nullable BlockFrame at(FinishedFile file, int offset) throws IOException {
        long left = file.channel().size() - offset;
        int length = left < OVERHEAD
                ? 0
                : ByteBuffer.wrap(file.read(offset, BODY_AT)).getInt(LENGTH_AT);
        return length < OVERHEAD || length > left ? null : at(file.read(offset, length), 0);
    }

    public int slot() {
        return ByteBuffer.wrap(bytes).getShort(0);
    }

    public int number() {
        return ByteBuffer.wrap(bytes).getInt(NUMBER_AT);
    }

    public int checksum() {
        return checksumIn(Span.of(bytes));
    }

    /** Its entries are as they are stored: dated from its base, and without the serials that follow from their keys. */
    public Block parse() throws IOException {
        return Block.parser().parseFrom(bytes, BODY_AT, bytes.length - OVERHEAD);
    }

    /** What the block has of one owner, as it was before it was stored. */
    public OwnerPart partOf(Party owner) {
        byte[] wanted = owner.toByteArray();
        long baseMs = 0;
        for (WireFields block = body(); block.next(); ) {
            if (block.number == Block.BASE_MS_FIELD_NUMBER) {
                baseMs = block.varint;
                continue;
            }
            WireFields first = block.inner();
            if (first.next() && Arrays.equals(bytes, first.from, first.until, wanted, 0, wanted.length)) {
                return new OwnerPart(block.inner(), baseMs);
            }
        }
        return OwnerPart.NONE;
    }

    /** When its segment began. */
    public long baseMs() {
        WireFields block = body();
        return block.next() && block.number == Block.BASE_MS_FIELD_NUMBER ? block.varint : 0;
    }

    public record MerchantsPart(Span id, OwnerPart part) {}

    /** In the block's order. */
    public List<MerchantsPart> merchants() {
        List<MerchantsPart> merchants = new ArrayList<>();
        long baseMs = baseMs();
        for (WireFields block = body(); block.next(); ) {
            WireFields first = block.inner();
            if (block.number == Block.OWNERS_FIELD_NUMBER && first.next()) {
                WireFields role = first.inner();
                if (role.next() && role.number == Party.MERCHANT_FIELD_NUMBER) {
                    merchants.add(new MerchantsPart(
                            new Span(bytes, role.from, role.until - role.from), new OwnerPart(block.inner(), baseMs)));
                }
            }
        }
        return merchants;
    }

    public void visit(BlockVisitor visitor) throws IOException {
        EntryNames names = new EntryNames();
        long baseMs = 0;
        for (WireFields block = body(); block.next(); ) {
            baseMs = block.number == Block.BASE_MS_FIELD_NUMBER ? block.varint : baseMs;
            long sequence = 0;
            for (WireFields part = block.inner(); part.next(); ) {
                switch (part.number) {
                    case OwnerHistory.OWNER_FIELD_NUMBER -> {
                        Party owner = part.parse(Party.parser());
                        visitor.owner(
                                Span.of(Names.subject(owner)),
                                owner.getRoleCase().getNumber());
                    }
                    case OwnerHistory.FIRST_SEQUENCE_FIELD_NUMBER -> sequence = part.varint;
                    case OwnerHistory.ENTRIES_FIELD_NUMBER ->
                        visitor.entry(sequence++, names.read(bytes, part.from, part.until, baseMs));
                    default -> visitor.key(part.parse(SettledKey.parser()));
                }
            }
        }
        visitor.block(Span.of(bytes));
    }

    private WireFields body() {
        return new WireFields(bytes, BODY_AT, bytes.length - Integer.BYTES);
    }

    private static int checksumOf(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
