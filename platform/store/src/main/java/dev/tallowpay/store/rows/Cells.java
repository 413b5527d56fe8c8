package dev.tallowpay.store.rows;

import dev.tallowpay.store.table.RawMemory;
import dev.tallowpay.store.table.StorageKeys;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * The memory of accounts, outside the heap, in numbered cells that are each one line of the processor's cache.
 *
 * <pre>
 * first   = amount:8 held:8 sequence:8 slot:2 flags:1 length:1 name:36
 * further = unused:8 name:56
 * </pre>
 *
 * A shopper's name is kept without its role, so one with a UUID fits. Where the rest of a name does not fit, the last
 * four bytes are the number of a further cell. Another thread may read a cell that is not being changed.
 */
final class Cells {
    static final int NONE = -1;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle HALF = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long SHOPPER_WORD = (long) WORD.get("shopper:".getBytes(StandardCharsets.US_ASCII), 0);

    private static final int BYTES = 64;
    private static final int AMOUNT = 0;
    private static final int HELD = 8;
    private static final int SEQUENCE = 16;

    /** The head of the owner's key, with the flags in place of its kind. */
    private static final int HEAD = 24;

    private static final int NAME = HEAD + StorageKeys.SUBJECT_AT;
    private static final int FURTHER = BYTES - Integer.BYTES;

    /** So that the last eight bytes up to a name's end lie in its cell. */
    private static final int FURTHER_NAME = Long.BYTES;

    private static final int SHOPPER = 1 << (StorageKeys.KIND_AT * Byte.SIZE);
    private static final int MISSING = SHOPPER << 1;
    private static final int FLAGS = SHOPPER | MISSING;

    /** A large cache takes its memory a huge page at a time. Applying waits while that is zeroed. */
    private static final int LARGE_PAGE_BYTES = 2 << 20;

    private static final int SMALL_PAGE_BYTES = 64 << 10;
    private static final int LEAST_PAGES = 3;

    /** The index is one buffer, and is all made at the start. */
    private static final long MOST_CELLS = 1 << 25;

    private final Arena memory;

    /** Allocated as they are first needed. */
    private final RawMemory[] pages;

    private final int pageBits;
    private final CellSet free;
    private int everUsed;

    Cells(long budgetBytes, Arena memory) {
        this.memory = memory;
        int pageBytes = budgetBytes < 64L * LARGE_PAGE_BYTES ? SMALL_PAGE_BYTES : LARGE_PAGE_BYTES;
        pages = new RawMemory[(int) Math.max(LEAST_PAGES, Math.min(budgetBytes, MOST_CELLS * BYTES) / pageBytes)];
        pageBits = Integer.numberOfTrailingZeros(pageBytes / BYTES);
        free = new CellSet(most());
    }

    int most() {
        return pages.length << pageBits;
    }

    /** How many are not in use. */
    int room() {
        return most() - everUsed + free.size();
    }

    /** Only a faulty shipment could bring an account's row whose key goes on after the name. */
    static boolean canName(byte[] key) {
        return key.length == StorageKeys.SUBJECT_AT + Byte.toUnsignedInt(key[StorageKeys.SUBJECT_AT - 1]);
    }

    private static int headOf(byte[] owner) {
        boolean shopper =
                owner.length >= nameFrom(SHOPPER) && (long) WORD.get(owner, StorageKeys.SUBJECT_AT) == SHOPPER_WORD;
        return (int) HALF.get(owner, 0) | (shopper ? SHOPPER : 0);
    }

    static int neededFor(byte[] owner) {
        int beyond = owner.length - nameFrom(headOf(owner)) - (BYTES - NAME);
        return beyond <= 0 ? 1 : 1 + Math.ceilDiv(beyond, FURTHER - FURTHER_NAME);
    }

    /** Returns the first cell of an account, whose numbers must then be set. There must be room. */
    int add(byte[] owner) {
        int first = take();
        page(first).setInt(at(first) + HEAD, headOf(owner));
        int cell = first;
        int from = nameFrom(headOf(owner));
        for (int start = NAME; ; start = FURTHER_NAME) {
            int count = fitting(start, owner.length - from);
            page(cell).copyIn(at(cell) + start, owner, from, count);
            from += count;
            if (from == owner.length) {
                return first;
            }
            int further = take();
            page(cell).setInt(at(cell) + FURTHER, further);
            cell = further;
        }
    }

    boolean isOf(int first, byte[] owner) {
        int head = headOf(owner);
        if ((head(first) & ~MISSING) != head || !canName(owner)) {
            return false;
        }
        int cell = first;
        int from = nameFrom(head);
        for (int start = NAME; ; start = FURTHER_NAME) {
            int until = from + fitting(start, owner.length - from);
            if (!matches(page(cell), at(cell) + start, owner, from, until)) {
                return false;
            }
            if (until == owner.length) {
                return true;
            }
            from = until;
            cell = further(cell);
        }
    }

    private static boolean matches(RawMemory page, int at, byte[] owner, int from, int until) {
        int shift = at - from;
        int i = from;
        for (; i + Long.BYTES <= until; i += Long.BYTES) {
            if (page.get(i + shift) != (long) WORD.get(owner, i)) {
                return false;
            }
        }
        int last = until - Long.BYTES;
        if (last >= 0 && i < until) {
            return (page.get(last + shift) ^ (long) WORD.get(owner, last)) >>> ((i - last) * Byte.SIZE) == 0;
        }
        while (i < until && (byte) page.get(i + shift) == owner[i]) {
            i++;
        }
        return i == until;
    }

    /** The key of an account. */
    byte[] owner(int first) {
        int head = head(first);
        byte[] owner = new byte[StorageKeys.SUBJECT_AT + (head >>> (Integer.SIZE - Byte.SIZE))];
        HALF.set(owner, 0, head & ~FLAGS);
        if ((head & SHOPPER) != 0) {
            WORD.set(owner, StorageKeys.SUBJECT_AT, SHOPPER_WORD);
        }
        int from = nameFrom(head);
        int cell = first;
        for (int start = NAME; ; start = FURTHER_NAME) {
            int count = fitting(start, owner.length - from);
            page(cell).copyOut(at(cell) + start, owner, from, count);
            from += count;
            if (from == owner.length) {
                return owner;
            }
            cell = further(cell);
        }
    }

    int slot(int first) {
        return Short.reverseBytes((short) head(first));
    }

    /** False if the cell only says that there is no such account. */
    boolean exists(int cell) {
        return (head(cell) & MISSING) == 0;
    }

    void setExists(int cell, boolean exists) {
        page(cell).setInt(at(cell) + HEAD, (head(cell) & ~MISSING) | (exists ? 0 : MISSING));
    }

    long amount(int cell) {
        return page(cell).get(at(cell) + AMOUNT);
    }

    long held(int cell) {
        return page(cell).get(at(cell) + HELD);
    }

    long sequence(int cell) {
        return page(cell).get(at(cell) + SEQUENCE);
    }

    void set(int cell, long amount, long held, long sequence) {
        RawMemory page = page(cell);
        int at = at(cell);
        page.set(at + AMOUNT, amount);
        page.set(at + HELD, held);
        page.set(at + SEQUENCE, sequence);
    }

    /** Adds all of an account's cells to a set. */
    void collect(int first, byte[] owner, CellSet into) {
        int cell = first;
        into.add(cell);
        for (int left = neededFor(owner) - 1; left > 0; left--) {
            cell = further(cell);
            into.add(cell);
        }
    }

    void free(int first, byte[] owner) {
        collect(first, owner, free);
    }

    /** Empties the set. */
    void free(CellSet collected) {
        free.addAll(collected);
        collected.clear();
    }

    private int take() {
        if (free.size() > 0) {
            return free.take();
        }
        if (at(everUsed) == 0) {
            pages[everUsed >>> pageBits] = new RawMemory(memory, BYTES << pageBits);
        }
        return everUsed++;
    }

    /** How much of what is left of a name goes into a cell, from this byte on. */
    private static int fitting(int start, int left) {
        return left <= BYTES - start ? left : FURTHER - start;
    }

    /** Where in a key the bytes begin that are kept as its name. */
    private static int nameFrom(int head) {
        return StorageKeys.SUBJECT_AT + ((head & SHOPPER) == 0 ? 0 : Long.BYTES);
    }

    private int head(int first) {
        return (int) page(first).get(at(first) + HEAD);
    }

    private int further(int cell) {
        return (int) (page(cell).get(at(cell) + BYTES - Long.BYTES) >>> Integer.SIZE);
    }

    private RawMemory page(int cell) {
        return pages[cell >>> pageBits];
    }

    private int at(int cell) {
        return (cell & ((1 << pageBits) - 1)) * BYTES;
    }
}
