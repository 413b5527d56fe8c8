package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.SettledKey;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Items of one slot that all lie in one array. They are added in the order in which they were made.
 */
public final class SlotHistory implements SlotItems {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** An item's subject and its message each have an offset and a length. */
    private static final int WIDTH = 4;

    private byte[] bytes = {};
    private int[] spans = {};
    private long[] sequences = {};

    /** The items' numbers, by place. */
    private int[] order = {};

    /** By place, some bits of an item's subject and then its number. */
    private long[] sorting = {};

    private int size;

    /** The owners may come in any order, each once. */
    public static SlotHistory of(List<OwnerHistory> owners) {
        List<Span> parts = new ArrayList<>();
        List<Long> sequences = new ArrayList<>();
        for (OwnerHistory owner : owners) {
            Span subject = Span.of(Names.subject(owner.getOwner()));
            for (int i = 0; i < owner.getEntriesCount(); i++) {
                parts.addAll(List.of(subject, Span.of(owner.getEntries(i).toByteArray())));
                sequences.add(owner.getFirstSequence() + i);
            }
            for (SettledKey key : owner.getKeysList()) {
                parts.addAll(List.of(subject, Span.of(key.toByteArray())));
                sequences.add(0L);
            }
        }
        SlotHistory slot = new SlotHistory();
        slot.reset(Span.join(parts.toArray(Span[]::new)).array(), sequences.size());
        for (int i = 0, at = 0; i < sequences.size(); i++) {
            int subjectBytes = parts.get(2 * i).length();
            int messageBytes = parts.get(2 * i + 1).length();
            slot.add(at, subjectBytes, sequences.get(i), at + subjectBytes, messageBytes);
            at += subjectBytes + messageBytes;
        }
        return slot;
    }

    /** Empties it, for at most so many items that lie in this array. */
    public void reset(byte[] items, int most) {
        bytes = items;
        size = 0;
        if (most > order.length) {
            int room = most + most / 4;
            spans = new int[room * WIDTH];
            sequences = new long[room];
            order = new int[room];
            sorting = new long[room];
        }
    }

    /** The sequence of a settled key is 0. */
    public void add(int subjectAt, int subjectBytes, long sequence, int messageAt, int messageBytes) {
        int item = size++;
        int[] own = spans;
        own[item * WIDTH] = subjectAt;
        own[item * WIDTH + 1] = subjectBytes;
        own[item * WIDTH + 2] = messageAt;
        own[item * WIDTH + 3] = messageBytes;
        sequences[item] = sequence;
        order[item] = item;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public void giveInOrder(Taker taker) throws IOException {
        sort();
        for (int place = 0; place < size; place++) {
            int item = order[place];
            int at = item * WIDTH;
            taker.take(
                    new Span(bytes, spans[at], spans[at + 1]),
                    sequences[item],
                    new Span(bytes, spans[at + 2], spans[at + 3]));
        }
    }

    /** The items' numbers, which count from 0 as they were added, in the order in which they would be given. */
    public int[] numbersInOrder() {
        sort();
        return Arrays.copyOf(order, size);
    }

    private void sort() {
        if (size > 1) {
            sort(0, size, 0);
        }
    }

    /**
     * A radix sort of places whose subjects agree in so many bytes. A digit is as many of the next word's bits that
     * differ as fit beside an item's number. Past the subjects' ends comes a word with the length and the kind of item.
     */
    private void sort(int from, int until, int depth) {
        boolean isLast = !readWords(from, until, depth);
        long differing = 0;
        for (int place = from; place < until; place++) {
            if (isLast) {
                sorting[place] = 2L * spans[order[place] * WIDTH + 1] + (sequences[order[place]] == 0 ? 1 : 0);
            }
            differing |= sorting[place] ^ sorting[from];
        }
        int numberBits = Integer.SIZE - Integer.numberOfLeadingZeros(size);
        int bitsLeft = Math.max(0, Long.bitCount(differing) + numberBits + 1 - Long.SIZE);
        if (differing != 0) {
            for (int place = from; place < until; place++) {
                sorting[place] = ((Long.compress(sorting[place], differing) >>> bitsLeft) << numberBits) | order[place];
            }
            Arrays.sort(sorting, from, until);
            for (int place = from; place < until; place++) {
                order[place] = (int) sorting[place] & ((1 << numberBits) - 1);
            }
        }
        if (!isLast) {
            sortTies(from, until, numberBits, bitsLeft > 0 ? depth : depth + Long.BYTES);
        }
    }

    private void sortTies(int from, int until, int numberBits, int depth) {
        for (int first = from, end; first < until; first = end) {
            end = first + 1;
            while (end < until && (sorting[end] ^ sorting[first]) >>> numberBits == 0) {
                end++;
            }
            if (end - first > 1) {
                sort(first, end, depth);
            }
        }
    }

    /** Each is filled up with zeros. False if no subject is that long. */
    private boolean readWords(int from, int until, int depth) {
        int any = 0;
        for (int place = from; place < until; place++) {
            int at = order[place] * WIDTH;
            int count = Math.min(Long.BYTES, Math.max(0, spans[at + 1] - depth));
            int offset = spans[at] + depth;
            long word = offset <= bytes.length - Long.BYTES ? (long) WORD.get(bytes, offset) : wordNearTheEnd(offset);
            // In two steps, since a shift by 64 would be none.
            sorting[place] = word & ~((-1L >>> (4 * count)) >>> (4 * count));
            any |= count;
        }
        return any != 0;
    }

    private long wordNearTheEnd(int offset) {
        int from = Math.min(offset, bytes.length);
        return (long) WORD.get(Arrays.copyOfRange(bytes, from, from + Long.BYTES), 0);
    }
}
