package dev.tallowpay.store.feed;

import dev.tallowpay.store.recent.MerchantIndex;
import dev.tallowpay.store.recent.MerchantIndex.Merchant;
import dev.tallowpay.store.recent.Posted;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Copies of a window's first events in memory: a page's worth, by slot, merchant and sequence. The applying thread makes them, for any other. */
final class RecentEvents {
    private final Map<Integer, List<Posted>> bySlot = new HashMap<>();
    private final Window window;
    private int room;
    private boolean sawLater;

    /** @param segments those that are not among the blocks, oldest first */
    RecentEvents(Window window, int pageBytes, List<MerchantIndex> segments) {
        this.window = window;
        room = pageBytes;
        List<Merchant> merchants = new ArrayList<>();
        for (int i = 0; i < window.slots.length && room > 0; i++) {
            int slot = window.slots[i];
            for (MerchantIndex segment : segments) {
                if (segment.hasAnyFrom(slot, window.fromMs)) {
                    segment.addMerchants(slot, window.fromMs, merchants);
                    sawLater |= segment.hasAnyFrom(slot, window.untilMs);
                }
            }
            if (!merchants.isEmpty()) {
                copy(slot, merchants);
                merchants.clear();
            }
        }
    }

    /** A page that takes the last of all is full, so it never ends a slot of which some were left out. */
    List<Posted> of(int slot) {
        return bySlot.getOrDefault(slot, List.of());
    }

    boolean sawLater() {
        return sawLater;
    }

    private void copy(int slot, List<Merchant> merchants) {
        merchants.sort(Comparator.comparing(Merchant::id, Window.BY_BYTES));
        List<Posted> events = new ArrayList<>();
        for (int i = 0; i < merchants.size() && room > 0; i++) {
            Merchant merchant = merchants.get(i);
            merchant.visit(window.readFromMemory(slot, merchant.id()), window.fromMs, event -> {
                if (window.has(event.postedMs())) {
                    events.add(event);
                    room -= Draft.bytesOf(event);
                }
                return room > 0 && event.postedMs() < window.untilMs;
            });
        }
        bySlot.put(slot, events);
    }
}
