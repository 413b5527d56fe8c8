package dev.tallowpay.store.recent;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.table.HugePages;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Items end to end, in pages outside the heap that are used again. Addresses rise. What is written never changes until it is cleared. */
final class ItemPages {
    private static final int PAGE_BITS = 17;
    private static final int PAGE_BYTES = 1 << PAGE_BITS;
    private static final int STAGED_BYTES = 8 * 1024;

    /** So large a block is one huge page of the kernel's, which is quicker to read at random. */
    private static final int PAGES_OF_A_BLOCK = 16;

    /** An item that is longer than a page has an array to itself. */
    private record Page(MemorySegment memory, ByteBuffer items) {
        Page(MemorySegment memory) {
            this(memory, memory.asByteBuffer());
        }
    }

    private final List<Page> pages = new ArrayList<>();
    private final List<Page> spare = new ArrayList<>();

    private final Arena memory;
    private final CRC32C checksum = new CRC32C();

    /** The latest items, which belong in the last page. One long copy need not read the page's memory first. */
    private byte[] staged = new byte[STAGED_BYTES];

    private int stagedBytes;
    private int nextAddress;

    /** Of the last page. */
    private int room;

    ItemPages(Arena memory) {
        this.memory = memory;
    }

    /**
     * Begins an item, and returns where in {@link #staged} its message goes.
     *
     * @param mostBytes of the message. It must be exact for an item that may be longer than a page
     */
    int begin(byte[] owner, long sequence, byte[] keySerial, int mostBytes) {
        int bytes = Item.sizeOf(owner, mostBytes);
        if (bytes > room || bytes > staged.length - stagedBytes) {
            makeRoomFor(bytes);
        }
        return Item.writeHead(staged, stagedBytes, owner, sequence, keySerial);
    }

    byte[] staged() {
        return staged;
    }

    /** Returns the address of the item that was begun. */
    int finish(byte[] owner, int messageBytes) {
        int bytes = Item.sizeOf(owner, messageBytes);
        Item.writeLengths(staged, stagedBytes, owner, messageBytes);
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
            pages.add(bytes > PAGE_BYTES ? new Page(MemorySegment.ofArray(new byte[bytes])) : emptyPage());
            room = pages.getLast().items.capacity();
        }
    }

    /** After this, reading changes nothing. Call it before another thread reads. */
    void settle() {
        if (stagedBytes > 0) {
            pages.getLast().items.put(staged, 0, stagedBytes);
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
        return pages.get(address / PAGE_BYTES).items;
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

    /** A quiet shard takes only single pages. */
    private Page emptyPage() {
        if (spare.isEmpty()) {
            int count = pages.size() < PAGES_OF_A_BLOCK ? 1 : PAGES_OF_A_BLOCK;
            MemorySegment block = HugePages.allocate(memory, (long) count * PAGE_BYTES);
            for (int from = 0; from < count * PAGE_BYTES; from += PAGE_BYTES) {
                spare.add(new Page(block.asSlice(from, PAGE_BYTES)));
            }
        }
        Page page = spare.removeLast();
        page.items.clear();
        return page;
    }

    /** Above the address of every item so far, and not above that of any later one. */
    int end() {
        settle();
        return pages.isEmpty()
                ? 0
                : (pages.size() - 1) * PAGE_BYTES
                        + Math.min(PAGE_BYTES, pages.getLast().items.position());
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
        for (Page page : pages.subList(address / PAGE_BYTES, pages.size())) {
            stretches.add(page.items.slice(from, page.items.position() - from));
            from = 0;
        }
        return stretches;
    }

    void clear() {
        pages.stream().filter(page -> page.memory.isNative()).forEach(spare::add);
        pages.clear();
        stagedBytes = 0;
        room = 0;
        checksum.reset();
    }

    /** Only once it is settled. Returns its size, and copies it only if the array has that room. */
    int copy(int address, byte[] target, int at) {
        ByteBuffer page = pages.get(address >>> PAGE_BITS).items;
        int bytes = Item.sizeAt(page, address & (PAGE_BYTES - 1));
        if (bytes <= target.length - at) {
            page.get(address & (PAGE_BYTES - 1), target, at, bytes);
        }
        return bytes;
    }

    void prefetch(int address, Prefetcher prefetcher) {
        prefetcher.add(pages.get(address >>> PAGE_BITS).memory, address & (PAGE_BYTES - 1));
    }
}
