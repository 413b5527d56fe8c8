package dev.tallowpay.store.table;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * Zeroed memory outside the heap, for tables that are read at random. Numbers are little-endian, and places are in bytes.
 *
 * <p>A buffer or a segment asks its arena at every access. With those instructions in between, the processor overlaps only half as
 * many misses of its cache. Here an access checks just its bounds, which shrink to nothing when the arena is closed. <b>So closing
 * must wait for every thread that calls {@link #get}, {@link #getAll} or {@link #set}.</b> See journal/cheap-applying.md.
 */
@SuppressWarnings("restricted")
public final class RawMemory {
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final MemorySegment segment;
    private final ByteBuffer buffer;
    private final long address;

    /** How many places a number can begin at. The arena's action has only this, or an automatic arena could never be collected. */
    private final int[] places;

    /** It begins at a line of the processor's cache. */
    public RawMemory(Arena arena, int bytes) {
        int[] bound = {Math.max(0, bytes - Long.BYTES + 1)};
        segment = HugePages.allocate(arena, bytes).reinterpret(arena, _ -> bound[0] = 0);
        buffer = segment.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        address = segment.address();
        places = bound;
    }

    public long get(int at) {
        return ALL.get(LONG, address + Objects.checkIndex(at, places[0]));
    }

    public void set(int at, long value) {
        ALL.set(LONG, address + Objects.checkIndex(at, places[0]), value);
    }

    /** Replaces each of the first places by its number. The loop is so short that the most misses overlap. */
    public void getAll(long[] at, int count) {
        long from = address;
        long bound = places[0];
        for (int i = 0; i < count; i++) {
            at[i] = ALL.get(LONG, from + Objects.checkIndex(at[i], bound));
        }
    }

    public void setInt(int at, int value) {
        buffer.putInt(at, value);
    }

    public void copyIn(int at, byte[] from, int offset, int count) {
        buffer.put(at, from, offset, count);
    }

    public void copyOut(int at, byte[] into, int offset, int count) {
        buffer.get(at, into, offset, count);
    }

    /** For any thread, at any time. */
    public long getShared(int at) {
        return buffer.getLong(at);
    }

    /** The same memory, with all checks. */
    public MemorySegment segment() {
        return segment;
    }
}
