package dev.tallowpay.overload;

import dev.tallowpay.overload.SurgeHold.Report;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The traffic of a row of servers that callers move between, as one of them knows it. Failing over does not change the
 * total, so that is the rate which is learned. Not thread-safe.
 */
final class RowTraffic {
    private static final long FRESH_NANOS = Duration.ofMillis(250).toNanos();

    /** Servers that were silent together come back together, and have heard from each other after this long. */
    private static final long INTRODUCTION_NANOS = Duration.ofSeconds(1).toNanos();

    /** A server that has been absent for longer is not expected back. */
    private static final long GONE_NANOS = Duration.ofMinutes(10).toNanos();

    /** A caller whose connection closes under it is at another server within this time. */
    private static final long MOVING_NANOS = Duration.ofSeconds(2).toNanos();

    /** Longer than the longest fault that is promised. */
    private static final long LONGEST_GAP_NANOS = Duration.ofSeconds(12).toNanos();

    private static final double GAP_MISSING = 8;

    /** In requests. */
    private static final double DEMAND_MEMORY = 64;

    private record Heard(Report report, long at) {
        boolean fresh(long now) {
            return now - at <= FRESH_NANOS;
        }

        boolean absentFor(long nanos, long now) {
            return report.usual() > 0 && now - at > nanos;
        }

        boolean justFellSilent(long now) {
            return absentFor(SilenceWatch.PAUSE_NANOS, now) && !absentFor(2 * SilenceWatch.PAUSE_NANOS, now);
        }

        boolean leaving() {
            return report.handover() && report.silenceNanos() == 0;
        }
    }

    private final Map<Integer, Heard> others = new HashMap<>();
    private UsualRate usual = new UsualRate();
    private int expected = 1;
    private long expectedUntil;
    private long arrivals;
    private int unreported;
    private int unreportedLive;
    private long reportedAt;
    private long introducedAt;
    private long movingUntil;

    /** As last reported, so that all servers divide the total by the same figures. */
    private double demand;

    private double ownPart = 1;

    RowTraffic(long now) {
        reportedAt = now;
        introducedAt = now;
        expectedUntil = now;
        movingUntil = now;
    }

    /** Counts a request here. A stale one is about to be dropped, and claims no part of the total. */
    void arrived(boolean stale, long now) {
        unreported++;
        unreportedLive += stale ? 0 : 1;
        count(1, now);
    }

    void heard(int server, Report report, long now) {
        var heard = new Heard(report, now);
        others.put(server, heard);
        movingUntil = heard.leaving() ? now + MOVING_NANOS : movingUntil;
        count(report.arrivals(), now);
    }

    private void count(int requests, long now) {
        arrivals += requests;
        usual.record(now, requests);
    }

    /** Call it once in each period of reports. */
    void review(boolean silentHere, long now) {
        if (unreported > 0) {
            double latest = unreportedLive * 1e9 / Math.max(SurgeHold.REPORT_PERIOD.toNanos() / 2, now - reportedAt);
            demand = demand == 0 ? latest : demand + weightOfPeriod() * (latest - demand);
        }
        others.values().removeIf(heard -> now - heard.at > GONE_NANOS);
        expected = now - expectedUntil > 0 ? 1 : expected;
        boolean absence = expected > 1 + others.size()
                || others.values().stream().anyMatch(heard -> heard.absentFor(SilenceWatch.PAUSE_NANOS, now));
        boolean gap = isGap(demand, unreported > 0 ? 0 : now - reportedAt)
                || others.values().stream().anyMatch(heard -> isGap(heard.report.demand(), now - heard.at));
        if (absence || silentHere || gap) {
            usual.undercounted();
        }
        ownPart = absence && demand > 0 ? Math.min(1, perSecond(now) / servers() / demand) : 1;
    }

    /** A server with little traffic is not missed by the others. But if this is a fault, it must not lower the usual rate. */
    private static boolean isGap(double perSecond, long nanos) {
        return nanos > SilenceWatch.PAUSE_NANOS && nanos < LONGEST_GAP_NANOS && perSecond * nanos / 1e9 > GAP_MISSING;
    }

    /** A period with few requests says little, and a share that follows chance wastes the hold's allowance. */
    private double weightOfPeriod() {
        double requests = Math.max(unreportedLive, demand * SurgeHold.REPORT_PERIOD.toNanos() / 1e9);
        return Math.min(0.5, requests / DEMAND_MEMORY);
    }

    boolean hasNews() {
        return unreported > 0;
    }

    /** Gives what has come since the last report. */
    Report report(boolean watching, long silenceNanos, boolean handover, long copiesNanos, long now) {
        var report = new Report(
                unreported, demand, watching ? perSecond(now) / servers() : 0, silenceNanos, handover, copiesNanos);
        unreported = 0;
        unreportedLive = 0;
        reportedAt = now;
        return report;
    }

    /** This server is back from a silence. Until it knows better, it takes all to be as they were. */
    void rejoin(double total, long now) {
        demand = total / servers();
        introducedAt = now + INTRODUCTION_NANOS;
    }

    /** For a new process, which has heard from nobody. */
    void expect(int servers, long until) {
        expected = servers;
        expectedUntil = until;
    }

    /** Forgets what a disturbance has made of the rate. */
    void settleAt(double perSecond) {
        usual = new UsualRate(perSecond);
    }

    /** The usual rate of all the servers together, or what it has just grown to. */
    double perSecond(long now) {
        return Math.max(usual.perSecond(now), usual.sustained());
    }

    double sustainedPerSecond() {
        return usual.sustained();
    }

    /** All that have come, with an estimate for the time since each server's report. */
    double arrivals(long now) {
        return arrivals
                + others.values().stream()
                        .filter(heard -> heard.fresh(now))
                        .mapToDouble(heard -> heard.report.demand() * (now - heard.at) / 1e9)
                        .sum();
    }

    boolean anotherJustFellSilent(long now) {
        return others.values().stream().anyMatch(heard -> heard.justFellSilent(now));
    }

    /** Whether all that have just fallen silent had said that they were leaving. */
    boolean absencesWereAnnounced(long now) {
        return others.values().stream()
                .filter(heard -> heard.justFellSilent(now))
                .allMatch(Heard::leaving);
    }

    /** Whether the calls that were under way at a server when it left may still be coming here. */
    boolean anotherJustLeft(long now) {
        return now - movingUntil < 0;
    }

    boolean anotherServes(long now) {
        return others.values().stream().anyMatch(heard -> heard.fresh(now));
    }

    /** Whether nothing has come here for that long, while other servers still get requests. */
    boolean onlyElsewhere(long nanos, long now) {
        return unreported == 0 && now - reportedAt > nanos && anotherServes(now);
    }

    /** This server's share of a total, by demand. */
    double shareOf(double total, long now) {
        double theirs = 0;
        int unheard = servers() - 1;
        for (Heard heard : others.values()) {
            if (heard.fresh(now)) {
                theirs += heard.report.demand();
                unheard--;
            }
        }
        theirs += now - introducedAt < 0 ? unheard * total / servers() : 0;
        return theirs == 0 ? 1 : demand / (demand + theirs);
    }

    /** How much of the traffic here is this server's own, and will not leave when an absent one is back. */
    double ownPart() {
        return ownPart;
    }

    int servers() {
        return Math.max(expected, 1 + others.size());
    }
}
