package dev.tallowpay.store.history.segment;

import static dev.tallowpay.rpc.wire.Puts.INT;
import static dev.tallowpay.store.history.segment.Wire.afterCounted;
import static dev.tallowpay.store.history.segment.Wire.afterVarint;
import static dev.tallowpay.store.history.segment.Wire.varint;

import dev.tallowpay.rpc.wire.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A block of format 9. It holds what a plain one would, and needs nothing outside itself. See journal/packed-blocks.md.
 *
 * <pre>
 * block = MARK base_ms part* count word* words_at:4
 * part  = <i>owner</i> first_sequence length item*
 * word  = number length bytes
 * </pre>
 *
 * {@link Heads} has the items, and {@link WordTable} the names. The place of the count is little-endian, and counted in the frame.
 */
final class PackedBlock implements BlockBody {
    /** No protobuf message begins with it. */
    static final byte MARK = 0x7F;

    private final byte[] bytes;
    private final int partsEnd;
    private final long baseMs;
    private final Words words;
    private final EntryUnpacker items;
    private final BlockBuffer id = new BlockBuffer(256);

    /** Of the present part. */
    private int ownerAt;

    private int sequenceAt;
    private int partEnd;

    PackedBlock(byte[] bytes, int from, int until) {
        this.bytes = bytes;
        partsEnd = (int) INT.get(bytes, until - Integer.BYTES);
        words = new Words(bytes, partsEnd);
        items = new EntryUnpacker(bytes, words);
        baseMs = varint(bytes, from + 1);
        partEnd = afterVarint(bytes, from + 1);
    }

    @Override
    public long baseMs() {
        return baseMs;
    }

    @Override
    public boolean nextPart() {
        if (partEnd == partsEnd) {
            return false;
        }
        ownerAt = partEnd;
        sequenceAt = words.after(ownerAt);
        partEnd = afterCounted(bytes, afterVarint(bytes, sequenceAt));
        return true;
    }

    @Override
    public int role() {
        return words.numberOf(ownerAt);
    }

    @Override
    public Span id() {
        id.size = 0;
        id.makeRoom(words.lengthOf(ownerAt));
        id.size = words.unpack(ownerAt, id.bytes, 0);
        return id.span();
    }

    @Override
    public OwnerPart part() {
        int[] starts = new int[4];
        int entries = 0;
        List<Span> keys = new ArrayList<>(0);
        int itemsAt = afterVarint(bytes, afterVarint(bytes, sequenceAt));
        for (int at = itemsAt; at < partEnd; at = items.pass(at)) {
            if (items.isSettledKey(at)) {
                keys.add(items.unpack(at));
            } else {
                starts = entries < starts.length ? starts : Arrays.copyOf(starts, 4 * entries);
                starts[entries++] = at;
            }
        }
        return new OwnerPart(baseMs, varint(bytes, sequenceAt), new PackedEntries(items, starts, entries), keys);
    }
}
