package dev.tallowpay.harness.check;

import static java.util.stream.Collectors.joining;

import dev.tallowpay.harness.check.Report.FaultResult;
import dev.tallowpay.harness.check.Slice.Choice;
import dev.tallowpay.harness.check.Slice.Window;
import dev.tallowpay.harness.check.Timeline.Count;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Threshold;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** Judges the user's own limits. One that has nothing to measure is not run, and so cannot pass. */
final class Thresholds {
    private static final MathContext SHOWN_DIGITS = new MathContext(5);

    private final RunRecord run;
    private final Tally tally;
    private final List<FaultResult> faults;

    Thresholds(RunRecord run, Tally tally, List<FaultResult> faults) {
        this.run = run;
        this.tally = tally;
        this.faults = faults;
    }

    static Choice choice(Threshold threshold, RunRecord run) {
        long from = RunRecord.micros(Objects.requireNonNullElse(threshold.fromS(), 0.0));
        long to = RunRecord.micros(
                Objects.requireNonNullElse(threshold.toS(), run.load().durationS()));
        List<Window> windows = threshold.during() == null
                ? List.of(new Window(from, to))
                : run.faults().spells().stream()
                        .filter(spell -> spell.id().equals(threshold.during()))
                        .map(spell -> new Window(Math.max(from, spell.startUs()), Math.min(to, spell.endUs())))
                        .toList();
        return new Choice(
                windows,
                threshold.kinds(),
                threshold.stream(),
                threshold.population(),
                threshold.groups(),
                threshold.hotMerchant());
    }

    Finding judge(Threshold threshold) {
        Double min = threshold.min();
        Double max = threshold.max();
        String limit = ((min == null ? "" : "at least " + number(min))
                + (max == null ? "" : (min == null ? "" : " and ") + "at most " + number(max)));
        Double value = measure(threshold);
        if (value == null) {
            return Finding.notRun(name(threshold), limit, "nothing to measure");
        }
        boolean held = (min == null || value >= min) && (max == null || value <= max);
        return Finding.of(name(threshold), held, limit, value.isInfinite() ? "never" : number(value), List.of());
    }

    private @Nullable Double measure(Threshold threshold) {
        Slice slice = tally.slice(choice(threshold, run));
        return switch (threshold.metric()) {
            case GOOD_SHARE -> Slice.share(slice.goodAtOnce, slice.requests);
            case FINISHED_SHARE -> Slice.share(slice.goodInPatience, slice.requests);
            case APPLIED_SHARE -> Slice.share(slice.applied, slice.writes);
            case REFUSED_SHARE -> Slice.share(slice.refusals.count(), slice.attempts);
            case UNKNOWN_SHARE -> Slice.share(slice.timeouts, slice.attempts);
            case ATTEMPTS_PER_REQUEST -> Slice.share(slice.attempts, slice.requests);
            case GOODPUT_PER_S -> slice.requests == 0 ? null : slice.good.count() / slice.choice.seconds();
            case P50_MS -> percentile(slice.good, 50);
            case P99_MS -> percentile(slice.good, 99);
            case P999_MS -> percentile(slice.good, 99.9);
            case REFUSAL_P99_MS -> slice.requests == 0 ? null : slice.refusals.percentileMs(99);
            case FINISH_P99_S -> slice.finishing.count() == 0 ? null : slice.finishing.percentileMs(99) / 1e3;
            case WAIT_P50_S -> slice.waitS(50);
            case WAIT_P99_S -> slice.waitS(99);
            case RECOVERY_S -> slowest(threshold, FaultResult::recoveryS);
            case FIRST_ATTEMPT_RECOVERY_S -> slowest(threshold, FaultResult::firstAttemptRecoveryS);
            case RECOVERY_999_S -> slowest(threshold, FaultResult::recovery999S);
            case LATENCY_RECOVERY_S -> slowest(threshold, FaultResult::latencyRecoveryS);
            case WORST_SECOND_SHARE ->
                Goodput.worstShare(tally.timeline.of(Count.GOOD), tally.timeline.of(Count.ORGANIC));
            case RESTARTS, SCALING_MOVES ->
                observed(threshold).boxed().reduce(Double::sum).orElse(null);
            case MEMORY_GROWTH, SETTLEMENT_LAG_S, ELECTIONS -> most(observed(threshold));
        };
    }

    private @Nullable Double slowest(Threshold threshold, Function<FaultResult, @Nullable Double> recoveryS) {
        return most(faults.stream()
                .filter(fault -> threshold.during() == null || fault.id().equals(threshold.during()))
                .mapToDouble(fault -> Objects.requireNonNullElse(recoveryS.apply(fault), Double.POSITIVE_INFINITY)));
    }

    private DoubleStream observed(Threshold threshold) {
        return run.drills().stream()
                .map(drill -> drill.observed().get(threshold.metric()))
                .filter(Objects::nonNull)
                .mapToDouble(Double::doubleValue);
    }

    private static @Nullable Double most(DoubleStream values) {
        return values.boxed().reduce(Math::max).orElse(null);
    }

    private static @Nullable Double percentile(Latencies latencies, double percent) {
        return latencies.count() == 0 ? null : latencies.percentileMs(percent);
    }

    private static String name(Threshold threshold) {
        List<String> words = new ArrayList<>(List.of(threshold.metric().name().toLowerCase(Locale.ROOT)));
        if (!threshold.kinds().isEmpty()) {
            words.add("of "
                    + String.join(
                            ", ",
                            threshold.kinds().stream().sorted().map(Kind::label).toList()));
        }
        add(words, "in stream ", threshold.stream());
        add(words, "from ", threshold.population());
        add(
                words,
                "in store group ",
                threshold.groups().isEmpty()
                        ? null
                        : threshold.groups().stream()
                                .sorted()
                                .map(String::valueOf)
                                .collect(joining(", ")));
        if (threshold.hotMerchant() != null) {
            words.add(threshold.hotMerchant() ? "at the hot merchant" : "at other merchants");
        }
        add(words, "during ", threshold.during());
        add(words, "after ", threshold.fromS() == null ? null : number(threshold.fromS()) + " s");
        add(words, "before ", threshold.toS() == null ? null : number(threshold.toS()) + " s");
        return String.join(" ", words);
    }

    private static void add(List<String> words, String lead, @Nullable String value) {
        if (value != null) {
            words.add(lead + value);
        }
    }

    private static String number(double value) {
        return BigDecimal.valueOf(value)
                .round(SHOWN_DIGITS)
                .stripTrailingZeros()
                .toPlainString();
    }
}
