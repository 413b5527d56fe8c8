package dev.tallowpay.store.cut;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.OrderStep;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderEntry;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Party;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What makes the parties of one order agree again. Each gets the steps of a held order that only others have, as far as they fit
 * what it has: no sale gets a second funding or a second end. A merchant also gets the refunds of any order, which it could else pay again. Payments, the credits of orders that were paid at once, and the credits of
 * refunds stay lost. See journal/losses.md.
 */
public final class OrderRepair {
    private final Party merchant;
    private final Party shopper;
    private final OrderId id;
    private final Map<Party, Map<OrderStep, Entry>> sides = new HashMap<>();

    /** One side of each step: the one that tells most of its money. */
    private final SortedMap<OrderStep, OrderEntry> steps = new TreeMap<>(OrderStep.IN_ORDER);

    private final List<OrderEntry> restored = new ArrayList<>();
    private final List<OrderEntry> unsettled = new ArrayList<>();

    /** @param entries all that the parties have of it, or will get */
    OrderRepair(List<OrderEntry> entries) {
        merchant = SaleLines.merchantOf(entries.getFirst());
        shopper = SaleLines.shopperOf(entries.getFirst());
        id = OrderId.newBuilder()
                .setShopper(shopper.getShopper())
                .setSerial(entries.getFirst().getEntry().getSerial())
                .build();
        for (OrderEntry side : entries) {
            OrderStep step = OrderStep.of(side.getEntry());
            sideOf(side.getOwner()).put(step, side.getEntry());
            steps.merge(
                    step,
                    side,
                    (one, other) ->
                            one.getOwner().hasShopper() || other.getOwner().hasMerchant() ? other : one);
        }
        steps.forEach((step, known) -> giveTo(merchant, step, known));
        steps.forEach((step, known) -> giveTo(shopper, step, known));
        steps.forEach((step, known) -> {
            String funder = known.getEntry().getStatus().getFunder();
            if (!funder.isEmpty() && amountOf(known) != 0) {
                giveTo(Names.operator(funder), step, known);
            }
        });
    }

    public Party merchant() {
        return merchant;
    }

    public OrderId id() {
        return id;
    }

    /** To be given to their owners, in this order. */
    public List<OrderEntry> restored() {
        return restored;
    }

    /** The entries that their owners go on without. */
    public List<OrderEntry> unsettled() {
        return unsettled;
    }

    /** Whether nothing that the shopper has leads to the merchant's copy. */
    public boolean hasLostItsPayment() {
        return count(merchant, OrderRepair::isSale) > 0 && count(shopper, OrderRepair::isSale) == 0;
    }

    /** What a merchant's entry gives the shopper or the funder. That is negative for a sale or a funding. */
    static long sentBy(Entry ofMerchant) {
        return -ofMerchant.getChange() - ofMerchant.getHeldChange() - ofMerchant.getFeeChange();
    }

    private void giveTo(Party party, OrderStep step, OrderEntry known) {
        if (sideOf(party).containsKey(step)) {
            return;
        }
        Entry entry = entryFor(party, known);
        boolean fits = party.hasMerchant() ? fitsTheMerchant(entry) : fitsAnother(party, entry);
        if (fits) {
            sideOf(party).put(step, entry);
        }
        (fits ? restored : unsettled)
                .add(OrderEntry.newBuilder().setOwner(party).setEntry(entry).build());
    }

    private boolean fitsTheMerchant(Entry entry) {
        boolean open = count(merchant, OrderTerms::opensHold) > count(merchant, SaleLines::endsHold);
        return switch (entry.getKind()) {
            case ORDER -> OrderTerms.opensHold(entry) && !wasUndoneInWhatIsLost(entry);
            case FUNDING ->
                open
                        && count(merchant, OrderRepair::isFunding)
                                < count(merchant, sale -> sale.getTerms().getCard());
            // Without its key, a replay could not be told from a new refund, and would debit the merchant again.
            case REFUND ->
                entry.getStatus().hasKey()
                        && count(
                                        merchant,
                                        later -> isRefund(later)
                                                && later.getStatus().getVersion()
                                                        >= entry.getStatus().getVersion())
                                == 0;
            default -> open;
        };
    }

    /** Its money and its units are where they were, so the merchant has no use for it. */
    private boolean wasUndoneInWhatIsLost(Entry sale) {
        return steps.tailMap(OrderStep.of(sale)).entrySet().stream()
                .filter(step -> SaleLines.endsHold(step.getValue().getEntry())
                        && !sideOf(merchant).containsKey(step.getKey()))
                .findFirst()
                .filter(end -> end.getValue().getEntry().getStatus().getState() != OrderStatus.State.PAID)
                .isPresent();
    }

    /** A refund's replay tells its merchant that the credit is lost for good, and the merchant may have made up for it. */
    private boolean fitsAnother(Party party, Entry entry) {
        if (isSale(entry) || isRefund(entry)) {
            return false;
        }
        if (party.hasShopper() && count(party, sale -> isSale(sale) && sale.getTimeMs() <= entry.getTimeMs()) == 0) {
            return false;
        }
        Predicate<Entry> alike =
                isFunding(entry) ? OrderRepair::isFunding : end -> SaleLines.endsHold(end) && !isFunding(end);
        long sales = steps.keySet().stream()
                .filter(step -> step.kind() == Entry.Kind.ORDER)
                .count();
        return count(party, alike) < sales;
    }

    private Entry entryFor(Party party, OrderEntry known) {
        Entry.Builder entry = known.getEntry().toBuilder()
                .clearChange()
                .clearHeldChange()
                .clearFeeChange()
                .setCounterparty(party.hasShopper() ? merchant : shopper);
        long amount = amountOf(known);
        if (!party.hasMerchant()) {
            return entry.setChange(
                            party.hasShopper() && !entry.getStatus().getFunder().isEmpty() ? 0 : amount)
                    .build();
        }
        OrderStatus status = entry.getStatus();
        if (isRefund(known.getEntry()) || (isSale(known.getEntry()) && !OrderTerms.opensHold(known.getEntry()))) {
            return entry.setChange(-amount).build();
        }
        return entry.setChange(status.getCaptured() - status.getFee())
                .setFeeChange(status.getFee())
                .setHeldChange(-amount - status.getCaptured())
                .build();
    }

    /** What the step gave whoever pays for the order. The shopper's side of a card order has no money, so that follows from the total. */
    private long amountOf(OrderEntry known) {
        Entry entry = known.getEntry();
        if (known.getOwner().hasMerchant()) {
            return sentBy(entry);
        }
        if (known.getOwner().hasOperator() || entry.getStatus().getFunder().isEmpty() || isRefund(entry)) {
            return entry.getChange();
        }
        long total = steps.values().stream()
                .map(OrderEntry::getEntry)
                .filter(OrderRepair::isSale)
                .mapToLong(OrderTerms::totalOf)
                .findFirst()
                .orElse(entry.getStatus().getCaptured());
        return isFunding(entry) ? -total : total - entry.getStatus().getCaptured();
    }

    private Map<OrderStep, Entry> sideOf(Party party) {
        return sides.computeIfAbsent(party, _ -> new HashMap<>());
    }

    private long count(Party party, Predicate<Entry> which) {
        return sideOf(party).values().stream().filter(which).count();
    }

    private static boolean isSale(Entry entry) {
        return entry.getKind() == Entry.Kind.ORDER;
    }

    private static boolean isFunding(Entry entry) {
        return entry.getKind() == Entry.Kind.FUNDING;
    }

    private static boolean isRefund(Entry entry) {
        return entry.getKind() == Entry.Kind.REFUND;
    }
}
