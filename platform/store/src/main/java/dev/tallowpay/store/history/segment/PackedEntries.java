package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.Span;
import org.jspecify.annotations.Nullable;

/** Entries of a packed block, of which each is unpacked when it is first asked for. For one thread. */
final class PackedEntries implements StoredEntries {
    private final EntryUnpacker unpacker;
    private final int[] starts;
    private final @Nullable Span[] unpacked;

    /** @param starts where they begin; only so many count */
    PackedEntries(EntryUnpacker unpacker, int[] starts, int size) {
        this.unpacker = unpacker;
        this.starts = starts;
        unpacked = new Span[size];
    }

    @Override
    public int size() {
        return unpacked.length;
    }

    @Override
    public Span plain(int place) {
        Span entry = unpacked[place];
        if (entry == null) {
            entry = Span.of(unpacker.unpack(starts[place]).toByteArray());
            unpacked[place] = entry;
        }
        return entry;
    }

    @Override
    public Span statedSerial(int place) {
        return unpacker.statedSerial(starts[place]);
    }

    @Override
    public @Nullable Span keyText(int place) {
        return unpacker.keyText(starts[place]);
    }
}
