package dev.tallowpay.harness.check;

import static dev.tallowpay.harness.check.Breaches.Case.NO_REQUEST;
import static dev.tallowpay.harness.check.Breaches.Rule.DURABLE_ONCE;

import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Sale;
import java.util.List;
import java.util.stream.Collectors;

/** Each order's fee is in proportion to what its merchant has kept, and all of a merchant's fees have reached the operator. */
final class FeeCheck {
    /** A partial capture and a partial refund each round once. */
    private static final double ROUNDING = 2;

    private FeeCheck() {}

    static void check(Dossier dossier) {
        long missing = dossier.fees.stream().mapToLong(Fact::getAmount).sum();
        if (missing != 0) {
            dossier.breach(
                    DURABLE_ONCE,
                    "the operator got " + Math.abs(missing) + (missing > 0 ? " less" : " more")
                            + " in fees than were taken",
                    NO_REQUEST);
        }
        dossier.counterpartEvents.stream()
                .filter(event -> event.getOrder() != 0)
                .collect(Collectors.groupingBy(Fact::getOrder))
                .values()
                .forEach(events -> order(dossier, events));
    }

    private static void order(Dossier shopper, List<Fact> events) {
        long kept = events.stream().mapToLong(Fact::getGain).sum();
        long taken = events.stream().mapToLong(Fact::getFeeChange).sum();
        events.stream().filter(event -> Dossier.is(event, Kind.CHECKOUT)).forEach(sale -> {
            long total = sale.getTerms().getCard() ? Sale.PRICE : sale.getAmount();
            long fee = sale.getTerms().getFee();
            double off = Math.abs(taken - (double) fee * kept / total);
            boolean exact = fee == 0 || kept == 0 || kept == total;
            if (exact ? off > 0 : off >= ROUNDING) {
                shopper.breach(
                        DURABLE_ONCE,
                        "an order of %s with a fee of %s has yielded %s, of which %s went as the fee"
                                .formatted(total, fee, kept, taken),
                        NO_REQUEST);
            }
        });
    }
}
