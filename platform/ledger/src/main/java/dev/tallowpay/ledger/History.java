package dev.tallowpay.ledger;

import com.google.protobuf.ByteString;
import dev.tallowpay.domain.Event;
import dev.tallowpay.domain.Events;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Page;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Transfers;
import java.util.function.Function;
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
        Page page = exchange.request().getListEvents();
        list(exchange, page, 0, found -> Response.newBuilder().setEvents(pick(page, found, _ -> true)));
    }

    static void listOrders(Exchange exchange) {
        Page page = exchange.request().getListOrders();
        list(
                exchange,
                page,
                LOOK_AHEAD,
                found -> Response.newBuilder()
                        .setOrders(pick(page, found, event -> event.getKind() == Event.Kind.ORDER)));
    }

    /** Polling with a cursor from beyond the end would skip every event up to it. */
    private static void list(Exchange exchange, Page page, int extra, Function<Found, Response.Builder> answer) {
        exchange.read(
                entries(page, extra),
                found -> page.getAfter() <= found.getNumber()
                        ? answer.apply(found)
                        : Response.newBuilder()
                                .setRejection(Rejection.newBuilder().setReason(Rejection.Reason.UNKNOWN_CURSOR)));
    }

    private static Read entries(Page page, int extra) {
        return Read.newBuilder()
                .setPage(Read.Page.newBuilder()
                        .setFeed(Transfers.ACCOUNT)
                        .setAfter(page.getAfter())
                        .setLimit(page.getLimit() + extra))
                .build();
    }

    private static Events.Builder pick(Page page, Found found, Predicate<Event> wanted) {
        Events.Builder events = Events.newBuilder();
        long position = page.getAfter();
        for (ByteString entry : found.getEntriesList()) {
            Event event = Trusted.parse(Event.parser(), entry);
            if (wanted.test(event)) {
                if (events.getEventsCount() == page.getLimit()) {
                    break;
                }
                events.addEvents(event.toBuilder().setSequence(position + 1));
            }
            position++;
        }
        return events.setNext(position).setMore(position < found.getNumber());
    }
}
