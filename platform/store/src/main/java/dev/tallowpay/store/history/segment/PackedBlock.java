package dev.tallowpay.store.history.segment;

import static dev.tallowpay.rpc.wire.Puts.INT;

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

    private final PackedInput in;
    private final int partsEnd;
    private final long baseMs;
    private final Words words;
    private final EntryUnpacker items;
    private final BlockBuffer id = new BlockBuffer(256);
    private int role;
    private long firstSequence;
    private int itemsAt;

    PackedBlock(byte[] bytes, int from, int until) {
        partsEnd = (int) INT.get(bytes, until - Integer.BYTES);
        words = new Words(new PackedInput(bytes, partsEnd));
        items = new EntryUnpacker(bytes, words);
        in = new PackedInput(bytes, from + 1);
        baseMs = in.varint();
    }

    @Override
    public long baseMs() {
        return baseMs;
    }

    @Override
    public boolean nextPart() {
        if (in.at == partsEnd) {
            return false;
        }
        id.size = 0;
        role = words.unpack(in, id);
        firstSequence = in.varint();
        itemsAt = in.skipCounted();
        return true;
    }

    @Override
    public int role() {
        return role;
    }

    @Override
    public Span id() {
        return id.span();
    }

    @Override
    public OwnerPart part() {
        int[] starts = new int[4];
        int entries = 0;
        List<Span> keys = new ArrayList<>(0);
        for (int at = itemsAt; at < in.at; at = items.pass(at)) {
            if (items.isSettledKey(at)) {
                keys.add(items.unpack(at));
            } else {
                starts = entries < starts.length ? starts : Arrays.copyOf(starts, 4 * entries);
                starts[entries++] = at;
            }
        }
        return new OwnerPart(baseMs, firstSequence, new PackedEntries(items, starts, entries), keys);
    }
}
