package dev.tallowpay.ledger;

import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Token;
import dev.tallowpay.store.api.v4.Warrant;
import java.util.List;
import java.util.function.Consumer;

/**
 * A shopper's shard lists only the operators that were revoked last. For an offer whose token is older than that list, it has the
 * operator's shard asked, and the checkout sent again.
 */
record UnvouchedOffers(Checkouts checkouts, TokenStandings standings, Exchange exchange) implements Consumer<Reply> {
    static void checkOut(Checkouts checkouts, TokenStandings standings, Exchange exchange) {
        boolean offered = FieldReader.integerOf(exchange.view().warrant(), Warrant.OFFER_KEY_FIELD_NUMBER) != 0;
        checkouts.checkOut(
                offered
                        ? exchange.with(exchange.call(), new UnvouchedOffers(checkouts, standings, exchange))
                        : exchange);
    }

    @Override
    public void accept(Reply reply) {
        if (reply instanceof Reply.Answer(byte[] body)
                && FieldReader.integerOf(
                                FieldReader.spanOf(Span.of(body), Response.REJECTION_FIELD_NUMBER),
                                Rejection.REASON_FIELD_NUMBER)
                        == Rejection.Reason.OFFER_UNVOUCHED_VALUE) {
            askOperatorsShard(exchange.request().toBuilder());
        } else {
            exchange.done().accept(reply);
        }
    }

    private void askOperatorsShard(Request.Builder request) {
        Token token = Token.newBuilder()
                .setSubject(Names.operator(
                        request.getPricedCheckout().getOrder().getTerms().getOperator()))
                .setIssuedS(request.getWarrant().getOfferIssuedS())
                .build();
        standings.find(List.of(token), found -> {
            switch (found.getFirst()) {
                case GOOD, LATER -> {
                    request.getWarrantBuilder().setOfferVouched(true);
                    checkouts.checkOut(exchange.about(request.build()));
                }
                case REVOKED -> exchange.answer(Rejection.Reason.INVALID_OFFER);
                case UNSAID, DOUBTED, UNRECOGNIZED -> exchange.answer(Rejection.Reason.PRICES_UNAVAILABLE);
            }
        });
    }
}
