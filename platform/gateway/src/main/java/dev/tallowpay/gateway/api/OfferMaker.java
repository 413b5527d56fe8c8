package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Quote;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.ShardClocks;
import dev.tallowpay.domain.SignedOffer;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.api.OfferBodies.Draft;
import dev.tallowpay.gateway.auth.OfferSeals;
import dev.tallowpay.gateway.auth.TokenVerifier.Valid;
import dev.tallowpay.gateway.http.Outbound;
import dev.tallowpay.gateway.json.JsonWriter;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Adjustment;
import dev.tallowpay.store.api.v4.Terms;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Makes an offer of a draft and its quote. The inner tiers see only that quote, and nothing is stored. */
final class OfferMaker {
    private final OfferSeals seals;
    private final ShardClocks clocks;
    private final Clock steady;
    private final Answers answers;
    private final RandomGenerator random;
    private final JsonWriter json = new JsonWriter();
    private final Timestamps timestamps = new Timestamps();

    OfferMaker(OfferSeals seals, Answers answers, ShardClocks clocks, Clock steady, RandomGenerator random) {
        this.seals = seals;
        this.clocks = clocks;
        this.steady = steady;
        this.answers = answers;
        this.random = random;
    }

    Outbound answer(Draft draft, Valid operator, Verdict quoted) {
        Response response = quoted.reply() instanceof Reply.Answer answer
                ? answer.as(Response.parser())
                : Response.getDefaultInstance();
        try {
            return response.hasQuote()
                    ? new Outbound(200, Answers.JSON, make(draft, operator, response.getQuote()))
                    : answers.to(quoted, "", Effect.READ);
        } catch (BadRequest bad) {
            return answers.to(bad, Effect.READ);
        }
    }

    private byte[] make(Draft draft, Valid operator, Quote quote) throws BadRequest {
        Terms asked = draft.offer().getTerms();
        Terms terms = asked.toBuilder()
                .setTotal(total(asked, quote.getTotal()))
                .setExpiresMs(clockOf(Party.SHOPPER.subject(draft.offer().getShopper()))
                        + TimeUnit.SECONDS.toMillis(draft.seconds()))
                .build();
        SignedOffer offer = draft.offer().toBuilder()
                .setId(newId())
                .setTerms(terms)
                .setIssuedS((int) clocks.issuedNoLaterThanS(operator.issuedAtS(), steady.nanos()))
                .build();
        json.begin()
                .member("id", offer.getId())
                .member("offer", seals.seal(offer.toByteArray()))
                .member("total", terms.getTotal())
                .member("expires", timestamps.format(terms.getExpiresMs()));
        Pages.items(json, quote.getLinesList());
        return json.finish();
    }

    /** An offer's end is dated by the clock that will judge it. */
    private long clockOf(String subject) {
        return clocks.millis(Placement.slotOf(subject), steady.nanos());
    }

    private static long total(Terms terms, long lines) throws BadRequest {
        long total = lines;
        for (Adjustment adjustment : terms.getAdjustmentsList()) {
            total += OrderTerms.changeBy(adjustment);
        }
        if (total > Limits.MAX_AMOUNT) {
            throw Problem.TOTAL_TOO_LARGE.because("a total may be " + Limits.MAX_AMOUNT + " at most");
        }
        if (total < 1) {
            throw Problem.INVALID_FIELD.because(
                    "the discounts leave a total of " + total + ", which must be at least 1");
        }
        if (terms.getFee() > total) {
            throw Problem.INVALID_FIELD.because("fee may be the total at most, which is " + total);
        }
        return total;
    }

    /** A UUID of version 4. One of version 7 would date its checkout by the offer, and so make a first attempt look stale. */
    private String newId() {
        return new UUID((random.nextLong() & ~0xf000L) | 0x4000L, random.nextLong() >>> 2 | Long.MIN_VALUE).toString();
    }
}
