package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Block;
import dev.tallowpay.store.api.v4.OwnerHistory;
import java.util.ArrayList;
import java.util.List;

/** A block of formats 4 to 8, which is a {@link Block}. */
final class PlainBlock implements BlockBody {
    private final WireFields parts;
    private final WireFields part;
    private final WireFields owner;
    private final long baseMs;

    PlainBlock(byte[] bytes, int from, int until) {
        parts = new WireFields(bytes, from, until);
        part = parts.inner();
        owner = parts.inner();
        baseMs = parts.numberOf(Block.BASE_MS_FIELD_NUMBER);
    }

    @Override
    public long baseMs() {
        return baseMs;
    }

    @Override
    public boolean nextPart() {
        if (!parts.next()) {
            return false;
        }
        part.reset(parts.bytes, parts.from, parts.until);
        owner.reset(parts.bytes, part.contentsOf(OwnerHistory.OWNER_FIELD_NUMBER), part.until);
        return owner.next();
    }

    @Override
    public int role() {
        return owner.number;
    }

    @Override
    public Span id() {
        return owner.span();
    }

    @Override
    public OwnerPart part() {
        long firstSequence = part.numberOf(OwnerHistory.FIRST_SEQUENCE_FIELD_NUMBER);
        List<Span> entries = new ArrayList<>();
        List<Span> keys = new ArrayList<>();
        while (part.next()) {
            (part.number == OwnerHistory.ENTRIES_FIELD_NUMBER ? entries : keys).add(part.span());
        }
        return new OwnerPart(baseMs, firstSequence, new PlainEntries(entries), keys);
    }
}
