package dev.tallowpay.overload;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what is passed on while requests that no server saw may still come, as late copies or as unmarked retries.
 * Nothing tells those from new requests. But they began with a silence, and there can be no more of them than have been
 * missing since. Until that shortfall is made up, all that is passed on, retries included, is held just under the bound
 * for the usual rate. Late copies come in a bunch, so a rise that lasts, of requests marked as first attempts, is growth
 * and ends the hold too.
 *
 * <p>Servers that callers move between exchange {@link Report}s. They then hold their total, and divide it by demand,
 * so that failing over is free and failing over twice is not.
 *
 * <p>A server that leaves, or comes back, while others serve is a <b>handover</b>. Its closed port keeps no request
 * waiting, so there are no late copies, and only unmarked requests are in doubt. Not thread-safe.
 */
public final class SurgeHold {
    /** How often to call {@link #report}. */
    public static final Duration REPORT_PERIOD = Duration.ofMillis(100);

    /** After a longer silence the old rate says nothing about the new one. */
    private static final long LONGEST_SILENCE_NANOS = Duration.ofMinutes(2).toNanos();

    /** A smaller share of unmarked requests fits under the bound, even if none of them is new. */
    private static final double HARMLESS_UNMARKED = 0.02;

    private static final double UNMARKED_MEMORY = 256;

    /** Invitations at this part of the full share fit under the bound even if a whole second's worth overlaps. */
    private static final double CAUTIOUS_PART = 0.6;

    private static final long LEARNING_NANOS = Duration.ofSeconds(3).toNanos();

    /** Who gets the last of the allowance. */
    enum Rank {
        MARKED_FIRST,
        BOOKED,
        UNMARKED_FIRST,
        RETRY;

        boolean first() {
            return this == MARKED_FIRST || this == UNMARKED_FIRST;
        }

        /** Of the allowance's depth, for those who rank higher. */
        double keptPart() {
            return ordinal() / 4.0;
        }
    }

    /**
     * One server's traffic.
     *
     * @param arrivals requests that looked new, since its last report
     * @param demand the same for each second, smoothed, and without stale ones
     * @param usual its even part of the usual total; 0 if its own traffic is little or unsteady
     * @param silenceNanos the length of a silence that has just ended there; usually 0
     * @param handover whether that silence, or else the one that is about to begin, is a handover
     * @param copiesNanos for how much longer it expects late copies; usually 0
     */
    public record Report(
            int arrivals, double demand, double usual, long silenceNanos, boolean handover, long copiesNanos) {}

    private final Clock clock;
    private final int servers;
    private final Consumer<Report> toOthers;
    private final SilenceWatch watch;
    private final RowTraffic row;
    private final Allowance allowance;
    private @Nullable Shortfall shortfall;
    private long missingKinds;
    private double unmarkedShare;
    private long cautiousUntil;

    /** When this process began, or callers were last left to time out by a silence. */
    private long disturbedAt;

    /** Until when a request that is marked as a first attempt may be a late copy. */
    private long copiesUntil;

    private boolean leaving;

    /** For a server that stands alone. */
    public SurgeHold(Clock clock) {
        this(clock, 0, report -> {});
    }

    public SurgeHold(Clock clock, int otherServers, Consumer<Report> toOthers) {
        this(clock, otherServers, 1 + otherServers, toOthers);
    }

    /** For a server that exchanges reports with only some of all the servers. */
    public SurgeHold(Clock clock, int otherServers, int allServers, Consumer<Report> toOthers) {
        this.clock = clock;
        this.servers = 1 + otherServers;
        this.toOthers = toOthers;
        long now = clock.nanos();
        watch = new SilenceWatch(now);
        row = new RowTraffic(now);
        allowance = new Allowance((double) servers / allServers, now);
        cautiousUntil = now;
        disturbedAt = now;
        copiesUntil = now;
    }

    /**
     * Counts a request that nothing shows to be a retry.
     *
     * @param arrivedAt the earliest that it could have come
     * @param stale whether it is about to be dropped, and so must claim no part of the total
     * @return whether the hold has a say in it; a kind of request that was not being sent cannot be missing
     */
    boolean arrived(long arrivedAt, boolean stale, long caller, int kind) {
        long now = clock.nanos();
        boolean handover = leaving || (watch.resumed() && row.anotherServes(now));
        long silence = watch.arrived(arrivedAt, now);
        if (silence > 0 && silence <= LONGEST_SILENCE_NANOS) {
            row.rejoin(hold(silence, handover, now).perSecond, now);
            toOthers.accept(row.report(true, silence, handover, copiesNanos(), now));
            allowance.lend(now);
            if (silence > SilenceWatch.PAUSE_NANOS) {
                cautiousUntil = now + Math.max(Allowance.STRAGGLING_NANOS, cautiousUntil - now);
            }
            divide(now);
        }
        watch.sentBy(caller, kind);
        row.arrived(stale, now);
        review(now);
        return !holding(now) || (missingKinds & 1L << kind) != 0;
    }

    /** The callers' link is known to have worked at that moment, so a gap in their requests is their own pause. */
    public void linkAlive(long at) {
        watch.linkAlive(at);
    }

    /** Says whether to pass a call on, and counts it if so. */
    boolean admits(Rank rank) {
        long now = clock.nanos();
        if (rank.first()) {
            unmarkedShare += ((rank == Rank.UNMARKED_FIRST ? 1 : 0) - unmarkedShare) / UNMARKED_MEMORY;
        }
        if (unmarkedShare > HARMLESS_UNMARKED) {
            allowance.doubt(now);
        }
        return !binding(now) || allowance.take(rank, now) || (rank == Rank.MARKED_FIRST && !expectsCopies(now));
    }

    /** Whether a retry would be passed on just now. */
    boolean hasRoom() {
        long now = clock.nanos();
        return !binding(now) || allowance.has(Rank.RETRY, now);
    }

    /**
     * The part of the retry share to invite callers back at. An invitation that crosses a slow link is taken up late, on
     * top of those that are sent once the link is quick again. After a long silence, first attempts that waited for a connection take some of the room. And a new process has yet to learn its rates, and how many
     * callers the last one invited. Nobody is invited whom a hold would turn away.
     */
    double invitingPart() {
        long now = clock.nanos();
        boolean cautious = now - cautiousUntil < 0 || (shortfall != null && shortfall.mayBeDelay(now));
        return Math.min(cautious ? CAUTIOUS_PART : 1, binding(now) ? allowance.partForRetries(now) : 1);
    }

    /** The part of the retry share to pass on. See {@link Allowance#partOnSlowLink}. */
    double fundingPart() {
        return shortfall != null && shortfall.mayBeDelay(clock.nanos()) ? allowance.partOnSlowLink() : 1;
    }

    /** Whether callers may still be returning whom no server remembers. */
    boolean mayHaveLostCallers() {
        return clock.nanos() - disturbedAt < AppointmentBook.HORIZON.toNanos();
    }

    /** Whether this server's steady traffic has gone to the others, as when it stops or leaves a balancer. */
    boolean callersMoved() {
        long now = clock.nanos();
        return watch.stopped(now) && row.onlyElsewhere(SilenceWatch.PAUSE_NANOS, now);
    }

    /** See {@link RowTraffic#ownPart}. */
    double ownPart() {
        return row.ownPart();
    }

    /** Says nothing while no requests arrive: to the others, that is the silence. */
    public void report() {
        long now = clock.nanos();
        row.review(watch.watching() && watch.silent(now), now);
        if (row.hasNews()) {
            toOthers.accept(row.report(watch.watching(), 0, leaving, copiesNanos(), now));
        }
        // A gap that this server has too is judged when it ends.
        if (row.anotherJustFellSilent(now) && watch.unbrokenFor(2 * SilenceWatch.PAUSE_NANOS, now)) {
            hold(0, row.absencesWereAnnounced(now), now).raiseTo(SilenceWatch.PAUSE_NANOS, row.arrivals(now), now);
        }
        divide(now);
    }

    /** Tells the others that this server is closing its port, and sends its callers to them. */
    public void leave() {
        leaving = true;
        toOthers.accept(row.report(watch.watching(), 0, true, copiesNanos(), clock.nanos()));
    }

    /** See {@link RowTraffic#anotherJustLeft}. */
    boolean anotherJustLeft() {
        return row.anotherJustLeft(clock.nanos());
    }

    public void heard(int server, Report report) {
        long now = clock.nanos();
        if (report.silenceNanos > 0 && row.perSecond(now) > 0) {
            hold(report.silenceNanos, report.handover, now);
        }
        // A new process has missed the news of that silence. Only it takes this over, or servers would prolong each
        // other's.
        if (watch.resumed() && report.copiesNanos > Math.max(0, copiesUntil - now)) {
            copiesUntil = now + report.copiesNanos;
        }
        row.heard(server, report, now);
        divide(now);
    }

    /** The usual rate of all the servers together; 0 if there is none worth keeping across a restart. */
    public double usualTotal() {
        long now = clock.nanos();
        if (watch.silent(now) || !watch.watching()) {
            return 0;
        }
        return shortfall == null || shortfall.outdated(now) ? row.perSecond(now) : shortfall.perSecond;
    }

    /** Starts a new process where the last one left off, {@code gap} ago. */
    public void resume(double usualTotal, Duration gap) {
        if (usualTotal > 0 && !gap.isNegative() && gap.toNanos() <= LONGEST_SILENCE_NANOS) {
            long now = clock.nanos();
            row.expect(servers, now + Shortfall.LONGEST_LATE_NANOS);
            row.settleAt(usualTotal);
            cautiousUntil = now + LEARNING_NANOS;
            watch.resume(gap.toNanos());
            // It has also forgotten which requests were turned away, and their retries will look new.
            hold(gap.toNanos(), true, now).raiseTo(Shortfall.LONGEST_LATE_NANOS, row.arrivals(now), now);
        }
    }

    private Shortfall hold(long silenceNanos, boolean handover, long now) {
        if (!handover) {
            copiesUntil = now + Shortfall.LONGEST_LATE_NANOS;
        } else if (shortfall == null) {
            copiesUntil = now;
        }
        // The time of this silence has taught nothing about the rate.
        if (shortfall == null || shortfall.outdated(now - silenceNanos)) {
            shortfall = new Shortfall(row.perSecond(now), row.arrivals(now), now);
            missingKinds = watch.kinds();
        }
        shortfall.add(silenceNanos, row.servers(), row.arrivals(now), now);
        allowance.afterSilence(now);
        boolean hiccup = silenceNanos > 0 && silenceNanos < SilenceWatch.PAUSE_NANOS;
        disturbedAt = hiccup ? disturbedAt : now;
        return shortfall;
    }

    private void review(long now) {
        if (shortfall == null || !shortfall.reviewDue(now)) {
            return;
        }
        if (shortfall.outgrownBy(row.sustainedPerSecond() * (1 - unmarkedShare), now)) {
            shortfall = null;
        } else if (shortfall.madeUp(row.arrivals(now), now)) {
            row.settleAt(shortfall.perSecond);
            shortfall = null;
        } else {
            divide(now);
        }
    }

    private boolean holding(long now) {
        if (shortfall != null && shortfall.givenUp(now) && !watch.silent(now)) {
            shortfall = null;
        }
        return shortfall != null;
    }

    /** A hold after a handover has nothing to catch while requests are marked. The pacer then keeps the bound. */
    private boolean binding(long now) {
        return holding(now) && (expectsCopies(now) || unmarkedShare > HARMLESS_UNMARKED);
    }

    private long copiesNanos() {
        return shortfall == null ? 0 : Math.max(0, copiesUntil - clock.nanos());
    }

    private boolean expectsCopies(long now) {
        return now - copiesUntil < 0;
    }

    private void divide(long now) {
        if (shortfall != null) {
            allowance.divide(shortfall.perSecond, row.shareOf(shortfall.perSecond, now), now);
        }
    }
}
