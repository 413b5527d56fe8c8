package dev.tallowpay.gateway.api;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.domain.BarredCheckout;
import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.RevocationCopy;
import dev.tallowpay.domain.SignedOffer;
import dev.tallowpay.gateway.auth.OfferSeals;
import dev.tallowpay.gateway.auth.OfferSeals.Unsealed;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Terms;

/**
 * Decides what is sent on for a checkout that has an offer, or lacks one that is required.
 *
 * <p>An offer pays at most once because only its id is taken as its key. Swapping another key for the id instead would let a
 * close of that key say {@code not_applied} of an attempt that paid.
 */
final class OfferedCheckouts {
    static final String NEEDS_OFFER = "this shop takes only checkouts with an offer";
    static final String NOT_GENUINE =
            "the offer was altered, or its key has been retired or its operator revoked; ask the shop for a new one";

    private final OfferSeals seals;
    private final Features features;
    private final RevocationCopy revocations;
    private final FieldWriter writer = new FieldWriter();

    OfferedCheckouts(OfferSeals seals, Features features, RevocationCopy revocations) {
        this.seals = seals;
        this.features = features;
        this.revocations = revocations;
    }

    /** Whether the checkout cannot be sent on as it is. */
    boolean concern(OrderBody asked) {
        return !asked.offer().isEmpty() || features.requiresOffers();
    }

    Payload inPlaceOf(OrderBody asked, String subject, String key) throws BadRequest {
        if (asked.offer().isEmpty()) {
            if (!features.has(Features.MARKETPLACE)) {
                throw Problem.OFFER_REQUIRED.because(NEEDS_OFFER);
            }
            return barred(asked.merchant().text(), asked.expectedTotal(), Rejection.Reason.OFFER_REQUIRED);
        }
        features.require(Features.MARKETPLACE, "offers");
        Unsealed unsealed = seals.unseal(asked.offer());
        if (unsealed == null) {
            throw Problem.INVALID_OFFER.because(NOT_GENUINE);
        }
        String shopper = Party.SHOPPER.id(subject);
        return unsealed.genuine() && !isOfARevokedToken(Span.of(unsealed.content()))
                ? underTermsOf(unsealed, asked, shopper, key)
                : replayOf(unsealed.content(), shopper, key);
    }

    /** Until the store checks it too, gateways of an earlier release may make offers that do not date their tokens. */
    private boolean isOfARevokedToken(Span offer) {
        Span terms = FieldReader.spanOf(offer, SignedOffer.TERMS_FIELD_NUMBER);
        return revocations.storeChecks()
                && revocations.isRevoked(
                        Party.OPERATOR.subject(FieldReader.spanOf(terms, Terms.OPERATOR_FIELD_NUMBER)
                                .text()),
                        FieldReader.integerOf(offer, SignedOffer.ISSUED_S_FIELD_NUMBER));
    }

    /** A gateway has written and checked this {@link SignedOffer}, so its parts are passed on where they lie. */
    private Payload underTermsOf(Unsealed unsealed, OrderBody asked, String shopper, String key) throws BadRequest {
        Span offer = Span.of(unsealed.content());
        if (!FieldReader.spanOf(offer, SignedOffer.SHOPPER_FIELD_NUMBER).hasBytesOf(Span.of(shopper))) {
            throw Problem.INVALID_OFFER.because("the offer is another shopper's");
        }
        Span id = FieldReader.spanOf(offer, SignedOffer.ID_FIELD_NUMBER);
        if (!id.hasBytesOf(Span.of(key))) {
            throw Problem.INVALID_HEADER.because("Idempotency-Key must be the offer's id, " + id.text());
        }
        Span basket = FieldReader.spanOf(offer, SignedOffer.BASKET_FIELD_NUMBER);
        Span terms = FieldReader.spanOf(offer, SignedOffer.TERMS_FIELD_NUMBER);
        writer.begin(Request.OFFERED_CHECKOUT_FIELD_NUMBER)
                .span(Checkout.BASKET_FIELD_NUMBER, basket)
                .integer(Checkout.EXPECTED_TOTAL_FIELD_NUMBER, FieldReader.integerOf(terms, Terms.TOTAL_FIELD_NUMBER));
        asked.writeOptions(writer, Span.EMPTY).span(Checkout.TERMS_FIELD_NUMBER, terms);
        int lines = 0;
        for (var item = new FieldReader(basket); item.seek(Basket.ITEMS_FIELD_NUMBER); ) {
            lines++;
        }
        return new Payload(
                writer.end().finish(),
                FieldReader.spanOf(basket, Basket.MERCHANT_FIELD_NUMBER),
                lines,
                unsealed.keyVersion(),
                FieldReader.integerOf(offer, SignedOffer.ISSUED_S_FIELD_NUMBER));
    }

    /** It may have ended since it paid. Only the very text that paid has the key's fingerprint, so a false one gains nothing. */
    private static Payload replayOf(byte[] unproven, String shopper, String key) throws BadRequest {
        SignedOffer offer;
        try {
            offer = SignedOffer.parseFrom(unproven);
        } catch (InvalidProtocolBufferException _) {
            throw Problem.INVALID_OFFER.because(NOT_GENUINE);
        }
        if (!offer.getShopper().equals(shopper) || !offer.getId().equals(key)) {
            throw Problem.INVALID_OFFER.because(NOT_GENUINE);
        }
        return barred(offer.getBasket().getMerchant(), offer.getTerms().getTotal(), Rejection.Reason.INVALID_OFFER);
    }

    private static Payload barred(String merchant, long total, Rejection.Reason reason) {
        return Payload.of(Request.newBuilder()
                .setBarredCheckout(BarredCheckout.newBuilder()
                        .setMerchant(merchant)
                        .setTotal(total)
                        .setReason(reason))
                .build());
    }
}
