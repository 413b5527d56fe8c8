package dev.tallowpay.harness.load;

import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.SignedOffer;
import dev.tallowpay.gateway.auth.OfferSeals;
import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.Request;
import dev.tallowpay.harness.history.Sale;
import dev.tallowpay.harness.history.Terms;
import dev.tallowpay.harness.load.Asks.Placed;
import dev.tallowpay.harness.load.http.Ascii;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.v4.Adjustment;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Words the steps of a purchase in a marketplace: the offer, its checkout, and the funding of a card order. */
final class OfferAsks {
    /** So short that some orders expire while the processor hangs, and some as they are funded. */
    static final Duration CARD_OFFER_LIFE = Duration.ofSeconds(6);

    private static final Duration OFFER_LIFE = Duration.ofMinutes(15);
    private static final Adjustment SHIPPING = adjustment(Adjustment.Kind.SHIPPING, 499);
    private static final Adjustment DISCOUNT = adjustment(Adjustment.Kind.DISCOUNT, 50);
    private static final long CARD_FEE = 9;

    private final Lane lane;
    private final OfferSeals seals;

    OfferAsks(Lane lane) {
        this.lane = lane;
        seals = new OfferSeals(TokenKeys.of(lane.world.target().tokenKey()));
    }

    /** Its adjustments and fee follow from {@code any}. */
    Ask offer(int shopper, int merchant, int first, int lines, int any) {
        Request.Builder record =
                Asks.record(shopper, merchant).setProduct(first).setLines(lines).setTerms(terms(any));
        Ascii body = new Ascii();
        lane.asks.writeBasket(record, body);
        String adjustments = adjustments(any).stream()
                .map(each -> "{\"kind\":\"" + each.getKind().name().toLowerCase(Locale.ROOT) + "\",\"amount\":"
                        + each.getAmount() + "}")
                .collect(Collectors.joining(",", ",\"adjustments\":[", "]"));
        return offer(record, body + adjustments, OFFER_LIFE);
    }

    Ask cardOffer(int shopper, int merchant) {
        int product = lane.world.catalog().limitedProduct();
        String body = "{\"merchant\":\"" + Names.id(merchant) + "\",\"items\":[{\"sku\":\"" + lane.asks.sku(product)
                + "\",\"quantity\":1}],\"funding\":\"card\"";
        Request.Builder record = Asks.record(shopper, merchant)
                .setProduct(product)
                .setTerms(Terms.newBuilder().setFee(CARD_FEE).setCard(true));
        return offer(record, body, CARD_OFFER_LIFE);
    }

    /** Buys what a plain checkout would, under the offer that a gateway would make for it. */
    Ask selfSigned(Request.Builder plain, int any) {
        Terms terms = terms(any);
        SignedOffer.Builder offer = SignedOffer.newBuilder()
                .setId(Names.key(lane.newRequestId()).toString())
                .setShopper(Names.id(plain.getShopper()));
        Basket.Builder basket = offer.getBasketBuilder().setMerchant(Names.id(plain.getCounterpart()));
        for (int line = 0; line < plain.getLines(); line++) {
            int product = lane.world.catalog().product(plain.getProduct(), line);
            basket.addItemsBuilder().setSku(lane.asks.sku(product)).setQuantity(Catalog.quantity(product));
        }
        long total = plain.getAmount() + terms.getAdjusted();
        offer.getTermsBuilder()
                .setOperator(Names.id(Names.MARKETPLACE))
                .setTotal(total)
                .setFee(terms.getFee())
                .setExpiresMs(System.currentTimeMillis() + OFFER_LIFE.toMillis())
                .addAllAdjustments(adjustments(any));
        return checkout(
                plain.setTerms(terms), offer.getId(), seals.seal(offer.build().toByteArray()), total);
    }

    /** Pays the offer that was made for this request. */
    static Ask checkout(Request.Builder offered, String id, String offer, long total) {
        Request.Builder record = Asks.record(offered.getShopper(), offered.getCounterpart())
                .setProduct(offered.getProduct())
                .setLines(offered.getLines())
                .setTerms(offered.getTerms())
                .setGoodUntilUs(offered.getGoodUntilUs())
                .setOfferId(id)
                .setAmount(total);
        String reference =
                offered.getTerms().getCard() ? ",\"reference\":\"" + Sale.reference(offered.getShopper()) + "\"" : "";
        String body = "{\"offer\":\"" + offer + "\"" + reference + "}";
        return Asks.ask(Kind.CHECKOUT, offered.getShopper(), "POST", "/v1/checkouts", body, record);
    }

    static Ask fund(Placed order, long goodUntilUs) {
        Request.Builder record = Asks.about(order).setAmount(order.total()).setGoodUntilUs(goodUntilUs);
        return Asks.ask(Kind.FUND, Names.MARKETPLACE, "POST", "/v1/orders/" + order.id() + "/fund", "{}", record);
    }

    private Ask offer(Request.Builder record, String bodyStart, Duration life) {
        String body = bodyStart + ",\"shopper\":\"" + Names.id(record.getShopper()) + "\",\"fee\":"
                + record.getTerms().getFee() + ",\"expires_in_s\":" + life.toSeconds() + "}";
        record.setGoodUntilUs(lane.world.micros(System.nanoTime() + life.toNanos()));
        return Asks.ask(Kind.OFFER, Names.MARKETPLACE, "POST", "/v1/offers", body, record);
    }

    private static Terms terms(int any) {
        long adjusted =
                adjustments(any).stream().mapToLong(OrderTerms::changeBy).sum();
        return Terms.newBuilder()
                .setAdjusted(adjusted)
                .setFee((any >> 10) % 500)
                .build();
    }

    private static List<Adjustment> adjustments(int any) {
        Adjustment tax = adjustment(Adjustment.Kind.TAX, 1 + any % 400);
        return any % 3 == 0 ? List.of(tax, SHIPPING, DISCOUNT) : List.of(tax, SHIPPING);
    }

    private static Adjustment adjustment(Adjustment.Kind kind, long amount) {
        return Adjustment.newBuilder().setKind(kind).setAmount(amount).build();
    }
}
