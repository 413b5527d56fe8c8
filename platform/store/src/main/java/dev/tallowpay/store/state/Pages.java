package dev.tallowpay.store.state;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Bytes end to end, in pages outside the heap that are reused. Once writing has stopped, two threads may read. */
final class Pages {
    private static final int PAGE_BYTES = 128 * 1024;

    private final Arena memory;
    private final List<ByteBuffer> pages = new ArrayList<>();
    private int size;

    Pages(Arena memory) {
        this.memory = memory;
    }

    int size() {
        return size;
    }

    void append(byte[] bytes, int length) {
        for (int done = 0; done < length; ) {
            if (size / PAGE_BYTES == pages.size()) {
                pages.add(memory.allocate(PAGE_BYTES).asByteBuffer());
            }
            int step = Math.min(length - done, PAGE_BYTES - size % PAGE_BYTES);
            pages.get(size / PAGE_BYTES).put(size % PAGE_BYTES, bytes, done, step);
            size += step;
            done += step;
        }
    }

    /** Fills the array, as far as there are bytes. */
    void read(int offset, byte[] into) {
        int end = Math.min(size, offset + into.length);
        for (int at = offset; at < end; ) {
            int step = Math.min(end - at, PAGE_BYTES - at % PAGE_BYTES);
            pages.get(at / PAGE_BYTES).get(at % PAGE_BYTES, into, at - offset, step);
            at += step;
        }
    }

    void writeTo(SyncedOutput file) throws IOException {
        for (int at = 0; at < size; at += PAGE_BYTES) {
            file.write(pages.get(at / PAGE_BYTES).slice(0, Math.min(PAGE_BYTES, size - at)));
        }
    }

    void clear() {
        size = 0;
    }
}
