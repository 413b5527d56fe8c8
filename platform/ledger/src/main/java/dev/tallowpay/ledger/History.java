package dev.tallowpay.ledger;

import dev.tallowpay.domain.Event;
import dev.tallowpay.domain.Events;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Page;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Transfers;
import java.util.function.Predicate;

/**
 * Each party's events, one for every change of its balance. They are a gapless feed in the store, and
 * a cursor is a position in it, so a page costs the same however long the history is.
 */
final class History {

    /** Orders are picked out of the events, which saves two rows a checkout. This many more are read to fill a page. */
    private static final int LOOK_AHEAD = 100;

    private History() {}

    static void listEvents(Exchange exchange) {
        Page page = Trusted.parse(Page.parser(), exchange.view().operation());
        exchange.read(
                entries(page, 0), found -> answer(exchange, page, found, Response.EVENTS_FIELD_NUMBER, _ -> true));
    }

    static void listOrders(Exchange exchange) {
        Page page = Trusted.parse(Page.parser(), exchange.view().operation());
        exchange.read(
                entries(page, LOOK_AHEAD),
                found -> answer(exchange, page, found, Response.ORDERS_FIELD_NUMBER, History::isOrder));
    }

    private static boolean isOrder(Span event) {
        return FieldReader.integerOf(event, Event.KIND_FIELD_NUMBER) == Event.Kind.ORDER_VALUE;
    }

    private static Read entries(Page page, int extra) {
        return Read.newBuilder()
                .setPage(Read.Page.newBuilder()
                        .setFeed(Transfers.ACCOUNT)
                        .setAfter(page.getAfter())
                        .setLimit(page.getLimit() + extra))
                .build();
    }

    /** An entry of the feed is an {@link Event} but for its sequence, so it is passed on as it is. */
    private static void answer(Exchange exchange, Page page, Span found, int responseField, Predicate<Span> wanted) {
        long length = FieldReader.sint64Of(found, Found.NUMBER_FIELD_NUMBER);
        if (page.getAfter() > length) {
            // Polling with a cursor from beyond the end would skip every event up to it.
            exchange.answer(Response.newBuilder()
                    .setRejection(Rejection.newBuilder().setReason(Rejection.Reason.UNKNOWN_CURSOR)));
            return;
        }
        FieldWriter events = exchange.writer().begin(responseField);
        long position = page.getAfter();
        int room = page.getLimit();
        for (var entry = new FieldReader(found); entry.seek(Found.ENTRIES_FIELD_NUMBER); position++) {
            if (wanted.test(entry.span())) {
                if (room-- == 0) {
                    break;
                }
                events.begin(Events.EVENTS_FIELD_NUMBER)
                        .integer(Event.SEQUENCE_FIELD_NUMBER, position + 1)
                        .fields(entry.span())
                        .end();
            }
        }
        exchange.answer(events.integer(Events.NEXT_FIELD_NUMBER, position)
                .integer(Events.MORE_FIELD_NUMBER, position < length ? 1 : 0)
                .end());
    }
}
