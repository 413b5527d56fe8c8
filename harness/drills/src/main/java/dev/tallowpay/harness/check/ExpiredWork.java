package dev.tallowpay.harness.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import dev.tallowpay.harness.check.Breaches.Case;
import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.policies.record.LateStart;
import dev.tallowpay.policies.record.WorkLog;
import dev.tallowpay.policies.record.WorkRecorder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The fourth promise. The nodes' recorders have judged every start by the harness's clock; what is left
 * is to allow for time on the device's own link, which only the history knows of.
 */
final class ExpiredWork {
    static final String NAME = "no_expired_work";
    private static final String LIMIT = "no work starts more than 5 ms after its caller's deadline";
    private static final String GATEWAY = "gateway-";
    private static final int CASES_SHOWN = 5;

    private final RunRecord run;
    private final WorkLog work;
    private final Delays delays;

    /** By request. Each list is changed only by the thread that reads its request. */
    private final Map<Long, List<LateStart>> suspects;

    private final LongAdder onTheLink = new LongAdder();

    ExpiredWork(RunRecord run, WorkLog work, Delays delays) {
        this.run = run;
        this.work = work;
        this.delays = delays;
        suspects = work.samples().stream()
                .filter(start -> !start.inPause())
                .collect(groupingBy(LateStart::serial, toCollection(ArrayList::new)));
    }

    /** Excuses each late start for this request that was late by no more than its own attempt's time on the link. */
    void allowForLink(Story story) {
        List<LateStart> starts = suspects.get(story.request.getId());
        if (starts != null && story.request.getAttemptsCount() > 0) {
            int before = starts.size();
            starts.removeIf(start -> attemptsOf(start, story)
                    .anyMatch(attempt -> (start.lateNanos() - WorkRecorder.ALLOWANCE_NANOS) / 1e3
                            <= delays.onTheLinkUs(story, attempt)));
            onTheLink.add(before - starts.size());
        }
    }

    /** A start knows its attempt only by the deadline, which racing duplicates share, and at a gateway by that. */
    private Stream<Attempt> attemptsOf(LateStart start, Story story) {
        long deadlineUs = sinceStartUs(start) - start.lateNanos() / 1_000;
        ToLongFunction<Attempt> offUs =
                attempt -> Math.abs(story.leftUs(attempt) + attempt.getBudgetMs() * 1_000L - deadlineUs);
        List<Attempt> attempts = story.request.getAttemptsList();
        long nearestUs = attempts.stream().mapToLong(offUs).min().orElseThrow();
        return attempts.stream()
                .filter(attempt -> offUs.applyAsLong(attempt) <= nearestUs + Delays.ROUNDING_US)
                .filter(attempt ->
                        !start.node().startsWith(GATEWAY) || start.node().equals(GATEWAY + attempt.getGateway()));
    }

    /** The first few breaches, once the whole history has been allowed for. */
    List<Case> cases() {
        return suspects.values().stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(LateStart::at))
                .limit(CASES_SHOWN)
                .map(this::describe)
                .toList();
    }

    Finding finding(Evidence evidence) {
        if (work.judgedTotal() == 0) {
            return Finding.notRun(NAME, LIMIT, "no node recorded any work");
        }
        long unexcused = work.lateTotal() - onTheLink.sum();
        String measured = String.format(
                Locale.ROOT,
                "%,d late of %,d starts; allowed: %,d in %,d pauses, %,d for time on the device's link",
                unexcused,
                work.judgedTotal(),
                work.lateInPauseTotal(),
                work.pausesTotal(),
                onTheLink.sum());
        return Finding.of(NAME, unexcused == 0, LIMIT, measured, evidence.lines(cases()));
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
