package dev.tallowpay.store.recent;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.history.segment.SlotItems;
import dev.tallowpay.store.table.StorageKeys;
import java.io.IOException;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A slot's items, of which only the next of each stretch is on the heap.
 *
 * @param stretches their addresses, each sorted, and none empty
 */
record MergedStretches(ItemPages pages, List<IntBuffer> stretches) implements SlotItems {
    private record Head(IntBuffer stretch, int place, Item item, Span subject) {}

    @Override
    public int size() {
        return stretches.stream().mapToInt(IntBuffer::capacity).sum();
    }

    @Override
    public void giveInOrder(Taker taker) throws IOException {
        PriorityQueue<Head> heads = new PriorityQueue<>(MergedStretches::compare);
        stretches.forEach(stretch -> heads.add(headOf(stretch, 0)));
        Span subject = null;
        for (Head head = heads.poll(); head != null; head = after(head, heads)) {
            if (subject == null || !subject.hasBytesOf(head.subject)) {
                subject = head.subject;
                taker.owner(subject);
            }
            Span message = head.item.message();
            taker.take(head.item.sequence(), message.array(), message.offset(), message.offset() + message.length());
        }
    }

    /** A busy owner's items follow each other, and so pass the queue by. */
    private @Nullable Head after(Head given, PriorityQueue<Head> others) {
        if (given.place + 1 < given.stretch.capacity()) {
            Head next = headOf(given.stretch, given.place + 1);
            if (others.isEmpty() || compare(next, others.element()) < 0) {
                return next;
            }
            others.add(next);
        }
        return others.poll();
    }

    private Head headOf(IntBuffer stretch, int place) {
        Item item = pages.at(stretch.get(place));
        return new Head(stretch, place, item, StorageKeys.subject(item.owner()));
    }

    private static int compare(Head one, Head other) {
        Span a = one.subject;
        Span b = other.subject;
        int order = Arrays.compareUnsigned(
                a.array(), a.offset(), a.offset() + a.length(), b.array(), b.offset(), b.offset() + b.length());
        order = order != 0 ? order : Boolean.compare(one.item.sequence() == 0, other.item.sequence() == 0);
        return order != 0 ? order : Integer.compare(one.stretch.get(one.place), other.stretch.get(other.place));
    }
}
