package dev.tallowpay.pricing;

import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.PricedCheckout;
import dev.tallowpay.domain.Quote;
import dev.tallowpay.domain.QuoteLine;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import java.util.function.Consumer;

/**
 * Prices baskets, for quotes and checkouts. Pricing never turns a checkout down: its key may already
 * have a result, which only the store knows. So it tells the ledger what it found, good or bad.
 */
final class Baskets {
    private static final Rejection TOO_LARGE =
            Rejection.newBuilder().setReason(Rejection.Reason.TOTAL_TOO_LARGE).build();

    private final Catalog catalog;
    private final PriceWait priceWait;
    private final Service ledger;

    Baskets(Catalog catalog, PriceWait priceWait, Service ledger) {
        this.catalog = catalog;
        this.priceWait = priceWait;
        this.ledger = ledger;
    }

    void quote(Exchange exchange) {
        BasketView basket = BasketView.of(exchange.view().operation());
        catalog.lookUp(basket, new UnpricedQuote(exchange, basket, priceWait, priceWait.now()));
    }

    void checkout(Exchange exchange) {
        Span checkout = exchange.view().operation();
        BasketView basket = BasketView.of(FieldReader.spanOf(checkout, Checkout.BASKET_FIELD_NUMBER));
        long expectedTotal = FieldReader.integerOf(checkout, Checkout.EXPECTED_TOTAL_FIELD_NUMBER);
        catalog.lookUp(basket, new UnpricedCheckout(this, exchange, basket, expectedTotal, priceWait.now()));
    }

    /** Is answered when it is given its prices. */
    private record UnpricedQuote(Exchange exchange, BasketView basket, PriceWait priceWait, long askedAt)
            implements Consumer<Lookup> {
        @Override
        public void accept(Lookup lookup) {
            switch (lookup) {
                case Lookup.Prices prices -> priced(prices);
                case Lookup.Unknown unknown ->
                    exchange.answer(Response.newBuilder().setRejection(unknown.rejection()));
                case Lookup.Lost lost -> exchange.answer(Response.newBuilder().setRejection(lost.rejection()));
                case Lookup.Failed failed when failed.onCallersShard(exchange) -> exchange.refuse(failed.cause());
                case Lookup.Failed _ ->
                    priceWait.missed(
                            exchange,
                            askedAt,
                            it -> it.answer(Response.newBuilder().setRejection(Lookup.Failed.ELSEWHERE)));
            }
        }

        private void priced(Lookup.Prices prices) {
            long total = basket.total(prices);
            if (total > Limits.MAX_AMOUNT) {
                exchange.answer(Response.newBuilder().setRejection(TOO_LARGE));
                return;
            }
            FieldWriter quote =
                    exchange.writer().begin(Response.QUOTE_FIELD_NUMBER).integer(Quote.TOTAL_FIELD_NUMBER, total);
            for (int i = 0; i < basket.lines().size(); i++) {
                BasketView.Line line = basket.lines().get(i);
                quote.begin(Quote.LINES_FIELD_NUMBER)
                        .span(QuoteLine.SKU_FIELD_NUMBER, line.sku())
                        .integer(QuoteLine.QUANTITY_FIELD_NUMBER, line.quantity())
                        .integer(QuoteLine.PRICE_FIELD_NUMBER, prices.each()[i])
                        .end();
            }
            exchange.answer(quote.end());
        }
    }

    /** Goes on to the ledger when it is given its prices. */
    private record UnpricedCheckout(
            Baskets baskets, Exchange exchange, BasketView basket, long expectedTotal, long askedAt)
            implements Consumer<Lookup> {
        @Override
        public void accept(Lookup lookup) {
            if (PriceWait.defers(exchange, lookup)) {
                return;
            }
            switch (lookup) {
                case Lookup.Prices prices -> priced(prices);
                case Lookup.Unknown unknown -> reject(exchange, unknown.rejection());
                case Lookup.Lost lost -> reject(exchange, lost.rejection());
                case Lookup.Failed failed when failed.onCallersShard(exchange) -> exchange.refuse(failed.cause());
                case Lookup.Failed _ ->
                    baskets.priceWait.missed(exchange, askedAt, it -> reject(it, Lookup.Failed.ELSEWHERE));
            }
        }

        private void priced(Lookup.Prices prices) {
            long total = basket.total(prices);
            if (total != expectedTotal && !prices.afresh()) {
                // A mismatch settles the key for good, and the caller may know a newer price than we do.
                baskets.catalog.readAfresh(basket, this);
                return;
            }
            CallContext context = exchange.call().context();
            forward(
                    context.withDeadline(context.deadline().earlierOf(prices.useBy())),
                    total > Limits.MAX_AMOUNT
                            ? withRejection(TOO_LARGE)
                            : begin().presentInteger(PricedCheckout.TOTAL_FIELD_NUMBER, total),
                    exchange.done());
        }

        private void reject(Exchange through, Rejection rejection) {
            forward(through.call().context(), withRejection(rejection), through.done());
        }

        private FieldWriter withRejection(Rejection rejection) {
            return begin().presentSpan(PricedCheckout.REJECTION_FIELD_NUMBER, Span.of(rejection.toByteArray()));
        }

        private FieldWriter begin() {
            return exchange.view()
                    .writeEnvelope(exchange.writer())
                    .begin(Request.PRICED_CHECKOUT_FIELD_NUMBER)
                    .span(PricedCheckout.MERCHANT_FIELD_NUMBER, basket.merchant())
                    .integer(PricedCheckout.EXPECTED_TOTAL_FIELD_NUMBER, expectedTotal);
        }

        private void forward(CallContext context, FieldWriter priced, Consumer<Reply> done) {
            baskets.ledger.call(
                    new Call(context, exchange.call().shard(), priced.end().finish()), done);
        }
    }
}
