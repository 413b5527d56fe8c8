package dev.tallowpay.store.recent;

import dev.tallowpay.rpc.wire.Span;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Items end to end, in pages outside the heap that are used again. Addresses rise. What is written never changes until it is cleared. */
final class ItemPages {
    private static final int PAGE_BYTES = 128 * 1024;
    private static final int STAGED_BYTES = 8 * 1024;
    private static final int LINE_BYTES = 64;
    private static final int USUAL_LINES = 4;

    /** An item that is longer than a page has an array to itself. */
    private final List<ByteBuffer> pages = new ArrayList<>();

    private final List<ByteBuffer> spare = new ArrayList<>();

    private final Arena memory;
    private final CRC32C checksum = new CRC32C();

    /** The latest items, which belong in the last page. One long copy need not read the page's memory first. */
    private byte[] staged = new byte[STAGED_BYTES];

    private int stagedBytes;
    private int nextAddress;

    /** Of the last page. */
    private int room;

    /** Keeps the compiler from dropping a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    ItemPages(Arena memory) {
        this.memory = memory;
    }

    /** Returns its address. */
    int add(byte[] owner, long sequence, byte[] keySerial, Span message) {
        int bytes = Item.sizeOf(owner, message);
        if (bytes > room || bytes > staged.length - stagedBytes) {
            makeRoomFor(bytes);
        }
        Item.write(staged, stagedBytes, owner, sequence, keySerial, message);
        stagedBytes += bytes;
        room -= bytes;
        nextAddress += bytes;
        return nextAddress - bytes;
    }

    private void makeRoomFor(int bytes) {
        settle();
        staged = bytes > staged.length ? new byte[bytes] : staged;
        if (bytes > room) {
            nextAddress = pages.size() * PAGE_BYTES;
            pages.add(bytes > PAGE_BYTES ? ByteBuffer.allocate(bytes) : emptyPage());
            room = pages.getLast().capacity();
        }
    }

    /** After this, reading changes nothing. Call it before another thread reads. */
    void settle() {
        if (stagedBytes > 0) {
            pages.getLast().put(staged, 0, stagedBytes);
            checksum.update(staged, 0, stagedBytes);
            stagedBytes = 0;
        }
    }

    /** Of all items, end to end. */
    int checksum() {
        settle();
        return (int) checksum.getValue();
    }

    private ByteBuffer pageOf(int address) {
        settle();
        return pages.get(address / PAGE_BYTES);
    }

    Item at(int address) {
        ByteBuffer page = pageOf(address);
        byte[] copy = new byte[Item.sizeAt(page, address % PAGE_BYTES)];
        page.get(address % PAGE_BYTES, copy);
        return new Item(copy, 0);
    }

    /** Without a copy of the item. */
    long sequenceAt(int address) {
        return Item.sequenceAt(pageOf(address), address % PAGE_BYTES);
    }

    /** Without a copy of the message. */
    Span ownerAt(int address) {
        return Item.ownerAt(pageOf(address), address % PAGE_BYTES);
    }

    private ByteBuffer emptyPage() {
        return spare.isEmpty()
                ? memory.allocate(PAGE_BYTES).asByteBuffer()
                : spare.removeLast().clear();
    }

    /** Above the address of every item so far, and not above that of any later one. */
    int end() {
        settle();
        return pages.isEmpty()
                ? 0
                : (pages.size() - 1) * PAGE_BYTES
                        + Math.min(PAGE_BYTES, pages.getLast().position());
    }

    /** The address of the first item since an earlier {@link #end}. There must be one. */
    int firstFrom(int end) {
        return end % PAGE_BYTES < pageOf(end).position() ? end : (end / PAGE_BYTES + 1) * PAGE_BYTES;
    }

    /** What {@link #end} was just after this item was added. */
    int endOf(int address) {
        int at = address % PAGE_BYTES;
        return address - at + Math.min(PAGE_BYTES, at + Item.sizeAt(pageOf(address), at));
    }

    /** The items since an earlier {@link #end}, for any thread. */
    List<ByteBuffer> since(int address) {
        settle();
        List<ByteBuffer> stretches = new ArrayList<>();
        int from = address % PAGE_BYTES;
        for (ByteBuffer page : pages.subList(address / PAGE_BYTES, pages.size())) {
            stretches.add(page.slice(from, page.position() - from));
            from = 0;
        }
        return stretches;
    }

    void clear() {
        pages.stream().filter(page -> page.capacity() == PAGE_BYTES).forEach(spare::add);
        pages.clear();
        stagedBytes = 0;
        room = 0;
        checksum.reset();
    }

    int sizeAt(int address) {
        return Item.sizeAt(pageOf(address), address % PAGE_BYTES);
    }

    void copy(int address, byte[] target, int at, int bytes) {
        pageOf(address).get(address % PAGE_BYTES, target, at, bytes);
    }

    /** So that their misses of the processor's cache overlap. */
    void prefetch(IntBuffer addresses, int from, int until) {
        long sum = 0;
        for (int i = from; i < until; i++) {
            int address = addresses.get(i);
            ByteBuffer page = pageOf(address);
            for (int line = 0; line < USUAL_LINES; line++) {
                sum += page.get((address + line * LINE_BYTES) & (PAGE_BYTES - 1));
            }
        }
        prefetched = sum;
    }
}
