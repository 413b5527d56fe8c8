package dev.tallowpay.overload;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Bounds what is passed on while requests that no server saw may still come, as late copies or as unmarked retries.
 * Nothing tells those from new requests. But they began with a silence, and there can be no more of them than have been
 * missing since. Until that shortfall is made up, all that is passed on, retries included, is held just under the bound
 * for the usual rate. So honest growth is held back only after a silence, for its length or by its shortfall.
 *
 * <p>Servers that callers move between exchange {@link Report}s. They then hold their total, and divide it by demand,
 * so that failing over is free and failing over twice is not. Not thread-safe.
 */
public final class SurgeHold {
    /** How often to call {@link #report}. */
    public static final Duration REPORT_PERIOD = Duration.ofMillis(100);

    /** A shorter delay cannot by itself fill the room that the bound leaves. */
    private static final long SILENCE_NANOS = Duration.ofMillis(150).toNanos();

    /** A server's own pause loses no request, unless it is long enough for callers to go elsewhere. */
    private static final long PAUSE_NANOS = Duration.ofMillis(500).toNanos();

    /** Callers are assumed to give up on a request after this long. */
    private static final long LONGEST_LATE_NANOS = Duration.ofSeconds(20).toNanos();

    /** Whatever comes, a hold lasts as long as the silence did, up to this: a caller may return more than once. */
    private static final long LONGEST_FIRM_NANOS = Duration.ofSeconds(10).toNanos();

    /** After a longer silence the old rate says nothing about the new one. */
    private static final long LONGEST_SILENCE_NANOS = Duration.ofMinutes(2).toNanos();

    private static final long STEADY_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long STALE_DEMAND_NANOS = Duration.ofMillis(250).toNanos();
    private static final long INTRODUCTION_NANOS = Duration.ofSeconds(1).toNanos();

    /** Below this rate, or with fewer requests missing, a silence may be chance. */
    private static final double LEAST_RATE = 40;

    private static final double LEAST_MISSING = 20;

    /** A shortfall of this span's traffic fits under the bound. */
    private static final long HARMLESS_NANOS = Duration.ofMillis(40).toNanos();

    /** How far the usual rate may be off. A surplus beyond that is growth. */
    private static final double RATE_ERROR = 0.025;

    private static final long REVIEW_NANOS = Duration.ofMillis(10).toNanos();

    private static final double BOUND = 1.2;
    private static final double FULL_BUDGET = 1 + RetryBudget.MAX_SHARE;

    /** A window's organic requests may fall short of the usual rate by this many standard deviations. */
    private static final double CHANCE = 4;

    /** The bound is judged over this span, or over {@link #LEAST_WINDOW} requests if that takes longer. */
    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

    private static final double LEAST_WINDOW = 1000;

    /** Who gets the last of the allowance. */
    enum Rank {
        MARKED_FIRST,
        UNMARKED_FIRST,
        RETRY;

        /** Of the allowance's depth, for those who rank higher. */
        double keptPart() {
            return ordinal() / 3.0;
        }
    }

    /**
     * One server's traffic.
     *
     * @param arrivals requests that looked new, since its last report
     * @param demand the same for each second, smoothed, and without stale ones
     * @param usual its usual rate; 0 if that is little or unsettled
     * @param silenceNanos the length of a silence that has just ended there; usually 0
     */
    public record Report(int arrivals, double demand, double usual, long silenceNanos) {}

    private record Heard(Report report, long at) {
        boolean fresh(long now) {
            return now - at <= STALE_DEMAND_NANOS;
        }
    }

    private final Clock clock;
    private final int servers;
    private final Consumer<Report> toOthers;
    private final Map<Integer, Heard> others = new HashMap<>();
    private final UsualRate usual = new UsualRate();
    private final Trickle allowance;
    private long steadySince;
    private long lastReadAt;

    private int arrivals;
    private int liveArrivals;
    private long reportedAt;

    /** As last reported, so that all servers divide the total by the same figures. */
    private double demand;

    /** The usual rate of all the servers when the hold began; 0 if there is no hold. */
    private double heldRate;

    /** How many servers had a part in that rate. */
    private int sharers;

    /** The requests missing are {@code heldRate} for the time since {@code dueFrom}, less those that {@code came}. */
    private long dueFrom;

    private double came;
    private long holdUntil;
    private long reviewAt;

    /** Until when requests that are not new may well be among those that look it. */
    private long doubtUntil;

    private boolean mayBePause;

    /** For a server that stands alone. */
    public SurgeHold(Clock clock) {
        this(clock, 0, report -> {});
    }

    public SurgeHold(Clock clock, int otherServers, Consumer<Report> toOthers) {
        this.clock = clock;
        this.servers = 1 + otherServers;
        this.toOthers = toOthers;
        long now = clock.nanos();
        allowance = new Trickle(0, Double.MAX_VALUE, now);
        steadySince = now;
        lastReadAt = now;
        reportedAt = now;
        doubtUntil = now;
    }

    /**
     * Counts a request that nothing shows to be a retry.
     *
     * @param arrivedAt the earliest that it could have come
     * @param stale whether it is about to be dropped, and so must claim no part of the total
     */
    void arrived(long arrivedAt, boolean stale) {
        long now = clock.nanos();
        long silence = now - lastReadAt;
        if (arrivedAt - lastReadAt > SILENCE_NANOS || silence > PAUSE_NANOS) {
            silenceEnded(silence, now);
        }
        lastReadAt = now;
        arrivals++;
        liveArrivals += stale ? 0 : 1;
        came++;
        usual.record(now, ownPart());
        if (holding(now)) {
            usual.trouble();
            if (now - reviewAt >= 0) {
                review(now);
            }
        }
    }

    /** Says whether to pass a call on, and counts it if so. */
    boolean admits(Rank rank) {
        long now = clock.nanos();
        if (rank == Rank.UNMARKED_FIRST) {
            doubtFor(WINDOW_NANOS, now);
        }
        return !holding(now) || allowance.tryTake(now, rank.keptPart());
    }

    /** Whether a retry would be passed on just now. */
    boolean hasRoom() {
        long now = clock.nanos();
        return !holding(now) || allowance.has(now, Rank.RETRY.keptPart());
    }

    /** How much of the traffic is this server's own, and will not leave when a silent one is back. */
    double ownPart() {
        return heldRate == 0 || demand == 0 ? 1 : Math.min(1, heldRate / sharers / demand);
    }

    /** Says nothing while no requests arrive: to the others, that is the silence. */
    public void report() {
        long now = clock.nanos();
        double latest = liveArrivals * 1e9 / Math.max(REPORT_PERIOD.toNanos() / 2, now - reportedAt);
        if (arrivals > 0) {
            demand = demand == 0 ? latest : (demand + latest) / 2;
            publish(0, now);
        }
        // Another server has left only if it stayed silent while this one was not.
        if (lastReadAt - steadySince > STEADY_NANOS) {
            others.values().removeIf(heard -> lastReadAt - heard.at > LONGEST_LATE_NANOS);
        }
        for (Heard heard : others.values()) {
            long silence = now - heard.at;
            if (heard.report.usual > 0 && silence > PAUSE_NANOS && silence < 2 * PAUSE_NANOS) {
                hold(steadyTotal(), WINDOW_NANOS, now);
            }
        }
        divide(now);
    }

    public void heard(int server, Report report) {
        long now = clock.nanos();
        if (report.silenceNanos > 0) {
            hold(steadyTotal(), report.silenceNanos, now);
        }
        others.put(server, new Heard(report, now));
        came += report.arrivals;
        divide(now);
    }

    /** The usual rate of all the servers together; 0 if there is none worth keeping across a restart. */
    public double usualTotal() {
        long now = clock.nanos();
        return now - lastReadAt > PAUSE_NANOS ? 0 : heldRate > 0 ? heldRate : steadyTotal();
    }

    /** Starts a new process where the last one left off, {@code gap} ago. */
    public void resume(double usualTotal, Duration gap) {
        if (!gap.isNegative() && gap.toNanos() <= LONGEST_SILENCE_NANOS) {
            // It has also forgotten which requests were turned away, and their retries will look new.
            lastReadAt = clock.nanos() - LONGEST_LATE_NANOS;
            hold(usualTotal, LONGEST_LATE_NANOS, clock.nanos());
            sharers = servers;
        }
    }

    private void silenceEnded(long nanos, long now) {
        double rate = heldRate > 0 ? heldRate / sharers : usual.perSecond(lastReadAt);
        if (rate * nanos / 1e9 < LEAST_MISSING) {
            return;
        }
        boolean wasSteady = heldRate > 0 || steady() > 0;
        double total = steadyTotal();
        steadySince = now;
        if (nanos > LONGEST_SILENCE_NANOS) {
            heldRate = 0;
        } else if (wasSteady) {
            hold(total, nanos, now);
            demand = rate;
            publish(nanos, now);
            divide(now);
        }
    }

    private void hold(double total, long silenceNanos, long now) {
        boolean brief = silenceNanos < WINDOW_NANOS;
        if (total == 0 && !holding(now)) {
            return;
        }
        if (!holding(now)) {
            heldRate = total;
            sharers = 1 + others.size();
            dueFrom = now;
            came = -unreported(now);
            mayBePause = true;
        }
        if (brief) {
            dueFrom -= silenceNanos / sharers;
        } else {
            // Callers who have failed over may come twice, so what the others have seen meanwhile does not count.
            dueFrom -= Math.max(0, Math.min(silenceNanos, LONGEST_LATE_NANOS) - missingNanos(now));
            mayBePause = false;
        }
        holdUntil = now + LONGEST_LATE_NANOS;
        reviewAt = now + Math.max(WINDOW_NANOS, Math.min(silenceNanos, LONGEST_FIRM_NANOS));
        // A brief silence may begin a delay, whose end can come at any time. After a long one, late copies come at
        // once.
        doubtFor(brief ? LONGEST_LATE_NANOS : STEADY_NANOS, now);
    }

    private void doubtFor(long nanos, long now) {
        doubtUntil = now + Math.max(nanos, doubtUntil - now);
    }

    private boolean holding(long now) {
        if (now - holdUntil > 0) {
            heldRate = 0;
        }
        return heldRate > 0;
    }

    /**
     * A short silence that was made up at once was a pause. Otherwise the count drifts with any error in the usual rate,
     * and only clear growth ends the hold early.
     */
    private void review(long now) {
        if (missingNanos(now) < (mayBePause ? HARMLESS_NANOS : -RATE_ERROR * (now - dueFrom))) {
            heldRate = 0;
        }
        mayBePause = false;
        reviewAt = now + REVIEW_NANOS;
    }

    /** As a span of the usual traffic. */
    private long missingNanos(long now) {
        return now - dueFrom - (long) ((came + unreported(now)) * 1e9 / heldRate);
    }

    private double unreported(long now) {
        return others.values().stream()
                .filter(heard -> heard.fresh(now))
                .mapToDouble(heard -> heard.report.demand * (now - heard.at) / 1e9)
                .sum();
    }

    private void publish(long silenceNanos, long now) {
        toOthers.accept(new Report(arrivals, demand, heldRate > 0 ? heldRate / sharers : steady(), silenceNanos));
        arrivals = 0;
        liveArrivals = 0;
        reportedAt = now;
    }

    private void divide(long now) {
        if (heldRate == 0) {
            return;
        }
        double theirs = 0;
        int unheard = sharers - 1;
        for (Heard heard : others.values()) {
            if (heard.fresh(now)) {
                theirs += heard.report.demand;
                unheard--;
            }
        }
        // Servers that were silent together come back together, before they have heard from each other.
        theirs += now - steadySince < INTRODUCTION_NANOS ? Math.max(0, unheard) * heldRate / sharers : 0;
        double leastOrganic = heldRate * (1 - CHANCE / Math.sqrt(Math.max(LEAST_WINDOW, heldRate)));
        // Requests that are surely new are their own base, and need no margin that would crowd out a small fleet's
        // retries.
        double total = Math.max(BOUND * leastOrganic, now - doubtUntil > 0 ? FULL_BUDGET * heldRate : 0);
        double rate = total * (theirs == 0 ? 1 : demand / (demand + theirs));
        allowance.adjust(rate, Math.sqrt(rate), now);
    }

    private double steady() {
        double rate = usual.perSecond(lastReadAt);
        return rate >= LEAST_RATE && lastReadAt - steadySince >= STEADY_NANOS ? rate : 0;
    }

    private double steadyTotal() {
        return steady()
                + others.values().stream()
                        .mapToDouble(heard -> heard.report.usual)
                        .sum();
    }
}
