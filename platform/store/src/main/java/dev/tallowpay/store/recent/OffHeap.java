package dev.tallowpay.store.recent;

import dev.tallowpay.store.table.HugePages;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.LongBuffer;

/**
 * Arrays with an element for each of a segment's items, of which there may be over a million. One that is outgrown stays
 * until its arena is closed. They double and are used again, so that at most doubles their memory.
 */
final class OffHeap {
    private OffHeap() {}

    static LongBuffer longs(Arena memory, int count) {
        return zeros(memory, ValueLayout.JAVA_LONG, count).asLongBuffer();
    }

    static IntBuffer ints(Arena memory, int count) {
        return zeros(memory, ValueLayout.JAVA_INT, count).asIntBuffer();
    }

    static LongBuffer doubled(Arena memory, LongBuffer full) {
        return longs(memory, 2 * full.capacity()).put(0, full, 0, full.capacity());
    }

    private static ByteBuffer zeros(Arena memory, ValueLayout element, int count) {
        return HugePages.allocate(memory, element.byteSize() * count)
                .asByteBuffer()
                .order(ByteOrder.nativeOrder());
    }
}
