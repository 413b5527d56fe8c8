package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.SignedOffer;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.api.OfferBodies.Draft;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;

/**
 * A draft while it waits for its quote. Parsed, it would take ten times the heap, and a stall keeps thousands.
 *
 * @param rest its {@link SignedOffer}, without the basket
 * @param quote the {@link Request} that was sent on, which has the basket
 */
record WaitingOffer(Span rest, Span quote, long seconds) {
    private static final int BYTES_OF_ITS_OBJECTS = 96;

    WaitingOffer(Draft draft, Attempt sent) {
        this(
                Span.of(draft.offer().toBuilder().clearBasket().build().toByteArray()),
                Span.of(sent.body()),
                draft.seconds());
    }

    /** Beside the attempt's own. */
    int heapBytes() {
        return BYTES_OF_ITS_OBJECTS + rest.length();
    }

    Draft draft() {
        Basket basket = Trusted.parse(Basket.parser(), FieldReader.spanOf(quote, Request.QUOTE_FIELD_NUMBER));
        return new Draft(
                Trusted.parse(SignedOffer.parser(), rest).toBuilder()
                        .setBasket(basket)
                        .build(),
                seconds);
    }
}
