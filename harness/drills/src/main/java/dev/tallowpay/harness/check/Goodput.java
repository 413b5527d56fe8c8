package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Faults.Spell;
import dev.tallowpay.harness.check.Timeline.Count;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Good answers over organic arrivals in every 1 s window, held against a level. Faults in a row may be one episode. */
final class Goodput {
    static final long LIMIT_US = 15_000_000;

    private static final double SHARE_OF_PRE_FAULT = 0.9;
    private static final int WINDOW = Timeline.STEPS_PER_S;
    private static final long WINDOW_US = WINDOW * Timeline.STEP_US;
    private static final int HOLD = 10 * Timeline.STEPS_PER_S;

    /** Goodput that another fault ends sooner than this was not shown to be back. */
    private static final long SHORTEST_HOLD_US = 3 * WINDOW_US;

    /**
     * How a recovery went.
     *
     * @param atUs the start of the windows that held; if not {@code seen}, the earliest that it could still be
     * @param tookUs from the episode's end until then
     * @param seen whether they were seen to hold for 10 s, or for 3 s and until the next fault began
     */
    record Return(long atUs, long tookUs, boolean seen) {
        boolean inTime() {
            return seen && tookUs <= LIMIT_US;
        }

        /** Null if it never came. */
        @Nullable
        Double seconds() {
            return seen ? tookUs / 1e6 : null;
        }

        /** The same from one fault's own end, though its episode went on. */
        @Nullable
        Double secondsSince(Spell fault) {
            return seen ? (atUs - fault.overUs()) / 1e6 : null;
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

    /** The return after the episode that a fault belongs to. */
    Return after(Spell fault) {
        List<Spell> spells = faults.spells();
        int position = spells.indexOf(fault);
        long overUs = spells.getFirst().overUs();
        for (int last = 0; ; last++) {
            Return back = from(overUs);
            boolean joined = last + 1 < spells.size() && joins(spells.get(last + 1), overUs, back);
            if (!joined && last >= position) {
                return back;
            }
            overUs = Math.max(
                    joined ? overUs : Long.MIN_VALUE, spells.get(last + 1).overUs());
        }
    }

    /** A fault joins the episode before it if goodput was not yet back, and still had time to be. */
    private boolean joins(Spell next, long overUs, Return back) {
        return next.startUs() < overUs + LIMIT_US
                && next.startUs() < back.atUs() + SHORTEST_HOLD_US
                && !ridesOutALongFault(next.startUs(), overUs);
    }

    /** Whether goodput is at its level in the midst of a long fault, whose end must not excuse what begins now. */
    private boolean ridesOutALongFault(long nowUs, long overUs) {
        long step = nowUs / Timeline.STEP_US - WINDOW;
        return step >= 0
                && step < streak.length
                && streak[(int) step] > 0
                && nowUs < overUs
                && faults.spells().stream().anyMatch(spell -> spell.isLong() && spell.covers(step * Timeline.STEP_US));
    }

    private Return from(long overUs) {
        int windows = streak.length - 1;
        for (int step = (int) Math.min(Math.ceilDiv(Math.max(0, overUs), Timeline.STEP_US), windows); ; step++) {
            boolean held = streak[step] > HOLD - WINDOW || holdsUntilAnotherFault(step);
            if (held || step + streak[step] == windows) {
                long atUs = Math.max(overUs, step * Timeline.STEP_US);
                return new Return(atUs, atUs - overUs, held);
            }
        }
    }

    /** Whether a fault began after the shortest hold from this step, and before the end of the first window that was not good. */
    private boolean holdsUntilAnotherFault(int step) {
        long heldUs = step * Timeline.STEP_US + SHORTEST_HOLD_US;
        long badEndUs = (step + streak[step]) * Timeline.STEP_US + WINDOW_US;
        return faults.spells().stream().anyMatch(later -> later.startUs() >= heldUs && later.startUs() < badEndUs);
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
