package dev.tallowpay.harness.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts what is wrong, and keeps the first few cases of each rule. Safe for many threads. */
final class Breaches {
    private static final int CASES_KEPT = 5;

    enum Rule {
        DURABLE_ONCE,
        REFUSAL_FINAL,
        /** Part of the same promise. Unlike the others, it can be broken by a harness that is in trouble itself. */
        TIMELY_CLOSE,
        /** Any other answer that the API does not allow. */
        RIGHT_ANSWERS,
        /** Part of the recovery promise. */
        HINTS
    }

    /**
     * One breach, and where the history shows it.
     *
     * @param request the request concerned, or {@link #NO_REQUEST}
     * @param owner whose final state shows it, or {@link dev.tallowpay.harness.history.Names#NOBODY}
     */
    record Case(String what, long request, int owner) {
        static final long NO_REQUEST = -1;
    }

    private static final class Found {
        long count;
        final List<Case> cases = new ArrayList<>();
    }

    private final Map<Rule, Found> found = new EnumMap<>(Rule.class);

    synchronized void add(Rule rule, String what, long request, int owner) {
        Found ofRule = of(rule);
        if (ofRule.count++ < CASES_KEPT) {
            ofRule.cases.add(new Case(what, request, owner));
        }
    }

    synchronized long count(Rule rule) {
        return of(rule).count;
    }

    synchronized List<Case> cases(Rule rule) {
        return List.copyOf(of(rule).cases);
    }

    private Found of(Rule rule) {
        return found.computeIfAbsent(rule, _ -> new Found());
    }
}
