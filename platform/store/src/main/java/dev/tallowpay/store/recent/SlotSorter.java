package dev.tallowpay.store.recent;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.history.segment.SlotHistory;
import dev.tallowpay.store.history.segment.SlotItems;
import dev.tallowpay.store.table.StorageKeys;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Puts a slot's items in the order in which they are sealed. They are sorted on the heap, a stretch at a time, since one
 * owner may have made the whole segment. The stretches of such a slot are then merged where they lie.
 */
final class SlotSorter {
    /** A merchant with a tenth of the sales needs 1 MiB. No byte of a segment depends on it. */
    private static final int STRETCH_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 256, 512 << 10, 2 << 20);

    private final ItemPages pages;
    private final SlotHistory stretch = new SlotHistory();
    private final Prefetcher prefetcher = new Prefetcher();
    private byte[] gathered = {};

    SlotSorter(ItemPages pages) {
        this.pages = pages;
    }

    /** It may reorder the addresses, but not those of one owner's entries, or of its keys. The result is good until the next call. */
    SlotItems sort(IntBuffer addresses) {
        pages.settle();
        if (gather(addresses) == addresses.capacity()) {
            return stretch;
        }
        List<IntBuffer> sorted = new ArrayList<>();
        for (int from = 0; from < addresses.capacity(); from += sorted.getLast().capacity()) {
            IntBuffer rest = addresses.slice(from, addresses.capacity() - from);
            IntBuffer some = rest.slice(0, gather(rest));
            int[] order = stretch.numbersInOrder();
            Arrays.setAll(order, place -> some.get(order[place]));
            sorted.add(some.put(0, order));
        }
        return new MergedStretches(pages, sorted);
    }

    /** Copies the first of these items into the stretch, and returns how many. */
    private int gather(IntBuffer addresses) {
        int count = 0;
        for (int at = 0; count < addresses.capacity() && at < STRETCH_BYTES; count++) {
            if (count % Prefetcher.MOST_ITEMS == 0) {
                prefetch(addresses, count);
            }
            int address = addresses.get(count);
            int bytes = pages.copy(address, gathered, at);
            if (at + bytes > gathered.length) {
                gathered = Arrays.copyOf(gathered, at + bytes + at / 2);
                pages.copy(address, gathered, at);
            }
            at += bytes;
        }
        stretch.reset(gathered, count);
        for (int i = 0, at = 0; i < count; i++) {
            Item item = new Item(gathered, at);
            Span message = item.message();
            Span subject = StorageKeys.subject(item.owner());
            stretch.add(subject.offset(), subject.length(), item.sequence(), message.offset(), message.length());
            at = message.offset() + message.length();
        }
        return count;
    }

    private void prefetch(IntBuffer addresses, int from) {
        int until = Math.min(addresses.capacity(), from + Prefetcher.MOST_ITEMS);
        for (int i = from; i < until; i++) {
            pages.prefetch(addresses.get(i), prefetcher);
        }
        prefetcher.run();
    }
}
