package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Event;
import dev.tallowpay.domain.Events;
import dev.tallowpay.domain.Party;
import dev.tallowpay.gateway.json.JsonWriter;
import java.util.function.Consumer;

/** The JSON of orders and events. */
final class Pages {

    private final JsonWriter json;

    Pages(JsonWriter json) {
        this.json = json;
    }

    void orders(Events page, String caller) {
        boolean bought = Party.of(caller) == Party.SHOPPER;
        String own = (bought ? Party.SHOPPER : Party.MERCHANT).id(caller);
        page("orders", page, order -> {
            json.member("order_id", order.getOrderId());
            json.member("shopper", bought ? own : Party.SHOPPER.id(order.getCounterparty()));
            json.member("merchant", bought ? Party.MERCHANT.id(order.getCounterparty()) : own);
            json.member("total", Math.abs(order.getChange()));
        });
    }

    void events(Events page) {
        page("events", page, event -> {
            json.member("sequence", event.getSequence());
            json.member(
                    "type",
                    switch (event.getKind()) {
                        case ORDER -> "order";
                        case REFUND -> "refund";
                        case TOP_UP -> "top_up";
                        case KIND_UNSPECIFIED, UNRECOGNIZED -> "other";
                    });
            json.member("change", event.getChange());
            json.member("counterparty", event.getCounterparty());
            if (event.getKind() != Event.Kind.TOP_UP && !event.getOrderId().isEmpty()) {
                json.member("order_id", event.getOrderId());
            }
        });
    }

    private void page(String name, Events page, Consumer<Event> entry) {
        Timestamps timestamps = new Timestamps();
        json.beginArray(name);
        for (Event event : page.getEventsList()) {
            json.beginObject();
            entry.accept(event);
            json.member("time", timestamps.format(event.getTimeUnixMs()));
            json.endObject();
        }
        json.endArray();
        json.member("next", Long.toString(page.getNext()));
        json.member("more", page.getMore());
    }
}
