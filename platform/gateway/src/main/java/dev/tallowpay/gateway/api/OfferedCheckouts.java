package dev.tallowpay.gateway.api;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.domain.BarredCheckout;
import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.SignedOffer;
import dev.tallowpay.gateway.auth.OfferSeals;
import dev.tallowpay.gateway.auth.OfferSeals.Unsealed;

/**
 * Decides what is sent on for a checkout that has an offer, or lacks one that is required.
 *
 * <p>An offer pays at most once because only its id is taken as its key. Swapping another key for the id instead would let a
 * close of that key say {@code not_applied} of an attempt that paid.
 */
final class OfferedCheckouts {
    static final String NEEDS_OFFER = "this shop takes only checkouts with an offer";
    static final String NOT_GENUINE = "the offer was altered, or its key has been retired; ask the shop for a new one";

    private final OfferSeals seals;
    private final Features features;

    OfferedCheckouts(OfferSeals seals, Features features) {
        this.seals = seals;
        this.features = features;
    }

    /** Whether the checkout cannot be sent on as it is. */
    boolean concern(Checkout asked) {
        return !asked.getOffer().isEmpty() || features.requiresOffers();
    }

    Request inPlaceOf(Checkout asked, String subject, String key) throws BadRequest {
        if (asked.getOffer().isEmpty()) {
            if (!features.has(Features.MARKETPLACE)) {
                throw Problem.OFFER_REQUIRED.because(NEEDS_OFFER);
            }
            return barred(asked.getBasket().getMerchant(), asked.getExpectedTotal(), Rejection.Reason.OFFER_REQUIRED);
        }
        features.require(Features.MARKETPLACE, "offers");
        Unsealed unsealed = seals.unseal(asked.getOffer());
        if (unsealed == null) {
            throw Problem.INVALID_OFFER.because(NOT_GENUINE);
        }
        SignedOffer offer = parse(unsealed);
        if (!offer.getShopper().equals(Party.SHOPPER.id(subject))) {
            throw Problem.INVALID_OFFER.because(unsealed.genuine() ? "the offer is another shopper's" : NOT_GENUINE);
        }
        if (!offer.getId().equals(key)) {
            throw unsealed.genuine()
                    ? Problem.INVALID_HEADER.because("Idempotency-Key must be the offer's id, " + offer.getId())
                    : Problem.INVALID_OFFER.because(NOT_GENUINE);
        }
        long total = offer.getTerms().getTotal();
        if (!unsealed.genuine()) {
            // Only the very text that paid has the key's fingerprint, so what this one says is of use only if it is
            // true.
            return barred(offer.getBasket().getMerchant(), total, Rejection.Reason.INVALID_OFFER);
        }
        return Request.newBuilder()
                .setOfferedCheckout(asked.toBuilder()
                        .clearOffer()
                        .setBasket(offer.getBasket())
                        .setExpectedTotal(total)
                        .setTerms(offer.getTerms()))
                .build();
    }

    private static SignedOffer parse(Unsealed offer) throws BadRequest {
        try {
            return SignedOffer.parseFrom(offer.content());
        } catch (InvalidProtocolBufferException _) {
            throw Problem.INVALID_OFFER.because(NOT_GENUINE);
        }
    }

    private static Request barred(String merchant, long total, Rejection.Reason reason) {
        return Request.newBuilder()
                .setBarredCheckout(BarredCheckout.newBuilder()
                        .setMerchant(merchant)
                        .setTotal(total)
                        .setReason(reason))
                .build();
    }
}
