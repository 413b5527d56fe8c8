package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Timeline.Count;
import dev.tallowpay.harness.history.DrillLog;
import dev.tallowpay.harness.history.DrillLog.CpuSample;
import dev.tallowpay.policies.record.WorkLog;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver.Upkeep;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The figures of a report that no promise judges. */
record Figures(RunRecord run, Timeline timeline, WorkLog work) {
    Series series(Amplification amplification) {
        Map<String, double[]> attempts = amplification.byTier(ratios -> ratios.attempts.perSecond());
        attempts.put(Tier.GATEWAY.label(), amplification.rawGateway.attempts.perSecond());
        return new Series(
                1.0 / Timeline.STEPS_PER_S,
                timeline.of(Count.ORGANIC).perSecond(),
                timeline.of(Count.GOOD).perSecond(),
                timeline.of(Count.GOOD_CHECKOUTS).perSecond(),
                timeline.of(Count.REFUSALS).perSecond(),
                timeline.of(Count.TIMEOUTS).perSecond(),
                attempts,
                byTier(tier -> timeline.organicCalls(tier).perSecond()),
                amplification.byTier(ratios -> ratios.windows.stream()
                        .mapToDouble(window -> Math.ceil(window.ratio() * 1e3 - 1e-9) / 1e3)
                        .toArray()),
                amplification.byTier(ratios ->
                        ratios.windows.stream().mapToInt(Ratios.Window::to).toArray()),
                byTier(this::limits),
                latencies(50),
                latencies(99),
                waits(50),
                waits(99));
    }

    Map<String, Long> backgroundCalls() {
        Map<String, Long> calls = new LinkedHashMap<>();
        for (Flow flow : Flow.values()) {
            for (Tier tier : List.of(Tier.PRICING, Tier.LEDGER, Tier.STORE)) {
                if (!flow.live()) {
                    calls.merge(
                            flow.label(),
                            Arrays.stream(work.callsTo(tier, flow)).sum(),
                            Long::sum);
                }
            }
        }
        for (Upkeep frame : Upkeep.values()) {
            calls.put(frame.name().toLowerCase(Locale.ROOT), work.sent(frame));
        }
        return calls;
    }

    /** CPU time that all nodes used in the warm period. */
    double warmCpuS() {
        double untilS = run.warmUntilUs() / 1e6;
        return run.drills().stream()
                .map(DrillLog::cpu)
                .mapToDouble(samples -> cpuRate(samples, untilS) * untilS)
                .sum();
    }

    /** From the samples within the period alone, as one that straddles its end would hold part of the fault. */
    private static double cpuRate(List<CpuSample> samples, double untilS) {
        List<CpuSample> warm = samples.stream()
                .filter(sample -> sample.atS() >= 0 && sample.atS() <= untilS)
                .toList();
        return warm.size() < 2
                ? 0
                : (warm.getLast().cpuS() - warm.getFirst().cpuS())
                        / (warm.getLast().atS() - warm.getFirst().atS());
    }

    private double[] limits(Tier tier) {
        long[] levels = work.limits(tier);
        return IntStream.range(0, timeline.steps)
                .mapToDouble(step -> (double) levels[step * Steps.BUCKETS_PER_STEP])
                .toArray();
    }

    private double[] latencies(double percent) {
        return IntStream.range(0, timeline.steps)
                .mapToDouble(step -> timeline.goodLatencies(step, step + 1).percentileMs(percent))
                .toArray();
    }

    private double[] waits(double percent) {
        return IntStream.range(0, timeline.steps)
                .mapToDouble(step -> timeline.waits(step).percentileMs(percent) / 1e3)
                .toArray();
    }

    private static Map<String, double[]> byTier(Function<Tier, double[]> values) {
        Map<String, double[]> all = new LinkedHashMap<>();
        for (Tier tier : Tier.values()) {
            all.put(tier.label(), values.apply(tier));
        }
        return all;
    }
}
