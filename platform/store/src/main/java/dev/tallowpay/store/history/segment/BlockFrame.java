package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Block;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.history.files.FinishedFile;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.table.Records;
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

    /** Its entries are as a plain block has them: dated from its base, and without the serials that follow from their keys. */
    public Block parse() throws IOException {
        BlockBody body = body();
        FieldWriter block = new FieldWriter().integer(Block.BASE_MS_FIELD_NUMBER, body.baseMs());
        while (body.nextPart()) {
            block.begin(Block.OWNERS_FIELD_NUMBER)
                    .begin(OwnerHistory.OWNER_FIELD_NUMBER)
                    .presentSpan(body.role(), body.id())
                    .end();
            OwnerPart part = body.part();
            block.integer(OwnerHistory.FIRST_SEQUENCE_FIELD_NUMBER, part.firstSequence());
            for (long sequence = part.firstSequence(); sequence < part.endSequence(); sequence++) {
                block.presentSpan(OwnerHistory.ENTRIES_FIELD_NUMBER, part.plain(sequence));
            }
            part.keys().forEach(settled -> block.presentSpan(OwnerHistory.KEYS_FIELD_NUMBER, settled));
            block.end();
        }
        return Block.parseFrom(block.finish());
    }

    /** What the block has of one owner, as it was before it was stored. */
    public OwnerPart partOf(Party owner) {
        int role = owner.getRoleCase().getNumber();
        Span id = FieldReader.spanOf(Span.of(owner.toByteArray()), role);
        for (BlockBody body = body(); body.nextPart(); ) {
            if (body.role() == role && body.id().hasBytesOf(id)) {
                return body.part();
            }
        }
        return OwnerPart.NONE;
    }

    /** When its segment began. */
    public long baseMs() {
        return body().baseMs();
    }

    public record MerchantsPart(Span id, OwnerPart part) {}

    /** In the block's order, in which no merchant follows a shopper. */
    public List<MerchantsPart> merchants() {
        List<MerchantsPart> merchants = new ArrayList<>();
        for (BlockBody body = body(); body.nextPart() && body.role() != Party.SHOPPER_FIELD_NUMBER; ) {
            if (body.role() == Party.MERCHANT_FIELD_NUMBER) {
                merchants.add(new MerchantsPart(Span.of(body.id().toByteArray()), body.part()));
            }
        }
        return merchants;
    }

    public void visit(BlockVisitor visitor) throws IOException {
        EntryNames names = new EntryNames();
        FieldWriter party = new FieldWriter();
        for (BlockBody body = body(); body.nextPart(); ) {
            visitor.owner(
                    Parties.subjectOf(party.presentSpan(body.role(), body.id()).lend()), body.role());
            OwnerPart part = body.part();
            for (long sequence = part.firstSequence(); sequence < part.endSequence(); sequence++) {
                Span entry = part.plain(sequence);
                visitor.entry(
                        sequence,
                        names.read(entry.array(), entry.offset(), entry.offset() + entry.length(), body.baseMs()));
            }
            part.keys().forEach(settled -> visitor.key(Records.parse(SettledKey.parser(), settled)));
        }
        visitor.block(Span.of(bytes));
    }

    private BlockBody body() {
        int end = bytes.length - Integer.BYTES;
        return end > BODY_AT && bytes[BODY_AT] == PackedBlock.MARK
                ? new PackedBlock(bytes, BODY_AT, end)
                : new PlainBlock(bytes, BODY_AT, end);
    }

    private static int checksumOf(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
