package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Faults.Spell;

/** Good answers over organic arrivals in every 1 s window, held against their level before the first fault. */
final class Goodput {
    static final long LIMIT_US = 15_000_000;

    private static final double SHARE_OF_PRE_FAULT = 0.9;
    private static final int WINDOW = Timeline.STEPS_PER_S;
    private static final int HOLD = 10 * Timeline.STEPS_PER_S;

    /**
     * How a recovery went.
     *
     * @param fromUs the fault's end, or that of a later one which came before there had been time to recover
     * @param atUs the start of the windows that held; if not {@code seen}, the earliest that it could still be
     * @param seen whether they were seen to hold for the whole 10 s
     */
    record Return(long fromUs, long atUs, boolean seen) {
        long tookUs() {
            return atUs - fromUs;
        }
    }

    private final Faults faults;
    private final boolean hasLevel;

    /** For each step, how many windows in a row are up to the level, starting with its own. */
    private final int[] streak;

    Goodput(Steps good, Steps organic, int warmSteps, Faults faults) {
        this.faults = faults;
        hasLevel = good.sum(0, warmSteps) > 0;
        double needed = SHARE_OF_PRE_FAULT * good.sum(0, warmSteps) / Math.max(1, organic.sum(0, warmSteps));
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

    Return after(Spell fault) {
        Return result = from(fault.overUs());
        for (Spell later : faults.spells()) {
            if (interrupts(later, result)) {
                result = from(later.overUs());
            }
        }
        return result;
    }

    /** A fault that strikes within the limit, or while the 10 s are being counted, starts the clock again. */
    private boolean interrupts(Spell later, Return result) {
        if (later.overUs() <= result.fromUs() || (result.seen() && result.atUs() <= later.startUs())) {
            return false;
        }
        if (result.seen() && result.atUs() + HOLD * Timeline.STEP_US <= later.overUs()) {
            return false;
        }
        long limitUs = result.fromUs() + LIMIT_US;
        if (later.startUs() <= limitUs) {
            return true;
        }
        int atLimit = (int) Math.min(limitUs / Timeline.STEP_US, streak.length - 1);
        return streak[atLimit] > 0 && (atLimit + streak[atLimit] + WINDOW) * Timeline.STEP_US >= later.startUs();
    }

    private Return from(long endUs) {
        int windows = streak.length - 1;
        int step = (int) Math.min(Math.ceilDiv(Math.max(0, endUs), Timeline.STEP_US), windows);
        while (streak[step] <= HOLD - WINDOW && step + streak[step] < windows) {
            step++;
        }
        return new Return(endUs, Math.max(endUs, step * Timeline.STEP_US), streak[step] > HOLD - WINDOW);
    }
}
