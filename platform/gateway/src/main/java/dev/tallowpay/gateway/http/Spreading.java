package dev.tallowpay.gateway.http;

import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;

/**
 * Decides, once a period, whether connections belong on helpers. CPU time alone misleads on a busy machine, where a full loop
 * gets two thirds of a core, and full helpers little more. So it also goes by whether a crowd is being shed. Any other
 * lateness is no reason: on a full machine the helpers would take their extra CPU from the tiers, and prolong it.
 */
final class Spreading {
    /** A loop that is behind and gets less than this is starved, and would only lose by more threads. */
    private static final double STARVED_BELOW = 0.5;

    /** Helpers make a request half as dear again. On a machine so full, the tiers would lose more than the gateway gains. */
    private static final double FULL_MACHINE_FROM = 0.5;

    /** So up to this load, one loop would do the helpers' work. A full machine cannot afford the difference. */
    private static final double ONE_LOOPS_WORK = 1.5;

    /** A full machine has idle moments, as when the store hiccups, and its gateways are then at their busiest. */
    private static final int FULL_FOR_PERIODS = 15;

    private final IoThreads threads;
    private final IntSupplier allowedCores;
    private final DoubleSupplier machinePressure;
    private boolean spread;
    private boolean shedBefore;
    private int easyPeriods;
    private int fullPeriods;

    Spreading(IoThreads threads, IntSupplier allowedCores, DoubleSupplier machinePressure) {
        this.machinePressure = machinePressure;
        this.threads = threads;
        this.allowedCores = allowedCores;
    }

    /** @param shed see {@link RequestHandler#hasShed}. One such period may be a backlog, which is gone before helpers could begin. */
    boolean wanted(double load, boolean shed) {
        boolean behind = shed && shedBefore && load > STARVED_BELOW;
        shedBefore = shed;
        boolean full = machinePressure.getAsDouble() >= FULL_MACHINE_FROM;
        fullPeriods = full ? FULL_FOR_PERIODS : Math.max(0, fullPeriods - 1);
        boolean easy = load < threads.gatherBelow() * (full ? ONE_LOOPS_WORK : 1);
        easyPeriods = spread && !behind && easy ? easyPeriods + 1 : 0;
        boolean needed = spread
                ? easyPeriods < threads.gatherAfter()
                : behind || (load > threads.spreadAbove() && fullPeriods == 0);
        spread = needed && allowedCores.getAsInt() > 1;
        return spread;
    }
}
