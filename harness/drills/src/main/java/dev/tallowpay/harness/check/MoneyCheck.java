package dev.tallowpay.harness.check;

import static dev.tallowpay.harness.check.Breaches.Case.NO_REQUEST;
import static dev.tallowpay.harness.check.Breaches.Rule.DURABLE_ONCE;
import static dev.tallowpay.harness.check.Breaches.Rule.REFUSAL_FINAL;
import static dev.tallowpay.harness.check.Breaches.Rule.RIGHT_ANSWERS;
import static dev.tallowpay.harness.check.Dossier.is;

import dev.tallowpay.harness.history.HistoryText;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.Said;
import dev.tallowpay.harness.history.Sale;
import dev.tallowpay.harness.history.Terms;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Pairs one shopper's money writes with the events in their feed, and those with the events in the other
 * parties' feeds. As each feed also adds up to its owner's balance, money is then conserved overall.
 */
final class MoneyCheck {
    private record Movement(int kind, int counterpart, long amount, long order, Terms terms) {
        static Movement of(Fact fact) {
            return new Movement(
                    fact.getKind(), fact.getCounterpart(), fact.getAmount(), fact.getOrder(), fact.getTerms());
        }

        /** A checkout that was never answered has no order id to be known by. */
        Movement unnamed() {
            return kind == Kind.CHECKOUT.ordinal() ? new Movement(kind, counterpart, amount, 0, terms) : this;
        }

        String describe() {
            return "a " + Kind.of(kind).label() + " of " + amount + " with " + Names.subject(counterpart)
                    + (terms.equals(Terms.getDefaultInstance()) ? "" : "," + HistoryText.terms(terms));
        }
    }

    private final Dossier dossier;
    private final long openingCredit;
    private final List<Fact> writes;

    MoneyCheck(Dossier dossier, long openingCredit) {
        this.dossier = dossier;
        this.openingCredit = openingCredit;
        writes = dossier.writes.stream()
                .filter(write -> Kind.of(write.getKind()).movesMoney())
                .toList();
    }

    /** Needs the whole of the final read. */
    void effects() {
        Map<Movement, Integer> unexplained = count(dossier.ownEvents);
        unexplained.keySet().removeIf(movement -> movement.kind == Kind.EXPIRY.ordinal());
        for (Fact write : writes) {
            if (write.getSaid() == Said.APPLIED && !unnamed(write)) {
                claim(unexplained, write);
            }
        }
        Map<Movement, Integer> unnamed = new HashMap<>();
        unexplained.forEach((movement, count) -> unnamed.merge(movement.unnamed(), count, Integer::sum));
        for (Fact write : writes) {
            if (write.getSaid() == Said.APPLIED && unnamed(write)) {
                claim(unnamed, write);
            }
        }
        for (Fact write : writes) {
            if (write.getSaid() == Said.UNKNOWN) {
                take(unnamed, Movement.of(write));
            }
        }
        if (!unnamed.isEmpty()) {
            blame(unnamed);
        }
        counterparts();
        declinesAndRefunds();
    }

    private static boolean unnamed(Fact write) {
        return is(write, Kind.CHECKOUT) && write.getOrder() == 0;
    }

    private void claim(Map<Movement, Integer> effects, Fact write) {
        if (!take(effects, Movement.of(write))) {
            dossier.breach(
                    DURABLE_ONCE,
                    "an applied write is not among the events: "
                            + Movement.of(write).describe(),
                    write.getId());
        }
    }

    /** An effect that no applied write explains is a refused write's, if one fits, or else a second one. */
    private void blame(Map<Movement, Integer> effects) {
        Map<Movement, Long> applied = new HashMap<>();
        for (Fact write : writes) {
            Movement movement = Movement.of(write).unnamed();
            if (Dossier.mayHaveApplied(write)) {
                applied.put(movement, write.getId());
            } else if (take(effects, movement)) {
                dossier.breach(
                        REFUSAL_FINAL,
                        "a write that was refused or not applied took effect: " + movement.describe(),
                        write.getId());
            }
        }
        for (Movement movement : effects.keySet()) {
            long request = applied.getOrDefault(movement, NO_REQUEST);
            String what = request == NO_REQUEST ? "an event that nobody asked for: " : "a write took effect twice: ";
            dossier.breach(DURABLE_ONCE, what + movement.describe(), request);
        }
    }

    private void counterparts() {
        Map<Movement, Integer> theirs = count(dossier.counterpartEvents);
        for (Fact event : dossier.ownEvents) {
            if (!take(theirs, Movement.of(event))) {
                dossier.breach(
                        DURABLE_ONCE,
                        "money is not conserved: only the shopper has "
                                + Movement.of(event).describe(),
                        NO_REQUEST);
            }
        }
        for (Movement movement : theirs.keySet()) {
            dossier.breach(
                    DURABLE_ONCE, "money is not conserved: the shopper lacks " + movement.describe(), NO_REQUEST);
        }
    }

    private void declinesAndRefunds() {
        long leastBalance = openingCredit;
        Map<Long, Long> refundable = new HashMap<>();
        // These could not be refunded while they were held.
        Set<Long> onceHeld = new HashSet<>();
        for (Fact event : dossier.ownEvents) {
            if (is(event, Kind.CHECKOUT)) {
                leastBalance -= event.getAmount();
                refundable.merge(event.getOrder(), event.getAmount(), Long::sum);
            } else if (is(event, Kind.FUND)) {
                refundable.merge(event.getOrder(), event.getAmount(), Long::sum);
            } else if (is(event, Kind.PAYOUT)) {
                leastBalance -= event.getAmount();
            } else if (Kind.of(event.getKind()).endsAHold()) {
                onceHeld.add(event.getOrder());
                refundable.merge(event.getOrder(), -event.getAmount(), Long::sum);
            } else if (is(event, Kind.REFUND)) {
                refundable.merge(event.getOrder(), -event.getAmount(), Long::sum);
            }
        }
        for (Fact write : writes) {
            if (is(write, Kind.REFUND)) {
                long left = refundable.getOrDefault(write.getOrder(), 0L);
                if (write.getSaid() == Said.APPLIED && left < 0) {
                    dossier.breach(
                            DURABLE_ONCE, "an order's refunds come to " + -left + " more than was paid", write.getId());
                } else if (write.getStatus() == 409
                        && write.getAmount() <= left
                        && !onceHeld.contains(write.getOrder())) {
                    dossier.breach(RIGHT_ANSWERS, "a refund was declined although the order covers it", write.getId());
                }
            } else if (write.getStatus() == 402
                    && write.getAmount() <= leastBalance + toppedUpBefore(write.getFromUs())) {
                dossier.breach(RIGHT_ANSWERS, "a checkout was declined although the money was there", write.getId());
            }
        }
    }

    /** A key that is only known to be applied does not count, since its credit may still be on its way. */
    private long toppedUpBefore(long us) {
        return writes.stream()
                .filter(write -> is(write, Kind.TOP_UP) && write.getStatus() == 201 && Dossier.appliedBefore(write, us))
                .mapToLong(Fact::getAmount)
                .sum();
    }

    /** A balance reflects every checkout and top-up acknowledged before it was asked for. Refunds may take their time. */
    void balances(Sale sale) {
        for (Fact reading : dossier.readings(Kind.BALANCE)) {
            long least = openingCredit + toppedUpBefore(reading.getFromUs());
            long most = openingCredit;
            for (Fact write : writes) {
                boolean possible = Dossier.mayHaveApplied(write) && write.getFromUs() <= reading.getToUs();
                if (Kind.of(write.getKind()).shopperPays()) {
                    least -= possible ? write.getAmount() : 0;
                    boolean mayHaveExpired =
                            Sale.bought(write.getKind(), write.getAmount()) && sale.heldBy(write.getCounterpart());
                    most -= Dossier.appliedBefore(write, reading.getFromUs()) && !mayHaveExpired
                            ? write.getAmount()
                            : 0;
                } else if (!Kind.of(write.getKind()).endsAHold() && !is(write, Kind.FUND)) {
                    most += possible ? write.getAmount() : 0;
                }
            }
            least = Math.max(0, least);
            if (reading.getAmount() < least || reading.getAmount() > most) {
                dossier.breach(
                        RIGHT_ANSWERS,
                        "a balance of " + reading.getAmount() + " where the writes allow " + least + " to " + most,
                        reading.getId());
            }
        }
    }

    private static Map<Movement, Integer> count(List<Fact> events) {
        Map<Movement, Integer> counts = new HashMap<>();
        events.forEach(event -> counts.merge(Movement.of(event), 1, Integer::sum));
        return counts;
    }

    private static boolean take(Map<Movement, Integer> counts, Movement movement) {
        Integer count = counts.remove(movement);
        if (count != null && count > 1) {
            counts.put(movement, count - 1);
        }
        return count != null;
    }
}
