package dev.tallowpay.ledger;

import dev.tallowpay.domain.Events;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.OrderIds;
import dev.tallowpay.domain.Page;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.EventsQuery;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.Order;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Query;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads orders. Each of the two parties has a copy in its own history, and the merchant's is the first to change. */
final class Orders {
    /** Orders are picked out of the events, which saves an index. This many more are looked at to fill a page. */
    private static final int LOOK_AHEAD = 100;

    private Orders() {}

    static void list(Exchange exchange) {
        Page page = Trusted.parse(Page.parser(), exchange.view().operation());
        EventsQuery.Builder query = EventsQuery.newBuilder()
                .setCursor(page.getAfter())
                .setDigest(page.getAfterDigest())
                .setLimit(page.getLimit() + LOOK_AHEAD)
                // One more shows whether the page is the last.
                .setMostOrders(page.getLimit() + 1)
                .setNewestFirst(page.getNewestFirst())
                .setOrdersOnly(true);
        exchange.read(Query.newBuilder().setEvents(query), findings -> {
            FieldWriter orders = exchange.writer().begin(Response.ORDERS_FIELD_NUMBER);
            exchange.answer(writePage(orders, page, FieldReader.spanOf(findings, Findings.EVENTS_FIELD_NUMBER))
                    .end());
        });
    }

    /** A page that has no room for all that was found ends at its last order. */
    private static FieldWriter writePage(FieldWriter out, Page page, Span found) {
        long digest = FieldReader.integerOf(found, Events.NEXT_DIGEST_FIELD_NUMBER);
        int room = page.getLimit();
        Span shown = Span.EMPTY;
        for (var order = new FieldReader(found); order.seek(Events.EVENTS_FIELD_NUMBER); room--) {
            if (room == 0) {
                Event last = Trusted.parse(Event.parser(), shown);
                return out.integer(Events.NEXT_FIELD_NUMBER, last.getSequence())
                        .integer(Events.MORE_FIELD_NUMBER, 1)
                        .integer(
                                Events.NEXT_DIGEST_FIELD_NUMBER,
                                digest == EventDigests.NONE ? digest : EventDigests.of(last.getEntry()));
            }
            shown = order.span();
            out.presentSpan(Events.EVENTS_FIELD_NUMBER, shown);
        }
        return out.integer(Events.NEXT_FIELD_NUMBER, FieldReader.integerOf(found, Events.NEXT_FIELD_NUMBER))
                .integer(Events.MORE_FIELD_NUMBER, FieldReader.integerOf(found, Events.MORE_FIELD_NUMBER))
                .integer(Events.NEXT_DIGEST_FIELD_NUMBER, digest);
    }

    static void read(Exchange exchange) {
        read(
                exchange,
                exchange.request().getReadOrder().getOrderId(),
                exchange.view().caller());
    }

    /** The id names only the shopper, whose copy names the merchant. */
    static void readAsItsMerchant(Exchange operators) {
        Exchange exchange = OtherShards.forCallsOf(operators);
        String id = exchange.request().getReadAnyOrder().getOrderId();
        OrderId order = OrderIds.parse(id);
        if (order == null) {
            exchange.answer(Rejection.Reason.UNKNOWN_ORDER);
            return;
        }
        exchange.query(OrderIds.shopperOf(order), Query.newBuilder().setOrder(order), bytes -> {
            Answer answer = Trusted.parse(Answer.parser(), bytes);
            Span merchant = sellerOfLostPayment(id, answer);
            if (merchant != null) {
                read(exchange, id, merchant);
            } else if (answer.hasFindings()) {
                Entry sale = answer.getFindings().getOrder().getSale().getEntry();
                read(exchange, id, Span.of(Names.subject(sale.getCounterparty())));
            } else if (isUnknown(answer)) {
                exchange.deny(Rejection.Reason.UNKNOWN_ORDER, mayLackSome(answer));
            } else {
                exchange.passOnRejection(bytes);
            }
        });
    }

    /** The merchant who has the order, by its shopper's answer, if the shopper's own copy went with a loss. */
    static @Nullable Span sellerOfLostPayment(String id, Answer ofShopper) {
        return ofShopper.getOtherSellersList().stream()
                .map(merchant -> Span.of(Party.MERCHANT.subject(merchant)))
                .filter(merchant -> OrderIds.parse(id, merchant) != null)
                .findFirst()
                .orElse(null);
    }

    private static void read(Exchange exchange, String id, Span caller) {
        boolean sold = Party.MERCHANT.isKindOf(caller);
        OrderId order = sold ? OrderIds.parse(id, caller) : OrderIds.parse(id);
        if (order == null || !(sold || OrderIds.shopperOf(order).text().equals(caller.text()))) {
            exchange.answer(Rejection.Reason.UNKNOWN_ORDER);
            return;
        }
        exchange.query(caller, Query.newBuilder().setOrder(order), bytes -> {
            Answer answer = Trusted.parse(Answer.parser(), bytes);
            if (sold && (isUnknown(answer) || answer.getFromOldData())) {
                readShoppersCopy(exchange, caller, order, answer.getFromOldData());
            } else if (answer.hasFindings()) {
                show(
                        exchange,
                        caller,
                        order,
                        answer,
                        sale -> OrderIds.of(caller.text(), sale).equals(id));
            } else {
                exchange.passOnRejection(bytes);
            }
        });
    }

    /** A shopper can tell its merchant of an order sooner than settlement does. */
    private static void readShoppersCopy(Exchange exchange, Span merchant, OrderId order, boolean merchantsIsOld) {
        Runnable unsure = () -> exchange.answer(Rejection.Reason.ORDER_NOT_SETTLED);
        exchange.with(exchange.call(), _ -> unsure.run())
                .query(OrderIds.shopperOf(order), Query.newBuilder().setOrder(order), bytes -> {
                    Answer answer = Trusted.parse(Answer.parser(), bytes);
                    if (answer.hasFindings()) {
                        show(
                                exchange,
                                merchant,
                                order,
                                answer,
                                sale -> Names.subject(sale.getCounterparty()).equals(merchant.text()));
                    } else if (isUnknown(answer)) {
                        exchange.deny(Rejection.Reason.UNKNOWN_ORDER, merchantsIsOld || answer.getFromOldData());
                    } else {
                        unsure.run();
                    }
                });
    }

    /** Whether its owner may yet get back entries that went with a loss. */
    static boolean mayLackSome(Answer answer) {
        return answer.getFromOldData() || answer.getUnreconciled();
    }

    static boolean isUnknown(Answer answer) {
        return answer.getRejection().getReasonValue() == Rejection.Reason.UNKNOWN_ORDER_VALUE;
    }

    /** The store finds an order by its shopper and serial alone, so it may be one with another merchant than was asked for. */
    private static void show(Exchange exchange, Span party, OrderId id, Answer answer, Predicate<Entry> wanted) {
        Order order = answer.getFindings().getOrder();
        Entry sale = order.getSale().getEntry();
        if (answer.getFromOldData()) {
            exchange.answer(Rejection.Reason.HISTORY_LOST);
        } else if (wanted.test(sale)) {
            Entry.Builder shown = sale.toBuilder().setStatus(order.getStatus());
            if (Party.MERCHANT.isKindOf(party)) {
                // It may be the shopper's copy.
                shown.setCounterparty(Names.shopper(id.getShopper()));
            }
            exchange.answer(Response.newBuilder()
                    .setOrder(shown)
                    .setSeenBy(party.hasBytesOf(exchange.view().caller()) ? "" : party.text()));
        } else {
            exchange.answer(Rejection.Reason.UNKNOWN_ORDER);
        }
    }
}
