package dev.tallowpay.pricing;

import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Item;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.PricedCheckout;
import dev.tallowpay.domain.Quote;
import dev.tallowpay.domain.QuoteLine;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Service;
import java.util.ArrayList;
import java.util.List;

/**
 * Prices baskets, for quotes and checkouts. Pricing never turns a checkout down: its key may already
 * have a result, which only the store knows. So it tells the ledger what it found, good or bad.
 */
final class Baskets {
    private static final Rejection TOO_LARGE =
            Rejection.newBuilder().setReason(Rejection.Reason.TOTAL_TOO_LARGE).build();

    private final Catalog catalog;
    private final Service ledger;

    Baskets(Catalog catalog, Service ledger) {
        this.catalog = catalog;
        this.ledger = ledger;
    }

    void quote(Exchange exchange) {
        Basket basket = exchange.request().getQuote();
        catalog.lookUp(basket.getMerchant(), skus(basket), lookup -> {
            switch (lookup) {
                case Lookup.Failed failed -> exchange.refuse(failed.cause());
                case Lookup.Unknown unknown ->
                    exchange.answer(Response.newBuilder().setRejection(unknown.rejection()));
                case Lookup.Prices prices -> exchange.answer(quoted(basket, prices));
            }
        });
    }

    void checkout(Exchange exchange) {
        Basket basket = exchange.request().getCheckout().getBasket();
        catalog.lookUp(basket.getMerchant(), skus(basket), lookup -> priced(exchange, lookup));
    }

    private void priced(Exchange exchange, Lookup lookup) {
        Checkout checkout = exchange.request().getCheckout();
        Basket basket = checkout.getBasket();
        CallContext context = exchange.call().context();
        PricedCheckout.Builder priced = PricedCheckout.newBuilder()
                .setMerchant(basket.getMerchant())
                .setExpectedTotal(checkout.getExpectedTotal());
        switch (lookup) {
            case Lookup.Failed failed -> exchange.refuse(failed.cause());
            case Lookup.Unknown unknown -> forward(exchange, context, priced.setRejection(unknown.rejection()));
            case Lookup.Prices prices -> {
                long total = total(basket, prices);
                if (total != checkout.getExpectedTotal() && !prices.afresh()) {
                    // A mismatch settles the key for good, and the caller may know a newer price than we do.
                    catalog.readAfresh(basket.getMerchant(), skus(basket), fresh -> priced(exchange, fresh));
                } else {
                    forward(
                            exchange,
                            context.withDeadline(context.deadline().earlierOf(prices.useBy())),
                            total > Limits.MAX_AMOUNT ? priced.setRejection(TOO_LARGE) : priced.setTotal(total));
                }
            }
        }
    }

    private void forward(Exchange exchange, CallContext context, PricedCheckout.Builder priced) {
        Request request =
                exchange.request().toBuilder().setPricedCheckout(priced).build();
        ledger.call(new Call(context, exchange.call().shard(), request.toByteArray()), exchange.done());
    }

    private static Response.Builder quoted(Basket basket, Lookup.Prices prices) {
        Quote.Builder quote = Quote.newBuilder().setTotal(total(basket, prices));
        if (quote.getTotal() > Limits.MAX_AMOUNT) {
            return Response.newBuilder().setRejection(TOO_LARGE);
        }
        for (int i = 0; i < basket.getItemsCount(); i++) {
            Item item = basket.getItems(i);
            quote.addLines(QuoteLine.newBuilder()
                    .setSku(item.getSku())
                    .setQuantity(item.getQuantity())
                    .setPrice(prices.each()[i]));
        }
        return Response.newBuilder().setQuote(quote);
    }

    /** The limits on lines, quantities and prices keep this within a long. */
    private static long total(Basket basket, Lookup.Prices prices) {
        long total = 0;
        for (int i = 0; i < basket.getItemsCount(); i++) {
            total += prices.each()[i] * basket.getItems(i).getQuantity();
        }
        return total;
    }

    private static List<String> skus(Basket basket) {
        List<String> skus = new ArrayList<>(basket.getItemsCount());
        basket.getItemsList().forEach(item -> skus.add(item.getSku()));
        return skus;
    }
}
