package dev.tallowpay.harness.check;

import static dev.tallowpay.harness.check.Breaches.Case.NO_REQUEST;
import static dev.tallowpay.harness.check.Breaches.Rule.DURABLE_ONCE;

import dev.tallowpay.harness.history.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A card order has three sides. Its shopper hears of every step and moves no money, which is all its funder's. */
final class CardCheck {
    private CardCheck() {}

    /** Gives the shopper's events the funder's amounts, so that the {@link MoneyCheck} can pair them with the merchant's. */
    static void followTheFundersMoney(Dossier shopper) {
        Set<Long> cardOrders = shopper.ownEvents.stream()
                .filter(event -> event.getTerms().getCard())
                .map(Fact::getOrder)
                .collect(Collectors.toSet());
        List<Fact> unpaired = new ArrayList<>(shopper.fundersEvents);
        shopper.ownEvents.replaceAll(
                event -> cardOrders.contains(event.getOrder()) ? withFundersAmount(shopper, event, unpaired) : event);
        for (Fact event : unpaired) {
            shopper.breach(
                    DURABLE_ONCE,
                    "money is not conserved: only the funder has a "
                            + Kind.of(event.getKind()).label() + " of " + event.getAmount(),
                    NO_REQUEST);
        }
    }

    private static Fact withFundersAmount(Dossier shopper, Fact event, List<Fact> unpaired) {
        if (event.getAmount() != 0) {
            shopper.breach(
                    DURABLE_ONCE, "a card order moved " + event.getAmount() + " of its shopper's money", NO_REQUEST);
        }
        for (int i = 0; i < unpaired.size(); i++) {
            if (unpaired.get(i).getOrder() == event.getOrder()
                    && unpaired.get(i).getKind() == event.getKind()) {
                return event.toBuilder()
                        .setAmount(unpaired.remove(i).getAmount())
                        .build();
            }
        }
        return event;
    }
}
