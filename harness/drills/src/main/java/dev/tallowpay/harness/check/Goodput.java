package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Faults.Spell;
import dev.tallowpay.harness.check.Timeline.Count;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Good answers over organic arrivals in every 1 s window, held against a level. */
final class Goodput {
    static final long LIMIT_US = 15_000_000;

    private static final double SHARE_OF_PRE_FAULT = 0.9;
    private static final int WINDOW = Timeline.STEPS_PER_S;
    private static final int HOLD = 10 * Timeline.STEPS_PER_S;

    /**
     * How a recovery went.
     *
     * @param atUs the start of the windows that held; if not {@code seen}, the earliest that it could still be
     * @param tookUs from the fault's end until then
     * @param seen whether they were seen to hold for the whole 10 s
     */
    record Return(long atUs, long tookUs, boolean seen) {
        /** Null if it never came. */
        @Nullable
        Double seconds() {
            return seen ? tookUs / 1e6 : null;
        }
    }

    private final Faults faults;

    /** For each step, how many windows in a row are up to the level, starting with its own. */
    private final int[] streak;

    /** Empty without good answers before the first fault: then there is no level to return to. */
    private static Optional<Goodput> againstWarmLevel(Steps good, Steps organic, int warmSteps, Faults faults) {
        // Retries left from the warm-up can put good answers above arrivals for a while. That is no level to keep.
        double level = Math.min(1, (double) good.sum(0, warmSteps) / Math.max(1, organic.sum(0, warmSteps)));
        return level == 0
                ? Optional.empty()
                : Optional.of(new Goodput(good, organic, SHARE_OF_PRE_FAULT * level, faults));
    }

    /** @param needed the least that good answers over arrivals may be in a window */
    Goodput(Steps good, Steps organic, double needed, Faults faults) {
        this.faults = faults;
        int windows = Math.max(0, good.size() - WINDOW + 1);
        streak = new int[windows + 1];
        for (int step = windows - 1; step >= 0; step--) {
            boolean upToLevel = good.sum(step, step + WINDOW) >= needed * organic.sum(step, step + WINDOW);
            streak[step] = upToLevel ? streak[step + 1] + 1 : 0;
        }
    }

    /** Each fault is timed from its own end, whatever other faults are in force meanwhile. */
    Return after(Spell fault) {
        int windows = streak.length - 1;
        for (int step = firstStepAfter(fault); ; step++) {
            boolean held = holdsFrom(step);
            if (held || step + streak[step] == windows) {
                return at(step, fault, held);
            }
            Optional<Spell> later = cutShortBy(step);
            if (later.isPresent()) {
                // The 10 s are seen once the later fault is over.
                return at(step, fault, after(later.get()).seen());
            }
        }
    }

    /** Whether 10 s on end begin within the limit. Unlike {@link #after}, this allows nothing for a later fault. */
    boolean provenInTime(Spell fault) {
        return IntStream.range(firstStepAfter(fault), streak.length)
                .takeWhile(step -> at(step, fault, true).tookUs() <= LIMIT_US)
                .anyMatch(this::holdsFrom);
    }

    private int firstStepAfter(Spell fault) {
        return (int) Math.min(Math.ceilDiv(Math.max(0, fault.overUs()), Timeline.STEP_US), streak.length - 1);
    }

    private boolean holdsFrom(int step) {
        return streak[step] > HOLD - WINDOW;
    }

    /** The fault that began after the first good window from this step on, and that the first bad one saw. */
    private Optional<Spell> cutShortBy(int step) {
        if (streak[step] == 0) {
            return Optional.empty();
        }
        long windowUs = WINDOW * Timeline.STEP_US;
        long badFromUs = (step + streak[step]) * Timeline.STEP_US;
        return faults.spells().stream()
                .filter(later -> later.startUs() >= step * Timeline.STEP_US + windowUs
                        && later.startUs() < badFromUs + windowUs
                        && later.overUs() >= badFromUs)
                .findFirst();
    }

    private static Return at(int step, Spell fault, boolean seen) {
        long atUs = Math.max(fault.overUs(), step * Timeline.STEP_US);
        return new Return(atUs, atUs - fault.overUs(), seen);
    }

    /** Null if no window had arrivals. */
    static @Nullable Double worstShare(Steps good, Steps organic) {
        return IntStream.rangeClosed(0, good.size() - WINDOW)
                .filter(step -> organic.sum(step, step + WINDOW) > 0)
                .mapToObj(step -> (double) good.sum(step, step + WINDOW) / organic.sum(step, step + WINDOW))
                .min(Double::compare)
                .orElse(null);
    }

    /** The return of the slowest of several measures. */
    static Return latest(List<Goodput> goodputs, Spell fault) {
        return goodputs.stream()
                .map(goodput -> goodput.after(fault))
                .reduce((a, b) -> new Return(
                        Math.max(a.atUs(), b.atUs()), Math.max(a.tookUs(), b.tookUs()), a.seen() && b.seen()))
                .orElse(new Return(fault.overUs(), 0, false));
    }

    /** Of all traffic, and of checkouts alone, as far as each has a level to return to. */
    static List<Goodput> of(RunRecord run, Function<Count, Steps> counts, Count good, Count goodCheckouts) {
        Steps organic = counts.apply(Count.ORGANIC);
        int warm = Math.clamp(run.warmUntilUs() / Timeline.STEP_US, 0, organic.size());
        return Stream.of(
                        againstWarmLevel(counts.apply(good), organic, warm, run.faults()),
                        againstWarmLevel(
                                counts.apply(goodCheckouts), counts.apply(Count.ORGANIC_CHECKOUTS), warm, run.faults()))
                .flatMap(Optional::stream)
                .toList();
    }
}
