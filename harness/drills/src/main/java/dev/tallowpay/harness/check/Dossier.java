package dev.tallowpay.harness.check;

import static dev.tallowpay.harness.check.Breaches.Rule.DURABLE_ONCE;
import static dev.tallowpay.harness.check.Breaches.Rule.REFUSAL_FINAL;

import dev.tallowpay.harness.check.Breaches.Rule;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Said;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Everything that is known of one shopper, with each write's fate brought up to date by its key's states. */
final class Dossier {
    /** Judging a reading takes a pass over the shopper's writes, so a very busy shopper's are sampled. */
    private static final int MAX_READINGS = 256;

    final List<Fact> writes = new ArrayList<>();
    final List<Fact> ownEvents = new ArrayList<>();
    final List<Fact> counterpartEvents = new ArrayList<>();
    final List<Fact> fundersEvents = new ArrayList<>();
    final List<Fact> inShopFeed = new ArrayList<>();
    final List<Fact> fees = new ArrayList<>();

    private final List<Fact> readings = new ArrayList<>();
    private final int shopper;
    private final Breaches breaches;

    Dossier(List<Fact> facts, Breaches breaches) {
        this.breaches = breaches;
        shopper = facts.getFirst().getShopper();
        List<Fact> keyStates = new ArrayList<>();
        for (Fact fact : facts) {
            switch (fact.getSource()) {
                case WRITE -> writes.add(fact);
                case READING -> readings.add(fact);
                case KEY_STATE -> keyStates.add(fact);
                case OWN_EVENT -> ownEvents.add(fact);
                case COUNTERPART_EVENT -> counterpartEvents.add(fact);
                case FUNDERS_EVENT -> fundersEvents.add(fact);
                case SHOP_FEED_EVENT, SHOP_FEED_REPEAT -> inShopFeed.add(fact);
                case FEES -> fees.add(fact);
                case UNRECOGNIZED -> throw new IllegalStateException("the checker cannot read its own scratch file");
            }
        }
        if (!keyStates.isEmpty()) {
            settle(keyStates);
        }
    }

    static boolean is(Fact fact, Kind kind) {
        return fact.getKind() == kind.ordinal();
    }

    static boolean mayHaveApplied(Fact write) {
        return write.getSaid() == Said.APPLIED || write.getSaid() == Said.UNKNOWN;
    }

    /** Whether a write had surely taken effect before a moment. */
    static boolean appliedBefore(Fact write, long atUs) {
        return write.getSaid() == Said.APPLIED && write.getToUs() < atUs;
    }

    /** The latest, and an even sample of the rest. */
    List<Fact> readings(Kind kind) {
        if (readings.isEmpty()) {
            return readings;
        }
        List<Fact> all = readings.stream()
                .filter(fact -> is(fact, kind))
                .sorted(Comparator.comparingLong(Fact::getFromUs))
                .toList();
        List<Fact> sample = new ArrayList<>();
        for (int i = all.size() - 1; i >= 0; i -= Math.ceilDiv(all.size(), MAX_READINGS)) {
            sample.add(all.get(i));
        }
        return sample;
    }

    void breach(Rule rule, String what, long request) {
        breaches.add(rule, what, request, shopper);
    }

    private void settle(List<Fact> keyStates) {
        Map<Long, Integer> places = new HashMap<>();
        for (int i = 0; i < writes.size(); i++) {
            places.put(writes.get(i).getId(), i);
        }
        keyStates.sort(Comparator.comparingLong(Fact::getToUs));
        for (Fact state : keyStates) {
            Integer place = places.get(state.getId());
            if (place != null && state.getSaid() != Said.NOTHING) {
                writes.set(place, settle(writes.get(place), state));
            }
        }
    }

    private Fact settle(Fact write, Fact state) {
        Said told = write.getSaid();
        Said found = state.getSaid();
        boolean settled = told == Said.APPLIED || told == Said.NOT_APPLIED;
        if (write.getRefusedAttemptsList().contains(state.getDecidedBy())) {
            breach(REFUSAL_FINAL, "an attempt that was answered refused decided its key", write.getId());
        } else if (found == Said.OPEN) {
            if (settled && write.getToUs() < state.getFromUs()) {
                breach(
                        told == Said.APPLIED ? DURABLE_ONCE : REFUSAL_FINAL,
                        "a settled key is open again",
                        write.getId());
            }
        } else if (told == Said.APPLIED && found != Said.APPLIED) {
            breach(DURABLE_ONCE, "the key of an acknowledged write is not applied", write.getId());
        } else if (found == Said.APPLIED && !mayHaveApplied(write)) {
            breach(REFUSAL_FINAL, "a write that was refused or not applied has its key applied", write.getId());
        } else if (write.getDecidedBy() > 0
                && state.getDecidedBy() > 0
                && write.getDecidedBy() != state.getDecidedBy()) {
            breach(DURABLE_ONCE, "one key was decided twice", write.getId());
        } else if (told == Said.UNKNOWN) {
            return write.toBuilder()
                    .setSaid(found)
                    .setToUs(state.getToUs())
                    .setDecidedBy(state.getDecidedBy())
                    .build();
        }
        return write;
    }
}
