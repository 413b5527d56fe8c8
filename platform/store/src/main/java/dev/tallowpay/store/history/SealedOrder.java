package dev.tallowpay.store.history;

import dev.tallowpay.store.api.OrderStep;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Party;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What some of an owner's entries say of one order. Entries may be added in any order, and twice.
 *
 * @param events in the order of their sequences. Of its refunds only the latest is kept. An order has a second sale only
 *     if an accepted loss let its key pay again
 */
public record SealedOrder(List<Event> events) {
    public static final SealedOrder UNKNOWN = new SealedOrder(List.of());

    /** The order that an owner's entry is about, if it is about one. */
    public static @Nullable OrderId orderOf(Party owner, Entry entry) {
        if (entry.getKind() != Entry.Kind.ORDER && entry.getKind() != Entry.Kind.REFUND && !entry.hasStatus()) {
            return null;
        }
        return OrderId.newBuilder()
                .setShopper((owner.hasShopper() ? owner : entry.getCounterparty()).getShopper())
                .setSerial(entry.getSerial())
                .build();
    }

    /** The entry must be about this order. */
    public SealedOrder with(long sequence, Entry entry) {
        return with(Event.newBuilder().setSequence(sequence).setEntry(entry).build());
    }

    public SealedOrder with(Event added) {
        if (events.isEmpty()) {
            return new SealedOrder(List.of(added));
        }
        long sequence = added.getSequence();
        Entry entry = added.getEntry();
        List<Event> kept = new ArrayList<>();
        for (Event event : events) {
            boolean rivals = sumsUpRefunds(entry) && sumsUpRefunds(event.getEntry());
            if (event.getSequence() == sequence
                    || (rivals
                            && event.getEntry().getStatus().getVersion()
                                    > entry.getStatus().getVersion())) {
                return this;
            }
            if (!rivals) {
                kept.add(event);
            }
        }
        kept.add(added);
        kept.sort(Comparator.comparingLong(Event::getSequence));
        return new SealedOrder(kept);
    }

    /** The first, whole, with its key and reservation. */
    public @Nullable Event sale() {
        return sales().findFirst().orElse(null);
    }

    /** Whether it has that step, of which any party's side may be given. A refund that a later one sums up is not seen. */
    public boolean has(Entry step) {
        return events.stream().anyMatch(event -> OrderStep.of(event.getEntry()).equals(OrderStep.of(step)));
    }

    /** Whether this can be the end of its hold, which has had none. */
    public boolean awaits(Entry end) {
        return sales().map(Event::getEntry)
                        .anyMatch(sale -> OrderTerms.opensHold(sale) && sale.getTimeMs() <= end.getTimeMs())
                && events.stream().map(Event::getEntry).noneMatch(SaleLines::endsHold);
    }

    /** The id of the one who gets its fee. Empty if it had no offer. */
    public String operator() {
        return sales().map(Event::getEntry)
                .filter(Entry::hasTerms)
                .map(sale -> sale.getTerms().getOperator())
                .findFirst()
                .orElse("");
    }

    /** Null without the sale. */
    public @Nullable OrderStatus status() {
        int sales = 0;
        Entry latest = null;
        for (Event event : events) {
            Entry entry = event.getEntry();
            sales += entry.getKind() == Entry.Kind.ORDER ? 1 : 0;
            // A refund may reach the shopper before the capture that it follows. A version comes again only after a
            // loss.
            if (entry.hasStatus()
                    && (latest == null
                            || entry.getStatus().getVersion()
                                    >= latest.getStatus().getVersion())) {
                latest = entry;
            }
        }
        if (sales == 0) {
            return null;
        }
        return sales == 1 && latest != null ? statusAfter(latest) : sum();
    }

    /** A key that pays again counts its second hold's versions anew, so a refund of the first payment can outrank that hold's end. */
    private OrderStatus statusAfter(Entry latest) {
        OrderStatus.Builder status = latest.getStatus().toBuilder().clearKey();
        boolean endedSince = latest.getKind() == Entry.Kind.REFUND
                && status.getState() != OrderStatus.State.PAID
                && events.stream()
                        .map(Event::getEntry)
                        .anyMatch(end -> SaleLines.endsHold(end) && end.getTimeMs() >= latest.getTimeMs());
        return (endedSince ? status.setState(OrderStatus.State.PAID).clearHeldUntilMs() : status).build();
    }

    private Stream<Event> sales() {
        return events.stream().filter(event -> event.getEntry().getKind() == Entry.Kind.ORDER);
    }

    private OrderStatus sum() {
        OrderStatus.Builder sum = OrderStatus.newBuilder();
        for (Event event : events) {
            Entry entry = event.getEntry();
            OrderStatus after = entry.getStatus();
            sum.setVersion(Math.max(sum.getVersion(), after.getVersion()));
            if (!after.getFunder().isEmpty()) {
                sum.setFunder(after.getFunder()).setMerchant(after.getMerchant());
            }
            if (entry.getKind() == Entry.Kind.REFUND) {
                sum.setFeeRefunded(after.getFeeRefunded());
                sum.setRefunded(
                        entry.hasStatus() ? after.getRefunded() : sum.getRefunded() + Math.abs(entry.getChange()));
            } else if (entry.getKind() != Entry.Kind.ORDER) {
                sum.setCaptured(sum.getCaptured() + after.getCaptured()).setFee(sum.getFee() + after.getFee());
                sum.setHeldUntilMs(after.getHeldUntilMs());
                sum.setState(
                        sum.getCaptured() > 0 && SaleLines.endsHold(entry) ? OrderStatus.State.PAID : after.getState());
            } else if (entry.getTerms().getCard()) {
                // A hold that has money stays as it is.
                sum.setState(sum.getState() == OrderStatus.State.HELD ? sum.getState() : OrderStatus.State.UNFUNDED);
            } else if (entry.getHoldS() > 0) {
                sum.setState(OrderStatus.State.HELD);
            } else {
                sum.setCaptured(sum.getCaptured() + OrderTerms.totalOf(entry));
                sum.setFee(sum.getFee() + entry.getTerms().getFee());
            }
        }
        return sum.build();
    }

    /** A refund from before format 4 has no status. */
    private static boolean sumsUpRefunds(Entry entry) {
        return entry.getKind() == Entry.Kind.REFUND && entry.hasStatus();
    }
}
