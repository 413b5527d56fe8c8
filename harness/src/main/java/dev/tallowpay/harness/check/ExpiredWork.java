package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Breaches.Case;
import dev.tallowpay.harness.check.Faults.Spell;
import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.policies.record.LateStart;
import dev.tallowpay.policies.record.WorkLog;
import dev.tallowpay.policies.record.WorkRecorder;
import java.util.List;
import java.util.Locale;

/**
 * The fourth promise. The nodes' recorders have judged every start by the harness's clock; what is left
 * is to allow for time on the device's own link, which only the history and the fault log know of.
 */
final class ExpiredWork {
    static final String NAME = "no_expired_work";
    private static final String LIMIT = "no work starts more than 5 ms after its caller's deadline";
    private static final int CASES_SHOWN = 5;
    private static final long DEFAULT_BUDGET_US = 2_000_000;

    private final RunRecord run;
    private final WorkLog work;
    private final List<LateStart> suspects;

    ExpiredWork(RunRecord run, WorkLog work) {
        this.run = run;
        this.work = work;
        suspects = work.samples().stream()
                .filter(start -> !start.inPause() && !afterLinkFault(sinceStartUs(start)))
                .toList();
    }

    /** The requests that {@link #finding} needs to see. */
    List<Case> cases() {
        return suspects.stream().map(this::describe).toList();
    }

    Finding finding(Evidence evidence) {
        if (work.judgedTotal() == 0) {
            return Finding.notRun(NAME, LIMIT, "no node recorded any work");
        }
        long[] late = work.lateStarts();
        long onTheLink = 0;
        for (int bucket = 0; bucket < late.length; bucket++) {
            onTheLink += afterLinkFault(bucket * WorkLog.BUCKET_NANOS / 1_000) ? late[bucket] : 0;
        }
        List<LateStart> guilty =
                suspects.stream().filter(start -> !heldUp(start, evidence)).toList();
        onTheLink += suspects.size() - guilty.size();
        long unexcused = Math.max(guilty.size(), work.lateTotal() - onTheLink);
        String measured = String.format(
                Locale.ROOT,
                "%,d late of %,d starts; allowed: %,d in %,d pauses, %,d for time on the device's link",
                unexcused,
                work.judgedTotal(),
                work.lateInPauseTotal(),
                work.pausesTotal(),
                onTheLink);
        List<Case> shown =
                guilty.stream().limit(CASES_SHOWN).map(this::describe).toList();
        return Finding.of(NAME, unexcused == 0, LIMIT, measured, evidence.lines(shown));
    }

    /**
     * A request that a link held back gets its whole budget on arrival, as no gateway can know better. TCP's
     * backoff may deliver it as long after the fault as the fault lasted.
     */
    private boolean afterLinkFault(long atUs) {
        for (Spell spell : run.faults().spells()) {
            if (spell.delaysClientLink()
                    && atUs >= spell.startUs()
                    && (atUs < spell.endUs()
                            || atUs - spell.endUs() <= spell.endUs() - spell.startUs() + DEFAULT_BUDGET_US)) {
                return true;
            }
        }
        return false;
    }

    /** Whether the generator itself, after stamping the deadline, held the attempt back for that long. */
    private boolean heldUp(LateStart start, Evidence evidence) {
        Story story = evidence.request(start.serial());
        if (story == null) {
            return false;
        }
        long deadlineUs = sinceStartUs(start) - start.lateNanos() / 1_000;
        for (Attempt attempt : story.request.getAttemptsList()) {
            boolean itsAttempt = Math.abs(story.leftUs(attempt) + attempt.getBudgetMs() * 1_000L - deadlineUs) < 1_000;
            if (itsAttempt && start.lateNanos() <= WorkRecorder.ALLOWANCE_NANOS + attempt.getHeldUs() * 1_000) {
                return true;
            }
        }
        return false;
    }

    private long sinceStartUs(LateStart start) {
        return (start.at() - run.load().startNanos()) / 1_000;
    }

    private Case describe(LateStart start) {
        String what = String.format(
                Locale.ROOT,
                "%s started a %s at %.4f s, %.1f ms after the deadline and %.1f ms after it last checked",
                start.node(),
                start.work().name().toLowerCase(Locale.ROOT),
                sinceStartUs(start) / 1e6,
                start.lateNanos() / 1e6,
                start.sinceCheckNanos() / 1e6);
        return new Case(what, start.serial(), Names.NOBODY);
    }
}
