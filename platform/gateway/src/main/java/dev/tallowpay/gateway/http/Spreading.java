package dev.tallowpay.gateway.http;

import java.util.function.IntSupplier;

/**
 * Decides, once a period, whether connections belong on helpers. It goes by CPU time and not by delay: a loop that is
 * starved of CPU would only lose by more threads. Under a quota they gain nothing either, and are tried ever less often.
 */
final class Spreading {
    private final IoThreads threads;
    private final IntSupplier allowedCores;
    private boolean spread;
    private int rest;
    private int restLeft;

    Spreading(IoThreads threads, IntSupplier allowedCores) {
        this.threads = threads;
        this.allowedCores = allowedCores;
    }

    /** @param moving whether connections are still on their way, so that the helpers have yet to show what they gain */
    boolean wanted(double load, boolean moving) {
        boolean full = load > threads.spreadAbove();
        if (!spread) {
            restLeft = Math.max(-1, restLeft - 1);
            spread = full && restLeft < 0 && allowedCores.getAsInt() > 1;
        } else if (load >= threads.gatherBelow()) {
            rest = 0;
        } else if (!(full && moving)) {
            spread = false;
            rest = Math.min(Math.max(1, 2 * rest), threads.longestRest());
            restLeft = rest;
        }
        return spread;
    }
}
