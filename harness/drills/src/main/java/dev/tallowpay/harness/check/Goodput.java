package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Faults.Spell;
import java.util.Optional;

/** Good answers over organic arrivals in every 1 s window, held against their level before the first fault. */
final class Goodput {
    static final long LIMIT_US = 15_000_000;

    private static final double SHARE_OF_PRE_FAULT = 0.9;
    private static final int WINDOW = Timeline.STEPS_PER_S;
    private static final int HOLD = 10 * Timeline.STEPS_PER_S;

    /**
     * How a recovery went.
     *
     * @param atUs the start of the windows that held; if not {@code seen}, the earliest that it could still be
     * @param tookUs from the fault's end until then, less any time in which another fault was in force
     * @param seen whether they were seen to hold for the whole 10 s
     */
    record Return(long atUs, long tookUs, boolean seen) {}

    private final Faults faults;
    private final boolean hasLevel;

    /** For each step, how many windows in a row are up to the level, starting with its own. */
    private final int[] streak;

    Goodput(Steps good, Steps organic, int warmSteps, Faults faults) {
        this.faults = faults;
        hasLevel = good.sum(0, warmSteps) > 0;
        // Retries left from the warm-up can put good answers above arrivals for a while. That is no level to keep.
        double level = Math.min(1, (double) good.sum(0, warmSteps) / Math.max(1, organic.sum(0, warmSteps)));
        double needed = SHARE_OF_PRE_FAULT * level;
        int windows = Math.max(0, good.size() - WINDOW + 1);
        streak = new int[windows + 1];
        for (int step = windows - 1; step >= 0; step--) {
            boolean upToLevel = good.sum(step, step + WINDOW) >= needed * organic.sum(step, step + WINDOW);
            streak[step] = upToLevel ? streak[step + 1] + 1 : 0;
        }
    }

    /** Without good answers before the first fault there is no level to return to. */
    boolean hasLevel() {
        return hasLevel;
    }

    /** Each fault is timed from its own end. A later one stops the clock while it is in force, and never resets it. */
    Return after(Spell fault) {
        int windows = streak.length - 1;
        for (int step = (int) Math.min(Math.ceilDiv(Math.max(0, fault.overUs()), Timeline.STEP_US), windows);
                ;
                step++) {
            boolean held = streak[step] > HOLD - WINDOW;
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

    private Return at(int step, Spell fault, boolean seen) {
        long atUs = Math.max(fault.overUs(), step * Timeline.STEP_US);
        return new Return(atUs, faults.calmUs(fault.overUs(), atUs), seen);
    }
}
