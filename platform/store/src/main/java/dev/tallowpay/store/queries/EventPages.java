package dev.tallowpay.store.queries;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.OrderStep;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.Events;
import dev.tallowpay.store.api.v4.EventsQuery;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.EntryRange;
import dev.tallowpay.store.history.SealedOrder;
import dev.tallowpay.store.recent.Past;
import dev.tallowpay.store.table.Page;
import java.util.ArrayList;
import java.util.List;

/** Pages of an owner's events, in either direction. */
record EventPages(Past past) {
    /** Whether the cursor's event is among the owner's entries, and not one of a history that was lost. */
    boolean hasCursor(Party owner, long entries, EventsQuery query) {
        long sequence = query.getCursor();
        if (Long.compareUnsigned(sequence, entries) > 0) {
            return false;
        }
        return query.getDigest() == EventDigests.NONE
                || (sequence > 0 && past.hasEntry(owner, sequence, query.getDigest()));
    }

    /** @param entries how many the owner has. The cursor must be no higher */
    Events read(Party owner, long entries, EventsQuery query, int format) {
        boolean backwards = query.getNewestFirst();
        long start = backwards && query.getCursor() == 0 ? entries + 1 : query.getCursor();
        long left = backwards ? start - 1 : entries - start;
        List<Event> seen = look(owner, start, backwards, left, query);
        boolean digested = query.hasDigest() && format >= KnownCommands.CURSOR_FORMAT;
        Events.Builder page = Events.newBuilder();
        if (digested) {
            page.setNextDigest(
                    seen.isEmpty()
                            ? query.getDigest()
                            : EventDigests.of(seen.getLast().getEntry()));
        }
        return page.addAllEvents(query.getOrdersOnly() ? ordersAmong(owner, seen) : seen)
                .setNext(seen.isEmpty() ? query.getCursor() : seen.getLast().getSequence())
                .setMore(seen.size() < left)
                .build();
    }

    static Event eventOf(long sequence, Entry entry) {
        return Event.newBuilder()
                .setSequence(sequence)
                .setEntry(OrderStep.withoutKeys(entry).clearReservation())
                .build();
    }

    /** Most events are orders, so at first only as many are read as orders are wanted. */
    private List<Event> look(Party owner, long start, boolean backwards, long left, EventsQuery query) {
        Page<Event> page = new Page<>(query.getLimit());
        int count = (int) Math.min(left, page.room());
        EntryRange range = new EntryRange(backwards ? start - count : start + 1, count, backwards);
        long orders = query.getMostOrders() == 0 ? Long.MAX_VALUE : Integer.toUnsignedLong(query.getMostOrders());
        while (range.count() > 0 && !page.isFull() && orders > 0) {
            List<Entry> entries = past.entries(owner, page.items().isEmpty() ? range.atMost(orders) : range);
            for (int i = 0; i < entries.size() && !page.isFull() && orders > 0; i++) {
                Event event = eventOf(range.sequenceAt(i), entries.get(i));
                page.add(event, event.getSerializedSize());
                orders -= event.getEntry().getKind() == Entry.Kind.ORDER ? 1 : 0;
            }
            range = range.after(entries.size());
        }
        return page.items();
    }

    private List<Event> ordersAmong(Party owner, List<Event> events) {
        List<Event> sales = events.stream()
                .filter(event -> event.getEntry().getKind() == Entry.Kind.ORDER)
                .toList();
        List<SealedOrder> orders = past.ordersOf(owner, sales);
        List<Event> withStatus = new ArrayList<>(sales.size());
        for (int i = 0; i < sales.size(); i++) {
            Event sale = sales.get(i);
            OrderStatus status = requireNonNull(orders.get(i).status());
            withStatus.add(sale.toBuilder()
                    .setEntry(sale.getEntry().toBuilder().setStatus(status))
                    .build());
        }
        return withStatus;
    }
}
