package dev.tallowpay.gateway.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.tallowpay.domain.Event;
import dev.tallowpay.domain.Events;
import dev.tallowpay.domain.Party;
import java.io.IOException;

/** The JSON of orders and events. A page repeats its names up to 500 times, so they are encoded beforehand. */
final class Pages {
    private static final SerializedString ORDER_ID = new SerializedString("order_id");
    private static final SerializedString SHOPPER = new SerializedString("shopper");
    private static final SerializedString MERCHANT = new SerializedString("merchant");
    private static final SerializedString TOTAL = new SerializedString("total");
    private static final SerializedString SEQUENCE = new SerializedString("sequence");
    private static final SerializedString TYPE = new SerializedString("type");
    private static final SerializedString CHANGE = new SerializedString("change");
    private static final SerializedString COUNTERPARTY = new SerializedString("counterparty");
    private static final SerializedString TIME = new SerializedString("time");

    private interface Entry {
        void write(Event event) throws IOException;
    }

    private final JsonGenerator json;

    Pages(JsonGenerator json) {
        this.json = json;
    }

    void orders(Events page, String caller) throws IOException {
        boolean bought = Party.of(caller) == Party.SHOPPER;
        String own = (bought ? Party.SHOPPER : Party.MERCHANT).id(caller);
        page("orders", page, order -> {
            member(ORDER_ID, order.getOrderId());
            member(SHOPPER, bought ? own : Party.SHOPPER.id(order.getCounterparty()));
            member(MERCHANT, bought ? Party.MERCHANT.id(order.getCounterparty()) : own);
            member(TOTAL, Math.abs(order.getChange()));
        });
    }

    void events(Events page) throws IOException {
        page("events", page, event -> {
            member(SEQUENCE, event.getSequence());
            member(
                    TYPE,
                    switch (event.getKind()) {
                        case ORDER -> "order";
                        case REFUND -> "refund";
                        case TOP_UP -> "top_up";
                        case KIND_UNSPECIFIED, UNRECOGNIZED -> "other";
                    });
            member(CHANGE, event.getChange());
            member(COUNTERPARTY, event.getCounterparty());
            if (!event.getOrderId().isEmpty()) {
                member(ORDER_ID, event.getOrderId());
            }
        });
    }

    private void page(String name, Events page, Entry entry) throws IOException {
        Timestamps timestamps = new Timestamps();
        json.writeArrayFieldStart(name);
        for (Event event : page.getEventsList()) {
            json.writeStartObject();
            entry.write(event);
            byte[] time = timestamps.format(event.getTimeUnixMs());
            json.writeFieldName(TIME);
            json.writeRawUTF8String(time, 0, time.length);
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeStringField("next", Long.toString(page.getNext()));
        json.writeBooleanField("more", page.getMore());
    }

    private void member(SerializedString name, String value) throws IOException {
        json.writeFieldName(name);
        json.writeString(value);
    }

    private void member(SerializedString name, long value) throws IOException {
        json.writeFieldName(name);
        json.writeNumber(value);
    }
}
