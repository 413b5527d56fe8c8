package dev.tallowpay.overload;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Catches retries and late copies of requests that no server saw. When steady traffic stops at a
 * server, whatever exceeds the earlier rate is taken for retries, until about as long after the gap as
 * the gap lasted. Without a gap it holds nothing back, so honest growth passes.
 *
 * <p>Servers that callers move between exchange {@link Report}s. They then hold their total, and divide
 * it by demand, so that failing over is free and failing over twice is not. Not thread-safe.
 */
public final class SurgeHold {
    /** How often to ask for a {@link #report} and pass it to the other servers. */
    public static final Duration REPORT_PERIOD = Duration.ofMillis(100);

    /** After a longer gap the callers have given up, and the old rate says nothing about the new one. */
    public static final Duration LONGEST_GAP = Duration.ofSeconds(20);

    private static final long GAP_NANOS = Duration.ofMillis(500).toNanos();
    private static final long STALE_DEMAND_NANOS = Duration.ofMillis(250).toNanos();
    private static final long STEADY_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long LONGEST_HOLD_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long COLD_START_NANOS = Duration.ofSeconds(2).toNanos();

    private static final int UNHEARD = -1;

    /** Below this rate a gap may be chance. */
    private static final double LEAST_RATE = 40;

    /**
     * One server's traffic, in requests a second.
     *
     * @param demand what has arrived just now
     * @param steady what it usually admits; 0 if that is little or unsettled
     */
    public record Report(double demand, double steady) {}

    private record Heard(Report report, long at) {}

    private final Clock clock;
    private final int otherServers;
    private final Map<Integer, Heard> others = new HashMap<>();
    private RateMeter admitted;
    private long steadySince;
    private long lastArrival;

    private int arrivals;
    private long reportedAt;

    /** As last reported, so that all servers divide the total by the same figures. */
    private double demand;

    /** Later figures count twice the callers who have left a silent server for another. */
    private double totalBeforeSilence = Double.POSITIVE_INFINITY;

    private double heldTotal;
    private long holdUntil;
    private final Trickle allowance;

    public SurgeHold(Clock clock, int otherServers) {
        this.clock = clock;
        this.otherServers = otherServers;
        long now = clock.nanos();
        admitted = new RateMeter(now);
        allowance = new Trickle(0, 0, now);
        steadySince = now;
        lastArrival = now;
        reportedAt = now;
        holdUntil = now;
    }

    /** Counts an arrival that nothing else shows to be a retry, and says whether to treat it as one. */
    public boolean isSurge() {
        long now = clock.nanos();
        long gap = now - lastArrival;
        if (gap > GAP_NANOS) {
            if (steady() > 0 && gap <= LONGEST_GAP.toNanos()) {
                hold(now, Math.min(gap, LONGEST_HOLD_NANOS));
            }
            admitted = new RateMeter(now);
            steadySince = now;
            demand = 0;
        }
        lastArrival = now;
        arrivals++;
        if (holding(now) && !withinShare(now)) {
            return true;
        }
        admitted.record(now);
        return false;
    }

    /** Nothing while no requests arrive: to the others, that silence is the gap. */
    public Optional<Report> report() {
        long now = clock.nanos();
        others.values().removeIf(heard -> now - heard.at > LONGEST_GAP.toNanos());
        if (now - lastArrival <= STALE_DEMAND_NANOS && !anotherIsSilent(now, STALE_DEMAND_NANOS)) {
            totalBeforeSilence = steadyTotal();
        }
        double latest = arrivals * 1e9 / Math.max(1, now - reportedAt);
        demand = arrivals == 0 || demand == 0 ? latest : (demand + latest) / 2;
        arrivals = 0;
        reportedAt = now;
        return demand == 0 ? Optional.empty() : Optional.of(new Report(demand, steady()));
    }

    /** For callers who take their retries to another server unmarked. Call it every {@link #REPORT_PERIOD}. */
    public void holdIfAnotherIsSilent() {
        long now = clock.nanos();
        if (anotherIsSilent(now, GAP_NANOS)) {
            hold(now, GAP_NANOS);
        }
    }

    public void heard(int server, Report report) {
        long now = clock.nanos();
        Heard before = others.get(server);
        if (before != null && before.report.steady > 0 && now - before.at > GAP_NANOS) {
            hold(now, Math.min(now - before.at, LONGEST_HOLD_NANOS));
        }
        others.put(server, new Heard(report, now));
        others.remove(UNHEARD);
    }

    /** The usual rate of all the servers together; 0 if there is none worth keeping across a restart. */
    public double usualTotal() {
        long now = clock.nanos();
        return now - lastArrival > GAP_NANOS ? 0 : holding(now) ? heldTotal : steadyTotal();
    }

    /** Starts a new process where the last one left off, {@code gap} ago. */
    public void resume(double usualTotal, Duration gap) {
        if (!gap.isNegative() && gap.compareTo(LONGEST_GAP) <= 0) {
            long now = clock.nanos();
            heldTotal = usualTotal;
            holdUntil = now + COLD_START_NANOS + Math.min(gap.toNanos(), LONGEST_HOLD_NANOS);
            // Until the others are heard from, assume that each wants all of it.
            others.put(UNHEARD, new Heard(new Report(otherServers * usualTotal, 0), now + COLD_START_NANOS));
        }
    }

    private void hold(long now, long nanos) {
        if (!holding(now)) {
            heldTotal = Math.min(steadyTotal(), totalBeforeSilence);
            holdUntil = now;
        }
        holdUntil = now + Math.max(nanos, holdUntil - now);
    }

    private boolean anotherIsSilent(long now, long forNanos) {
        return others.values().stream().anyMatch(heard -> heard.report.steady > 0 && now - heard.at > forNanos);
    }

    private boolean holding(long now) {
        return now - holdUntil < 0;
    }

    private boolean withinShare(long now) {
        double theirs = 0;
        for (Heard heard : others.values()) {
            theirs += now - heard.at > STALE_DEMAND_NANOS ? 0 : heard.report.demand;
        }
        double rate = otherServers == 0 ? heldTotal : demand == 0 ? 0 : heldTotal * demand / (demand + theirs);
        allowance.adjust(rate, Math.sqrt(rate), now);
        return allowance.tryTake(now);
    }

    private double steady() {
        double rate = admitted.perSecond(lastArrival);
        return rate >= LEAST_RATE && lastArrival - steadySince >= STEADY_NANOS ? rate : 0;
    }

    private double steadyTotal() {
        return steady()
                + others.values().stream()
                        .mapToDouble(heard -> heard.report.steady)
                        .sum();
    }
}
