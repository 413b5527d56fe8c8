package dev.tallowpay.pricing;

import com.google.protobuf.MessageLite;
import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.PricedCheckout;
import dev.tallowpay.domain.Quote;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Decline;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Prices baskets, for quotes and checkouts. Pricing never turns a checkout down: its key may already
 * have a result, which only the store knows. So it tells the ledger what it found, good or bad.
 */
final class Baskets {
    private static final Rejection TOO_LARGE =
            Rejection.newBuilder().setReason(Rejection.Reason.TOTAL_TOO_LARGE).build();

    private final Node node;
    private final Catalog catalog;
    private final Service ledger;

    Baskets(Node node, Catalog catalog, Service ledger) {
        this.node = node;
        this.catalog = catalog;
        this.ledger = ledger;
    }

    void quote(Exchange exchange) {
        BasketView basket = BasketView.of(exchange.view().operation());
        catalog.lookUp(basket, new UnpricedQuote(this, exchange, basket));
    }

    void checkout(Exchange exchange) {
        UnpricedCheckout checkout = unpriced(exchange);
        catalog.lookUp(checkout.basket, checkout);
    }

    private UnpricedCheckout unpriced(Exchange exchange) {
        Span checkout = exchange.view().operation();
        BasketView basket = BasketView.of(FieldReader.spanOf(checkout, Checkout.BASKET_FIELD_NUMBER));
        long expectedTotal = FieldReader.integerOf(checkout, Checkout.EXPECTED_TOTAL_FIELD_NUMBER);
        return new UnpricedCheckout(this, exchange, basket, expectedTotal);
    }

    /** Prices a checkout again if the store has barred those prices. It keeps no basket: collections copy all that waits. */
    private record PricedFromCopy(Baskets baskets, Exchange exchange) implements Consumer<Reply> {
        @Override
        public void accept(Reply reply) {
            if (reply instanceof Reply.Answer answer && isBarred(answer)) {
                UnpricedCheckout checkout = baskets.unpriced(exchange);
                baskets.catalog.catchUp(checkout.basket);
                baskets.catalog.readAfresh(checkout.basket, checkout);
            } else {
                exchange.done().accept(reply);
            }
        }

        private static boolean isBarred(Reply.Answer answer) {
            if (!FieldReader.has(answer.body(), Response.REJECTION_FIELD_NUMBER)) {
                return false;
            }
            Span rejection = FieldReader.spanOf(Span.of(answer.body()), Response.REJECTION_FIELD_NUMBER);
            return FieldReader.integerOf(rejection, Rejection.REASON_FIELD_NUMBER)
                            == Rejection.Reason.PRICES_UNAVAILABLE_VALUE
                    && new FieldReader(rejection).seek(Rejection.SUBJECT_FIELD_NUMBER);
        }
    }

    /** Is answered when it is given its prices. */
    private record UnpricedQuote(Baskets baskets, Exchange exchange, BasketView basket) implements Consumer<Lookup> {
        @Override
        public void accept(Lookup lookup) {
            switch (lookup) {
                case Lookup.Prices prices when prices.afresh() -> priced(prices);
                case Lookup.Prices prices -> confirmAge(prices);
                case Lookup.Unknown unknown ->
                    exchange.answer(Response.newBuilder().setRejection(unknown.rejection()));
                case Lookup.Lost lost -> exchange.answer(Response.newBuilder().setRejection(lost.rejection()));
                case Lookup.Failed failed when failed.onCallersShard(exchange) -> exchange.refuse(failed.cause());
                case Lookup.Failed _ -> exchange.answer(Response.newBuilder().setRejection(Lookup.Failed.ELSEWHERE));
            }
        }

        /** A checkout meets the store's clock on its way. A quote meets none, and this machine may just have been paused. */
        private void confirmAge(Lookup.Prices copied) {
            baskets.node.confirmClock(copied.asOf(), confirmed -> {
                if (confirmed) {
                    priced(copied);
                } else {
                    baskets.catalog.readAfresh(basket, this);
                }
            });
        }

        private void show(Lookup.Prices prices) {
            exchange.answer(Response.newBuilder()
                    .setShown(basket.products().getFirst().toBuilder()
                            .setPrice(prices.each()[0])
                            .setHoldS(prices.terms().holdSeconds())
                            .setSoldOut(prices.terms().soldOut() != null)));
        }

        private void priced(Lookup.Prices prices) {
            if (exchange.view().operationCase() == Request.OperationCase.SHOW_PRODUCT) {
                show(prices);
                return;
            }
            long total = basket.total(prices);
            if (total > Limits.MAX_AMOUNT) {
                exchange.answer(Response.newBuilder().setRejection(TOO_LARGE));
                return;
            }
            FieldWriter quote =
                    exchange.writer().begin(Response.QUOTE_FIELD_NUMBER).integer(Quote.TOTAL_FIELD_NUMBER, total);
            exchange.answer(OrderWriter.lines(quote, Quote.LINES_FIELD_NUMBER, basket, prices)
                    .end());
        }
    }

    /** Goes on to the ledger when it is given its prices. */
    private record UnpricedCheckout(Baskets baskets, Exchange exchange, BasketView basket, long expectedTotal)
            implements Consumer<Lookup> {
        @Override
        public void accept(Lookup lookup) {
            switch (lookup) {
                case Lookup.Prices prices -> priced(prices);
                case Lookup.Unknown unknown -> reject(unknown.rejection());
                case Lookup.Lost lost -> reject(lost.rejection());
                case Lookup.Failed failed when failed.onCallersShard(exchange) -> exchange.refuse(failed.cause());
                case Lookup.Failed _ -> reject(Lookup.Failed.ELSEWHERE);
            }
        }

        private void priced(Lookup.Prices prices) {
            Span terms = offersTerms();
            long total = terms.length() == 0 ? basket.total(prices) : Adjustments.applyTo(basket.total(prices), terms);
            Decline decline = decline(total, prices);
            if (decline != null && !prices.afresh()) {
                // That settles the key for good, and the caller may know a newer price or stock than we do.
                baskets.catalog.readAfresh(basket, this);
                return;
            }
            FieldWriter priced;
            if (total > Limits.MAX_AMOUNT) {
                priced = withObstacle(PricedCheckout.REJECTION_FIELD_NUMBER, TOO_LARGE);
            } else if (decline != null) {
                priced = withObstacle(PricedCheckout.DECLINE_FIELD_NUMBER, decline);
            } else {
                priced = withOrder(prices, terms);
            }
            CallContext context = exchange.call().context();
            forward(
                    context.withDeadline(context.deadline().earlierOf(prices.useBy())),
                    priced,
                    prices.afresh() ? exchange.done() : new PricedFromCopy(baskets, exchange));
        }

        /**
         * Those who come too late share their reads, and add nothing to the log of the merchant's shard. But while the last
         * units are only reserved, that may be for this very key, so the shard decides.
         */
        private @Nullable Decline decline(long total, Lookup.Prices prices) {
            if (total != expectedTotal) {
                return Decline.newBuilder()
                        .setReason(Decline.Reason.TOTAL_DIFFERS)
                        .setTotal(total)
                        .build();
            }
            String soldOut = prices.terms().soldOut();
            return soldOut == null || (prices.afresh() && prices.terms().reserving())
                    ? null
                    : Decline.newBuilder()
                            .setReason(Decline.Reason.OUT_OF_STOCK)
                            .setSku(soldOut)
                            .build();
        }

        private void reject(Rejection rejection) {
            forward(
                    exchange.call().context(),
                    withObstacle(PricedCheckout.REJECTION_FIELD_NUMBER, rejection),
                    exchange.done());
        }

        /** Empty without an offer. */
        private Span offersTerms() {
            return exchange.view().operationCase() == Request.OperationCase.OFFERED_CHECKOUT
                    ? FieldReader.spanOf(exchange.view().operation(), Checkout.TERMS_FIELD_NUMBER)
                    : Span.EMPTY;
        }

        private FieldWriter withOrder(Lookup.Prices prices, Span terms) {
            Span asked = exchange.view().operation();
            Span reference = FieldReader.spanOf(asked, Checkout.REFERENCE_FIELD_NUMBER);
            long clearCart = FieldReader.integerOf(asked, Checkout.CLEAR_CART_FIELD_NUMBER);
            long clearBought = FieldReader.integerOf(asked, Checkout.CLEAR_BOUGHT_FIELD_NUMBER);
            return OrderWriter.whole(begin(), basket, prices, reference, clearCart, clearBought, terms)
                    .integer(PricedCheckout.LIMITED_FIELD_NUMBER, prices.terms().limited() ? 1 : 0)
                    .integer(PricedCheckout.PRICED_MS_FIELD_NUMBER, prices.copiedMs());
        }

        private FieldWriter withObstacle(int field, MessageLite obstacle) {
            return OrderWriter.merchantOnly(begin(), basket).presentSpan(field, Span.of(obstacle.toByteArray()));
        }

        private FieldWriter begin() {
            return exchange.view()
                    .writeEnvelope(exchange.writer())
                    .begin(Request.PRICED_CHECKOUT_FIELD_NUMBER)
                    .integer(PricedCheckout.EXPECTED_TOTAL_FIELD_NUMBER, expectedTotal);
        }

        private void forward(CallContext context, FieldWriter priced, Consumer<Reply> done) {
            baskets.ledger.call(
                    new Call(context, exchange.call().shard(), priced.end().finish()), done);
        }
    }
}
