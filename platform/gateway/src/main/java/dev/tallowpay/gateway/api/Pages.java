package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Events;
import dev.tallowpay.domain.FeedSlice;
import dev.tallowpay.domain.OrderIds;
import dev.tallowpay.domain.Party;
import dev.tallowpay.gateway.json.JsonWriter;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.FeedIds;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.v4.Adjustment;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.FeedEvent;
import dev.tallowpay.store.api.v4.FeedEvents;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Terms;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The JSON of orders and events, as one party sees them. */
final class Pages {
    private final JsonWriter json;
    private final String caller;
    private final Timestamps timestamps;

    Pages(JsonWriter json, String caller) {
        this(json, caller, new Timestamps());
    }

    private Pages(JsonWriter json, String caller, Timestamps timestamps) {
        this.timestamps = timestamps;
        this.json = json;
        this.caller = caller;
    }

    static void items(JsonWriter json, List<OrderLine> lines) {
        json.beginArray("items");
        for (OrderLine line : lines) {
            json.beginObject();
            json.member("sku", line.getSku());
            json.member("quantity", line.getQuantity());
            json.member("price", line.getPrice());
            json.endObject();
        }
        json.endArray();
    }

    /** Each event is as its merchant sees it, with what an operator needs besides. */
    static void feed(JsonWriter json, FeedSlice page) {
        Timestamps timestamps = new Timestamps();
        json.beginArray("events");
        for (FeedEvent event : Trusted.parse(
                        FeedEvents.parser(), Span.of(page.getEvents().toByteArray()))
                .getEventsList()) {
            Entry entry = event.getEntry();
            json.beginObject();
            json.member("id", FeedIds.of(event));
            json.member("merchant", event.getMerchant());
            new Pages(json, Party.MERCHANT.subject(event.getMerchant()), timestamps).event(event.getSequence(), entry);
            if (entry.getKind() == Entry.Kind.ORDER) {
                items(json.member("total", OrderTerms.totalOf(entry)), entry.getLinesList());
            }
            json.endObject();
        }
        json.endArray();
        json.member("next", FeedQueries.spell(page.getNext()));
        json.member("more", page.getMore());
    }

    void orders(Events page) {
        page("orders", page, event -> order(event.getEntry()));
    }

    void events(Events page) {
        page("events", page, event -> event(event.getSequence(), event.getEntry()));
        json.member("complete_through", timestamps.format(page.getCompleteThroughMs()));
    }

    void order(Entry sale) {
        boolean bought = Party.of(caller) == Party.SHOPPER;
        OrderStatus status = sale.getStatus();
        json.member("order_id", OrderIds.of(caller, sale));
        json.member(
                "shopper",
                bought ? Party.SHOPPER.id(caller) : sale.getCounterparty().getShopper());
        json.member("merchant", bought ? sale.getCounterparty().getMerchant() : Party.MERCHANT.id(caller));
        json.member("total", OrderTerms.totalOf(sale));
        json.member("time", timestamps.format(sale.getTimeMs()));
        items(json, sale.getLinesList());
        if (sale.getReference().isEmpty()) {
            json.nullMember("reference");
        } else {
            json.member("reference", sale.getReference());
        }
        json.member(
                "state",
                switch (status.getState()) {
                    case PAID -> "paid";
                    case HELD -> "held";
                    case VOIDED -> "voided";
                    case EXPIRED -> "expired";
                    case UNFUNDED -> "unfunded";
                    case UNRECOGNIZED -> throw new IllegalArgumentException("unknown state of an order");
                });
        json.member("captured", status.getCaptured());
        json.member("refunded", status.getRefunded());
        if (sale.hasTerms()) {
            terms(sale.getTerms());
            json.member("fee_captured", status.getFee());
            json.member("fee_refunded", status.getFeeRefunded());
        }
        if (status.getState() == OrderStatus.State.UNFUNDED) {
            json.member("expires", timestamps.format(sale.getTerms().getExpiresMs()));
        } else if (status.getState() == OrderStatus.State.HELD) {
            long sinceSale = sale.getTimeMs() + TimeUnit.SECONDS.toMillis(sale.getHoldS());
            json.member("expires", timestamps.format(sale.getTerms().getCard() ? status.getHeldUntilMs() : sinceSale));
        }
    }

    private void terms(Terms terms) {
        json.beginArray("adjustments");
        for (Adjustment adjustment : terms.getAdjustmentsList()) {
            json.beginObject();
            json.member("kind", adjustment.getKind().name().toLowerCase(Locale.ROOT));
            json.member("amount", adjustment.getAmount());
            json.endObject();
        }
        json.endArray();
        json.member("fee", terms.getFee());
        json.member("funding", terms.getCard() ? "card" : "balance");
    }

    private void event(long sequence, Entry entry) {
        json.member("sequence", sequence);
        json.member(
                "type",
                switch (entry.getKind()) {
                    case ORDER -> "order";
                    case REFUND -> "refund";
                    case TOP_UP -> "top_up";
                    case PAYOUT -> "payout";
                    case CAPTURE -> "capture";
                    case VOID -> "void";
                    case EXPIRY -> "expiry";
                    case FUNDING -> "funding";
                    case FEES -> "fees";
                    case LOSS, UNRECOGNIZED -> "other";
                });
        json.member("change", entry.getChange());
        if (entry.getHeldChange() != 0) {
            json.member("held_change", entry.getHeldChange());
        }
        if (entry.getFeeChange() != 0) {
            json.member("fee_change", entry.getFeeChange());
        }
        if (entry.hasTerms()) {
            terms(entry.getTerms());
        }
        json.member("counterparty", Names.subject(entry.getCounterparty()));
        switch (entry.getKind()) {
            case ORDER, REFUND, CAPTURE, VOID, EXPIRY, FUNDING -> json.member("order_id", OrderIds.of(caller, entry));
            case TOP_UP, PAYOUT, LOSS, FEES, UNRECOGNIZED -> {}
        }
        Results.reference(json, entry.getReference());
        json.member("time", timestamps.format(entry.getTimeMs()));
    }

    private void page(String name, Events page, Consumer<Event> entry) {
        json.beginArray(name);
        for (Event event : page.getEventsList()) {
            json.beginObject();
            entry.accept(event);
            json.endObject();
        }
        json.endArray();
        json.member("next", new HistoryCursor(page.getNext(), page.getNextDigest()).spell());
        json.member("more", page.getMore());
    }
}
