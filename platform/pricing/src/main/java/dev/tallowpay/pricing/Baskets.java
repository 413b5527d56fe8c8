package dev.tallowpay.pricing;

import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.PricedCheckout;
import dev.tallowpay.domain.Quote;
import dev.tallowpay.domain.QuoteLine;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.RequestView;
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

    private final FieldWriter writer = new FieldWriter();
    private final Catalog catalog;
    private final Service ledger;

    Baskets(Catalog catalog, Service ledger) {
        this.catalog = catalog;
        this.ledger = ledger;
    }

    void quote(RequestView request, Consumer<Reply> done) {
        BasketView basket = BasketView.of(request.operation());
        catalog.lookUp(
                basket,
                lookup -> done.accept(
                        switch (lookup) {
                            case Lookup.Prices prices -> quoted(basket, prices);
                            case Lookup.Unknown unknown -> rejected(unknown.rejection());
                            case Lookup.Failed failed -> new Reply.Refused(failed.cause());
                        }));
    }

    void checkout(Call call, RequestView request, Consumer<Reply> done) {
        Span basket = Span.EMPTY;
        long expectedTotal = 0;
        for (var field = new FieldReader(request.operation()); field.next(); ) {
            switch (field.number()) {
                case Checkout.BASKET_FIELD_NUMBER -> basket = field.span();
                case Checkout.EXPECTED_TOTAL_FIELD_NUMBER -> expectedTotal = field.integer();
                default -> {}
            }
        }
        var checkout = new UnpricedCheckout(call, request, BasketView.of(basket), expectedTotal, done);
        catalog.lookUp(checkout.basket, checkout);
    }

    private Reply quoted(BasketView basket, Lookup.Prices prices) {
        long total = basket.total(prices);
        if (total > Limits.MAX_AMOUNT) {
            return rejected(TOO_LARGE);
        }
        writer.begin(Response.QUOTE_FIELD_NUMBER).integer(Quote.TOTAL_FIELD_NUMBER, total);
        for (int i = 0; i < basket.lines().size(); i++) {
            BasketView.Line line = basket.lines().get(i);
            writer.begin(Quote.LINES_FIELD_NUMBER)
                    .span(QuoteLine.SKU_FIELD_NUMBER, line.sku())
                    .integer(QuoteLine.QUANTITY_FIELD_NUMBER, line.quantity())
                    .integer(QuoteLine.PRICE_FIELD_NUMBER, prices.each()[i])
                    .end();
        }
        return new Reply.Answer(writer.end().finish());
    }

    private static Reply rejected(Rejection rejection) {
        return Reply.Answer.of(Response.newBuilder().setRejection(rejection).build());
    }

    /** Goes on to the ledger when it is given its prices. */
    private final class UnpricedCheckout implements Consumer<Lookup> {
        private final Call call;
        private final RequestView request;
        private final BasketView basket;
        private final long expectedTotal;
        private final Consumer<Reply> done;

        UnpricedCheckout(Call call, RequestView request, BasketView basket, long expectedTotal, Consumer<Reply> done) {
            this.call = call;
            this.request = request;
            this.basket = basket;
            this.expectedTotal = expectedTotal;
            this.done = done;
        }

        @Override
        public void accept(Lookup lookup) {
            switch (lookup) {
                case Lookup.Prices prices -> priced(prices);
                case Lookup.Unknown unknown -> forward(call.context(), withRejection(unknown.rejection()));
                case Lookup.Failed failed -> done.accept(new Reply.Refused(failed.cause()));
            }
        }

        private void priced(Lookup.Prices prices) {
            long total = basket.total(prices);
            if (total != expectedTotal && !prices.afresh()) {
                // A mismatch settles the key for good, and the caller may know a newer price than we do.
                catalog.readAfresh(basket, this);
                return;
            }
            CallContext context = call.context();
            forward(
                    context.withDeadline(context.deadline().earlierOf(prices.useBy())),
                    total > Limits.MAX_AMOUNT
                            ? withRejection(TOO_LARGE)
                            : begin().presentInteger(PricedCheckout.TOTAL_FIELD_NUMBER, total));
        }

        private FieldWriter withRejection(Rejection rejection) {
            return begin().presentSpan(PricedCheckout.REJECTION_FIELD_NUMBER, Span.of(rejection.toByteArray()));
        }

        private FieldWriter begin() {
            return request.writeEnvelope(writer)
                    .begin(Request.PRICED_CHECKOUT_FIELD_NUMBER)
                    .span(PricedCheckout.MERCHANT_FIELD_NUMBER, basket.merchant())
                    .integer(PricedCheckout.EXPECTED_TOTAL_FIELD_NUMBER, expectedTotal);
        }

        private void forward(CallContext context, FieldWriter priced) {
            ledger.call(new Call(context, call.shard(), priced.end().finish()), done);
        }
    }
}
