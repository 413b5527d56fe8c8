package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.Funding;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.Requests;
import dev.tallowpay.domain.SignedOffer;
import dev.tallowpay.gateway.api.JsonReader.Members;
import dev.tallowpay.gateway.json.MalformedJson;
import dev.tallowpay.gateway.json.Names;
import dev.tallowpay.store.api.v4.Adjustment;
import dev.tallowpay.store.api.v4.Terms;

/** The JSON bodies with which an operator makes an offer, and funds a card order. */
final class OfferBodies {
    private static final long DEFAULT_SECONDS = 900;
    private static final Names OFFER =
            new Names("shopper", "merchant", "items", "adjustments", "fee", "funding", "expires_in_s");
    private static final Names ADJUSTMENT = new Names("kind", "amount");
    private static final Names FUNDING = new Names("reference");

    /** An offer that has yet to get its id, its total and its end. */
    record Draft(SignedOffer offer, long seconds) {}

    private OfferBodies() {}

    static Draft draft(byte[] body, String operator) throws BadRequest {
        Draft draft = JsonReader.parse(body, json -> draft(json, operator));
        String fault = Requests.offerFault(draft.offer());
        if (fault != null) {
            throw Problem.INVALID_FIELD.because(fault);
        }
        if (draft.seconds() < 1 || draft.seconds() > Limits.MAX_HOLD_SECONDS) {
            throw Problem.INVALID_FIELD.because("expires_in_s must be from 1 to " + Limits.MAX_HOLD_SECONDS);
        }
        return draft;
    }

    private static Draft draft(JsonReader json, String operator) throws MalformedJson, BadRequest {
        SignedOffer.Builder offer = SignedOffer.newBuilder();
        Basket.Builder basket = Basket.newBuilder();
        Terms.Builder terms = Terms.newBuilder().setOperator(operator);
        long seconds = DEFAULT_SECONDS;
        for (Members member = json.object(Bodies.BODY, OFFER, 3); member.next(); ) {
            String name = member.name();
            switch (name) {
                case "shopper" -> offer.setShopper(json.string(name));
                case "merchant" -> basket.setMerchant(json.string(name));
                case "items" -> {
                    for (json.array(name); json.nextElement(); ) {
                        basket.addItems(Bodies.item(json));
                    }
                }
                case "adjustments" -> {
                    for (json.array(name); json.nextElement(); ) {
                        terms.addAdjustments(adjustment(json));
                    }
                }
                case "fee" -> terms.setFee(json.integer(name));
                case "funding" -> terms.setCard(isCard(json.string(name)));
                default -> seconds = json.integer(name);
            }
        }
        return new Draft(offer.setBasket(basket).setTerms(terms).build(), seconds);
    }

    private static Adjustment adjustment(JsonReader json) throws MalformedJson, BadRequest {
        Adjustment.Builder adjustment = Adjustment.newBuilder();
        for (Members member = json.object("an adjustment", ADJUSTMENT); member.next(); ) {
            String name = member.name();
            switch (name) {
                case "kind" -> adjustment.setKind(kind(json.string(name)));
                default -> adjustment.setAmount(json.integer(name));
            }
        }
        return adjustment.build();
    }

    private static Adjustment.Kind kind(String name) throws BadRequest {
        return switch (name) {
            case "tax" -> Adjustment.Kind.TAX;
            case "shipping" -> Adjustment.Kind.SHIPPING;
            case "discount" -> Adjustment.Kind.DISCOUNT;
            default -> throw Problem.INVALID_FIELD.because("an adjustment's kind must be tax, shipping or discount");
        };
    }

    private static boolean isCard(String funding) throws BadRequest {
        return switch (funding) {
            case "card" -> true;
            case "balance" -> false;
            default -> throw Problem.INVALID_FIELD.because("funding must be balance or card");
        };
    }

    /** The body may be left out. */
    static Funding.Builder funding(byte[] body) throws BadRequest {
        Funding.Builder funding = Funding.newBuilder();
        return Bodies.isBlank(body)
                ? funding
                : JsonReader.parse(body, json -> {
                    for (Members member = json.object(Bodies.BODY, FUNDING, 0); member.next(); ) {
                        funding.setReference(json.string(member.name()));
                    }
                    return funding;
                });
    }
}
