package dev.tallowpay.store.model;

import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.Events;
import dev.tallowpay.store.api.v4.EventsQuery;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.KeyStatus;
import dev.tallowpay.store.api.v4.Product;
import dev.tallowpay.store.api.v4.ProductRecord;
import dev.tallowpay.store.api.v4.Products;
import dev.tallowpay.store.api.v4.ProductsQuery;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Text;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Reads, which change nothing that any answer shows. */
final class Queries {
    private Queries() {}

    static Answer answer(Query query, ModelGroup group) {
        OwnerState owner = group.owner(query.getOwner());
        Findings.Builder findings = Findings.newBuilder();
        switch (query.getKindCase()) {
            case ACCOUNT -> findings.setAccount(owner.account());
            case LOOK_UP_KEY -> findings.setKey(key(owner, query.getLookUpKey()));
            case ORDER -> {
                Optional<Entry> sale = owner.sale(query.getOrder());
                if (sale.isEmpty()) {
                    return Answers.rejected(Rejection.Reason.UNKNOWN_ORDER);
                }
                findings.getOrderBuilder()
                        .setSale(event(owner, owner.entries.indexOf(sale.get()) + 1))
                        .setStatus(owner.status(query.getOrder()));
            }
            case EVENTS -> {
                if (Long.compareUnsigned(query.getEvents().getCursor(), owner.entries.size()) > 0) {
                    return Answers.rejected(Rejection.Reason.UNKNOWN_CURSOR);
                }
                findings.setEvents(events(owner, query.getEvents()));
            }
            case FIND_CREDIT -> findings.setCreditFound(hasCredit(owner, query.getFindCredit()));
            case CART -> findings.setCart(Carts.read(owner));
            case PRODUCTS -> findings.setProducts(products(owner, query.getProducts()));
            case PULL -> findings.setPulled(group.streams().pull());
            case PROGRESS -> findings.setProgress(group.streams().progress(group.timeMs()));
            case OVERDUE -> findings.setOverdue(group.stock().overdue(query.getOverdue()));
            case SUPPLY, REVOCATIONS, SHIP_AGAIN, CATALOG, SEQUENCES, TAIL, STANDING, FEED, KIND_NOT_SET ->
                throw new IllegalArgumentException(query.getKindCase() + " is not modelled");
        }
        return Answer.newBuilder().setFindings(findings).build();
    }

    private static KeyStatus key(OwnerState owner, Text key) {
        OwnerState.Settled settled = owner.keys.get(key);
        if (settled != null && settled.decision().getApplied().hasReferredTo()) {
            return KeyStatus.newBuilder()
                    .setReferredTo(settled.decision().getApplied().getReferredTo())
                    .build();
        }
        return settled == null
                ? KeyStatus.getDefaultInstance()
                : KeyStatus.newBuilder()
                        .setState(
                                settled.decision().hasApplied() ? KeyStatus.State.APPLIED : KeyStatus.State.NOT_APPLIED)
                        .setRequestId(settled.decision().getRequestId())
                        .build();
    }

    private static boolean hasCredit(OwnerState owner, CreditQuery credit) {
        if (credit.getRevokedBeforeS() != 0) {
            return owner.revokedBeforeS >= credit.getRevokedBeforeS();
        }
        return owner.entries.stream()
                .anyMatch(entry -> entry.getKind() == Entry.Kind.TOP_UP
                        && entry.getCounterparty().equals(credit.getPayer())
                        && entry.getSerial().equals(credit.getSerial()));
    }

    private static Events events(OwnerState owner, EventsQuery query) {
        int step = query.getNewestFirst() ? -1 : 1;
        long end = query.getNewestFirst() ? 0 : owner.entries.size() + 1;
        long at = query.getNewestFirst() && query.getCursor() == 0 ? owner.entries.size() + 1 : query.getCursor();
        Events.Builder events = Events.newBuilder().setNext(query.getCursor());
        int orders = 0;
        for (int looked = 0; looked < query.getLimit() && at + step != end; looked++) {
            at += step;
            Event.Builder event = event(owner, at);
            if (!query.getOrdersOnly()) {
                events.addEvents(event);
            } else if (event.getEntry().getKind() == Entry.Kind.ORDER) {
                event.getEntryBuilder().setStatus(owner.status(owner.orderOf(event.getEntry())));
                events.addEvents(event);
            }
            events.setNext(at);
            if (event.getEntry().getKind() == Entry.Kind.ORDER && ++orders == query.getMostOrders()) {
                break;
            }
        }
        return events.setMore(at + step != end).build();
    }

    private static Event.Builder event(OwnerState owner, long sequence) {
        Entry entry = owner.entries.get((int) sequence - 1);
        return Event.newBuilder()
                .setSequence(sequence)
                .setEntry(entry.toBuilder().clearKey().clearReservation());
    }

    private static Products products(OwnerState merchant, ProductsQuery query) {
        List<Product> found = (query.getSkusCount() > 0
                        ? query.getSkusList().stream()
                                .map(merchant.products::get)
                                .filter(Objects::nonNull)
                        : merchant.products.tailMap(query.getAfter(), false).values().stream())
                .map(ProductRecord::getProduct)
                .toList();
        int taken = query.getSkusCount() > 0 ? found.size() : Math.min(found.size(), query.getLimit());
        return Products.newBuilder()
                .addAllProducts(found.subList(0, taken))
                .setMore(taken < found.size())
                .build();
    }
}
