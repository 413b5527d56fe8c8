package dev.tallowpay.harness.check;

import static dev.tallowpay.harness.check.Breaches.Case.NO_REQUEST;
import static dev.tallowpay.harness.check.Breaches.Rule.DURABLE_ONCE;

import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Said;
import dev.tallowpay.harness.history.Sale;
import java.util.HashMap;
import java.util.Map;

/** A merchant's units are all either sold or left, and each of a shopper's held or unfunded orders has one end. Needs the final read. */
final class SaleCheck {
    private SaleCheck() {}

    static void check(Dossier dossier, Sale sale, int parts) {
        if (sale.on()) {
            dossier.readings(Kind.RESTOCK).forEach(count -> units(dossier, sale.stock() * parts, count.getAmount()));
            holds(dossier, sale);
        }
    }

    private static void units(Dossier merchant, long stock, long soldOrLeft) {
        long least = stock;
        long most = stock;
        for (Fact write : merchant.writes) {
            if (Dossier.is(write, Kind.RESTOCK) && Dossier.mayHaveApplied(write)) {
                least += write.getSaid() == Said.APPLIED ? write.getAmount() : 0;
                most += write.getAmount();
            }
        }
        if (soldOrLeft < least || soldOrLeft > most) {
            merchant.breach(
                    DURABLE_ONCE,
                    "the units sold and left come to " + soldOrLeft + ", but the stock was "
                            + Math.clamp(soldOrLeft, least, most),
                    NO_REQUEST);
        }
    }

    private static void holds(Dossier shopper, Sale sale) {
        Map<Long, Integer> endsDue = new HashMap<>();
        for (Fact event : shopper.ownEvents) {
            boolean holds = sale.heldBy(event.getCounterpart());
            if ((holds && Sale.bought(event.getKind(), event.getAmount()))
                    || event.getTerms().getCard()) {
                endsDue.merge(event.getOrder(), 1, Integer::sum);
            } else if (Kind.of(event.getKind()).endsAHold() || (Dossier.is(event, Kind.FUND) && !holds)) {
                endsDue.merge(event.getOrder(), -1, Integer::sum);
            }
        }
        endsDue.values().stream()
                .filter(due -> due != 0)
                .forEach(due -> shopper.breach(
                        DURABLE_ONCE,
                        due > 0 ? "a hold never ended" : "an order's hold ended more often than it began",
                        NO_REQUEST));
    }
}
