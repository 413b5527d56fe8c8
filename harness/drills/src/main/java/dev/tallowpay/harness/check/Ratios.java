package dev.tallowpay.harness.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Attempts over organic calls in the window that starts with each step: 1 s long, or as long as 1,000 calls take. */
final class Ratios {
    private static final int LEAST_ORGANIC_CALLS = 1_000;

    /** What was sent to a tier in some steps, and what that is held against. */
    record Window(int from, int to, long sent, double base) {
        double ratio() {
            return sent / base;
        }
    }

    final Steps attempts;
    final List<Window> windows = new ArrayList<>();
    final Window worst;

    /** In windows that end after {@code warmSteps}, the base is at least what it was in those steps. */
    Ratios(Steps attempts, Steps organic, int warmSteps) {
        this.attempts = attempts;
        int steps = organic.size();
        double preFaultRate = warmSteps == 0 ? 0 : (double) organic.sum(0, warmSteps) / warmSteps;
        for (int step = 0, to = 0, lastFrom = 0; step < steps; step++) {
            while (to < steps && !wideEnough(organic, step, to)) {
                to++;
            }
            // Near the end there is no room to widen forwards, so the last full window stands for the rest.
            int from = wideEnough(organic, step, to) ? step : lastFrom;
            lastFrom = from;
            double leastBase = Math.max(1, to > warmSteps ? preFaultRate * (to - from) : 0);
            windows.add(
                    new Window(from, to, attempts.sum(from, to), Math.max(leastBase, (double) organic.sum(from, to))));
        }
        worst = windows.stream().max(Comparator.comparingDouble(Window::ratio)).orElse(new Window(0, 0, 0, 1));
    }

    private static boolean wideEnough(Steps organic, int from, int to) {
        return to - from >= Timeline.STEPS_PER_S && organic.sum(from, to) >= LEAST_ORGANIC_CALLS;
    }
}
