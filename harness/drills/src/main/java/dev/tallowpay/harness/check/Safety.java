package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Breaches.Rule;
import java.util.Locale;
import java.util.Set;

/** Words the three checks that no run may fail, however void it is: the first two promises, and right answers. */
record Safety(RunRecord run, Tally tally, Breaches breaches, Evidence evidence) {
    static final Set<String> NAMES = Set.of("durable_once", "refusal_final", "right_answers");

    Finding durableOnce() {
        return finding(
                Rule.DURABLE_ONCE,
                "every acknowledged write is there once; money is conserved; nobody is overdrawn",
                String.format(
                        Locale.ROOT,
                        "%,d acknowledged writes against %,d accounts",
                        tally.acknowledgedWrites,
                        tally.accountsAudited),
                whyNotAudited());
    }

    Finding refusalFinal() {
        Finding refusals = finding(
                Rule.REFUSAL_FINAL,
                "nothing refused or not applied takes effect; a key in doubt can be closed within 15 s",
                String.format(
                        Locale.ROOT,
                        "%,d refused attempts; %,d keys closed, the slowest in %.2f s",
                        tally.refusedWriteAttempts,
                        tally.keysClosed,
                        tally.slowestCloseUs / 1e6),
                whyNotAudited());
        long slow = breaches.count(Rule.TIMELY_CLOSE);
        if (slow == 0 || refusals.status() == Status.BROKEN) {
            return refusals;
        }
        return Finding.of(
                refusals.name(),
                false,
                refusals.limit(),
                String.format(Locale.ROOT, "%,d keys not closed in time; %s", slow, refusals.measured()),
                evidence.lines(breaches.cases(Rule.TIMELY_CLOSE)));
    }

    Finding rightAnswers() {
        return finding(
                Rule.RIGHT_ANSWERS,
                "statuses, totals, prices, replays, balances, carts and feeds are as the API documents them",
                String.format(Locale.ROOT, "%,d requests", tally.requests),
                tally.requests == 0 ? "no request was made" : "");
    }

    private String whyNotAudited() {
        if (!run.auditFailure().isEmpty()) {
            return "the final read is incomplete: " + run.auditFailure();
        }
        return tally.acknowledgedWrites == 0 ? "no write was acknowledged" : "";
    }

    private Finding finding(Rule rule, String limit, String checked, String whyNotRun) {
        String name = rule.name().toLowerCase(Locale.ROOT);
        long count = breaches.count(rule);
        if (count == 0 && !whyNotRun.isEmpty()) {
            return Finding.notRun(name, limit, whyNotRun);
        }
        String measured = String.format(Locale.ROOT, "%,d wrong in %s", count, checked);
        return Finding.of(name, count == 0, limit, measured, evidence.lines(breaches.cases(rule)));
    }
}
