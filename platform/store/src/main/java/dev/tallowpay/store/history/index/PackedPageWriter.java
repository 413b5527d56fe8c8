package dev.tallowpay.store.history.index;

import static dev.tallowpay.store.history.index.IndexPage.SHORT;
import static dev.tallowpay.store.history.index.IndexPage.WORD;
import static dev.tallowpay.store.history.index.PackedPage.MOST_ITEMS;

/** Writes one {@link PackedPage} after another. */
final class PackedPageWriter implements PageWriter {
    /** What is left holds the zeros that end the page, and lets a reader take a whole word at any number. */
    private static final int FULL_AT = IndexPage.END - Long.BYTES;

    /** With less, a group would be mostly its head. */
    private static final int LEAST_ROOM_BYTES = 48;

    /** A group is written before its length is known, so there is room for one past the page. */
    private final byte[] bytes = new byte[2 * IndexPage.BYTES];

    private final long[] gaps = new long[MOST_ITEMS];
    private final long[] ranks = new long[MOST_ITEMS];
    private final long[] steps = new long[MOST_ITEMS];
    private int at;

    @Override
    public int add(ItemBatch items, int from) {
        int next = from;
        int count = Math.min(MOST_ITEMS, items.count - next);
        while (count > 0 && at + LEAST_ROOM_BYTES <= FULL_AT) {
            int start = at;
            writeGroup(items, next, count);
            if (at <= FULL_AT) {
                SHORT.set(bytes, start, (short) (at - start));
                next += count;
                count = Math.min(MOST_ITEMS, items.count - next);
            } else {
                count = count * (FULL_AT - start - LEAST_ROOM_BYTES / 2) / (at - start);
                at = start;
            }
        }
        return next;
    }

    @Override
    public byte[] finish() {
        IndexPage.clear(bytes, at);
        return bytes;
    }

    @Override
    public void clear() {
        at = 0;
    }

    private void writeGroup(ItemBatch items, int from, int count) {
        long[] keys = items.keys;
        long repeats = 0;
        int fresh = 1;
        ranks[0] = items.ranks[from];
        for (int i = 1; i < count; i++) {
            long gap = keys[from + i] - keys[from + i - 1];
            long ifRepeat = IndexPage.onesIfZero(gap);
            gaps[fresh] = gap;
            ranks[fresh] = items.ranks[from + i];
            steps[i - fresh] = items.ranks[from + i] - items.ranks[from + i - 1];
            repeats |= ifRepeat & (1L << i);
            fresh += 1 + (int) ifRepeat;
        }
        SHORT.set(bytes, at + PackedPage.PARTITION_AT, (short) items.partition);
        bytes[at + PackedPage.COUNT_AT] = (byte) (repeats == 0 ? count : count | PackedPage.HAS_REPEATS);
        WORD.set(bytes, at + PackedPage.KEY_AT, keys[from]);
        at += PackedPage.HEAD_BYTES;
        if (repeats != 0) {
            WORD.set(bytes, at, repeats);
            at += Long.BYTES;
        }
        // The least gap is next to nothing, and would cost more bytes than it saves.
        write(gaps, 1, fresh, 0);
        writeAboveLeast(ranks, fresh);
        write(steps, 0, count - fresh, 0);
        if (items.hasValues()) {
            for (int i = 0; i < count; i++) {
                gaps[i] = items.values[from + i] >>> Integer.SIZE;
                ranks[i] = items.values[from + i] & 0xFFFF_FFFFL;
            }
            write(gaps, 0, count, 0);
            writeAboveLeast(ranks, count);
        }
    }

    private void writeAboveLeast(long[] column, int count) {
        long least = column[0];
        for (int i = 1; i < count; i++) {
            least = Math.min(least, column[i]);
        }
        write(column, 0, count, least);
    }

    private void write(long[] column, int from, int until, long base) {
        if (from == until) {
            return;
        }
        long all = 0;
        for (int i = from; i < until; i++) {
            all |= column[i] - base;
        }
        int bits = Long.SIZE - Long.numberOfLeadingZeros(all);
        int width = bits > PackedPage.MOST_PACKED_BITS ? Long.SIZE : bits;
        bytes[at++] = (byte) width;
        long rest = base;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            bytes[at++] = (byte) (rest | 0x80);
        }
        bytes[at++] = (byte) rest;
        if (width > 0) {
            pack(column, from, until, base, width);
        }
    }

    private void pack(long[] column, int from, int until, long base, int width) {
        byte[] page = bytes;
        int end = at;
        long word = 0;
        int bits = 0;
        long ifPacked = width == Long.SIZE ? 0 : -1;
        for (int i = from; i < until; i++) {
            word |= (column[i] - base) << bits;
            WORD.set(page, end, word);
            bits += width;
            end += bits >>> 3;
            word = word >>> (bits & ~7) & ifPacked;
            bits &= 7;
        }
        at = bits > 0 ? end + 1 : end;
    }
}
